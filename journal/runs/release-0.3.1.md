# Release 0.3.1

## Stored sites

The sites in `tests/stored_sites` were stored on a CPU with another layout of the AVX-512 registers, so the tests that resume their processes skip on this one.
All twelve were therefore stored again here, outside the repository, by the same scripts. The releases were 0.1.0 (built from 667514ef), 0.2.0 and 0.3.0.
The only change was to leave `--pinned` out for the first two, which lack it.

`tests/e2e/test_stored_*.py`, `test_import.py` and `test_identity.py` then ran against those. **All 65 passed and none was skipped**, on 589a6919 and again on 3bf9867b.

The changelog's upgrade steps were also followed by hand on 3bf9867b, from 0.2.0 and from 0.3.0, after a `down` and after a kill. Three Python workers on four nodes were amid 400 jobs.
Each time, the ledger had 400 payments, the journals had every job, and an SQLite file on a mount had each once. A backup by 0.3.0 still verified, and took the next one.

The two sites of 0.3.1 were stored by 6132fcb6, on this CPU.

## The lab

Each ran once, with its disks in memory, on 32 cores that did much else.

| Run | Commit | Seed | Result |
|---|---|--:|---|
| `site-restart` at `small` | c793fcf1 | 6358 | Passed |
| `rack-gone` at `small` | c793fcf1 | 29865 | Passed |
| An hour of `random` at `small` | 201100f8 | 4064 | Passed: 439 faults, 21 million calls. **Two timeouts were false**, and were not traced |
| A storage volume of 4,200 MiB, by `tests/large/servers.py` | e8b2ced5 | | Right after each step |

The lab had priority during the hour, and the host's load reached over 100. The storms were not repeated, and nothing ran at 300 nodes.

## What the fixes cost

0.3.0 and 201100f8 ran in turn at `box`, on 32 cores that ran nothing else, with the disks in memory. The seeds were 31101 and 31102.
The checker passed these eight runs, with no false timeout. "Never" means that latency had not settled when the run ended.

| | `site-restart`, 0.3.0 | With the fixes | `rack-gone`, 0.3.0 | With the fixes |
|---|--:|--:|--:|--:|
| Restored, s | 2.15; 1.50 | 1.73; 1.62 | 0.39; 0.57 | 0.55; 0.55 |
| Back, s | 4.44; 2.00 | 2.21; 2.16 | 0.70; 0.64 | 0.69; 0.68 |
| Time to resume, s | never; never | never; 11.6 | never; never | 0.69; 0.68 |
| Median latency, ms | 37; 10 | 14; 10 | 16; 9.3 | 13; 13 |
| p99 latency, ms | 292; 37 | 51; 32 | 59; 32 | 41; 41 |
| Nodes' CPU per call, µs | 1,138; 1,049 | 1,133; 1,104 | 1,045; 1,040 | 1,058; 1,141 |
| Disk writes per node, MB/s | 41; 45 | 57; 61 | 43; 45 | 58; 60 |

The added writes are [those seen before](third-fixes-after-0.3.0.md). Two runs show no other difference, and the virtual machine's host was busy during the first round.

**A third round, with seed 31103, failed on both commits.** Both scenarios failed on 0.3.0, and `site-restart` on 201100f8. Its `rack-gone` was not run.
Each had 41,800 to 70,476 reports of P13, "accepted under a lease after its term". Only the last lines of the verdicts were kept, so other promises may have been reported too.
The last run's median latency was 41 s, though its CPU per call was as usual.

The probable cause is that the virtual machine was paused. A lease's term [stands still while its server is frozen](../../docs/design/servers.md#the-server-kit), but the lab excuses only freezes of its own making, and then reports each later use of the lease.
The same seed passed at `box` on another machine. A run at `tiny`, whose processes were all stopped for 30 s from outside, gave 2,961 of the same reports. No pause was observed, so this is inferred.

## The outside check

`check.py 600 26751` ran once on d8221f04, beside the whole test suite, and **ended with status 1**.
It recorded 1,640,629 calls and 313 faults of 238 kinds on 7 sites, and caught all 112 spoiled records. 88 promises held, 4 broke, and `full-node` was not exercised.

| Promise | Reports | Cause |
|---|--:|---|
| `drains` | 1 | [etcd had no quorum](../bugs/etcd-stayed-without-a-quorum.md). Open |
| `refusals`, `handles` | 133, 7 | [A lost lock failed other threads](../bugs/lost-lock-fails-other-threads.md). Open |
| `results` | 24 | The judge's. It expected a payee's balance, which a `payee=` grant now hides. It now demands -1 there |

A tester's own recorder and checker also ran on d8221f04, with seed 7741. On five kinds of site, 179 promises held over 409,331 requests and 42 faults.

## The outside testers' cases

On 6132fcb6, 219 of 220 that 0.3.0 fails passed. `timed-out-dequeue-reorders-a-queue` could not set itself up beside the hour of faults.
It passed on d8221f04, as did the three large cases. Of the 206 older ones, 204 passed on 6132fcb6. `dotnet-starts` and `timeout-behind-other-nodes` could not set themselves up, as before.

## Failed runs of the tests

Four end-to-end tests failed on c11ed795 while the machine's disk was over 90% full, since they expect a site with no warning. Two printed that warning.
Of the others, `test_nodes_and_servers_turn_to_the_new_replica` then failed on that disk and passed on another.

Two failed on e9c5eaaf with "Address already in use", at ports 21702 and 21843. One was a test of the runbook, which runs as another user.
Each user's sites take ports in a turn of their own, and that user's stood at 21978 afterwards. So root's turn had evidently crossed it, and each took the ports of one of the other's stopped sites.
The tests of the docs now keep their turn about half a lap from root's.
