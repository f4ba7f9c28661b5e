# The three scenarios at full size

## Questions

Only separate hosts can answer these, since they concern 300 nodes on hosts of uneven and changing speed.

1. Do `site-restart`, `rack-gone` and `storm` pass the checker at `site`, with no false timeout and no lease lost by a timely holder? If not, what should the site have done?
2. Does a site that has lost a rack settle, now that an owner is no longer blamed for its slow replicas?
3. Does a fleet of 40,000 Python workers, fed through gateways, finish a rollout during which a rack is lost, and pay for each job once? `tools/benchmark/rollout.py` runs that.
4. What happens to one server with ten times the busiest one's load? Twenty hosts can offer that.
5. Do 1,000 nodes with a light load restart, and keep every promise?
6. Hosts of four cores were over 90% busy before any fault. Do the scenarios pass on hosts of five, which still have room once a rack is lost?

## The three scenarios

**None has passed the checker.** No run lost a call or did one twice. Each ran once, on 150 virtual hosts with two nodes each and a round trip of 2 ms. The power cuts and the rack's loss were real.

| Scenario | Commit | Seed | Cores | Median host before the fault: stolen; idle, % | p50; p99 before, ms | Broken | Leases lost by timely holders |
|---|---|---|--:|--:|--:|---|--:|
| `rack-gone` | `a9289b9d` | 90102 | 4 | 9; 10 | 111; 1,040 | P3 394, P5 98,566, P9 1,550,531, P10 220,205, P12 32,997, P13 597 | 1,426 |
| `storm` | `a9289b9d` | 90103 | 4 | 6; 16 | 66; 526 | P9 26,779, P10 26,257, P12 6,303, P13 6,242 | 110 |
| `storm` | `95b2fa1b` | 90105 | 4 | 9; 8 | 115; 2,277 | P3 405 | 10 |
| `site-restart` | `95b2fa1b` | 90104 | 4 | 9; 8 | 111; 1,884 | P3 410 | 12 |
| `site-restart` | `84b9b696` | 90130 | 4 | 10; 9 | 115; 1,493 | P3 14, at most 11.2 s | 2 |
| `rack-gone` | `84b9b696` | 90131 | 4 | | | No verdict | |
| `rack-gone` | `a8530479` | 90141 | 5 | 10; 21 | 74; 1,027 | P3 70, P10 4,083 | 47 |
| `storm` | `a8530479` | 90142 | 5 | 8; 22 | 65; 483 | P12 121 | 1 |

P3 is about the age of checkpoints, P9 and P10 about the time that the site and a call take, P12 about timeouts, and P13 about leases.

| After the last power cut, s | Every handle has answered on 90% of the machines | On all | Back |
|---|--:|--:|--:|
| Seed 90105 | 12.7 | 37.8 | 96 |
| Seed 90104 | 13.9 | 19.3 | 85 |
| Seed 90130 | 13.8 | 20.5 | 89 |
| Seed 90142, with five cores | 12.7 | 20.6 | 71 |

`site-restart` took three times as long as in [the earlier runs](the-restarts-tail.md), whose median host was over 20% idle. `storm` starts some servers late, so only the two runs of `site-restart` compare with those. We did not run the earlier commit on these hosts, so the hosts' share of the difference is not known.

### What the runs showed

- **`storm` swamped the links.** A server host that had been killed came back as one process for each of its servers. It now starts together again after a first kill. The second `storm` had no false timeout.
- **Checkpoints were late on full hosts,** which [wrote their blobs one at a time](../bugs/full-hosts-wrote-blobs-one-at-a-time.md). With that fixed, P3's reports fell from 410 to 14.
- **The checker was wrong about most of P13.** It [ignored renewals that a crash had undone](../bugs/checker-ignored-undone-renewals.md). The two first runs then still had 535 and 74 reports, and not all of those were traced.
- **A site that lacks the cores for its load does not recover from a rack's loss.** With four cores, the survivors fell behind, called for spares 7,008 times, and filled their disks of 8 GiB, which P5 reported as `ENOSPC`.
  Lagging replicas no longer make a repair urgent. Seed 90131 then had 2,048 such calls, but it collapsed too: none of its processes finished, and we stopped its checker after eight minutes.
- **With five cores the site outlived the loss,** and every process finished. Every handle had answered on 90% of the machines that took over within 15 s, and on the last after 83 s.
  P10's reports were on four machines, and 3,577 of them on one. Two of its shards had lost a member, and each had a slow member and a slow spare too. The three others were up to date, but a commit needs four of the six, so it ran about 2,700 entries behind. Their lost member was replaced only after 75 and 90 s.
- **The `storm` of five cores had 121 false timeouts,** and broke nothing else. All but one were of one late server, whose command was started 4.7 s after the power returned. Its shard's owner did not answer that command, and gave the shard away 3 s later.
  The server ran 5.6 s after its launch, and calls timed out from 2 s after it. Callers seem to have been told that the server was down until its command reached the shard. The other server ran 1.9 s after its launch.

The check of seed 90130 was inconclusive at first, because the lab had copied seven servers' folders while they were empty. Its verdict is of the same records without those. The lab now asks again for such servers.

### Still open

- The site has no way to turn load away when it is over its capacity as a whole. It should stop rebuilding replicas before their logs fill a disk.
- A shard that is held up by slow members is not repaired ahead of the others.
- A machine that is slow to take over after a rack's loss kept its shards for over a minute.
- A late server whose command cannot reach its shard for seconds still counts as down, so calls to it time out.
- A few timely holders lose their leases in every run.

## A fleet's rollout

`tools/benchmark/rollout.py` **passed** on `95b2fa1b`, with 40,000 Python workers and 1,000 jobs a second through four gateways. A rack was destroyed at 193 s, during the rollout, which had converged by about 265 s.
Each of 142,768 jobs was paid for once, and none was refused. The median time to accept a job was 7 to 27 ms, and the longest 0.7 s. The longest that a job waited was 23.9 s.

The first revision took about 75 s to converge after all its workers ran. We did not trace that.

## One hot server

`workloads/hot.toml` ran on 20 hosts with seed 90120. The server took about 11,000 calls a second of the 20,000 that were offered, and the rest waited.
So the checker reported P9 212,758 times and P10 2,767 times. No call was lost, and no lease.

## A thousand nodes

`thousand-light` ran on 100 hosts, with `84b9b696` and seed 90132. After the power cut, every handle had answered on 90% of the machines in 9.9 s, and on all in 12.1 s. The site was back in 34 s.
Every process finished, with no false timeout and no lost lease. **The checker gave no verdict,** since the lab had copied 70 folders while they were empty.
