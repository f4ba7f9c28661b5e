# At full size

Perdure has run the whole reference site on 80 hosts: 40,000 processes, 300 nodes, 2,000 servers and 200,000 calls a
second. The checker passed every run. But **none of them has a time to resume**, because calls never stayed quick for 30 s.
At two fifths of that size, with real power cuts, a site restart resumes in 2.6 s and a rack loss in 1.4 s.
All these runs are from before release 0.1.0, at commits `a13a8ae` and `50b830a`. No later build has run at these sizes.

**Back** is when every process has caught up, written its journal and reached its running servers. **Resumed** also needs 30 s
with p99 within 50 ms in every window of 250 ms. The checker's page defines each figure.

## Against the targets

Each figure is the worst of the runs below. The targets ask for five runs of each scenario, and there were one or two.

| Figure | Target | `site` | `two-fifths` |
|---|---|---|---|
| Time to resume, site restart | 5 s | **missed:** never. Back in 3.31 and 27.8 s | 2.62 s |
| Time to resume, rack loss | 3 s | **missed:** never. Back in 1.73 s | 1.38 s |
| Time to resume, storm | 2 s | not run | 0.18 s |
| Call latency, p99 | 20 ms | **missed:** 31 ms | **missed:** 31 ms |
| The same for processes that stay up in a rack loss | 100 ms | **missed:** 148 ms | 95 ms |
| Age of the last checkpoint, p99 | 6 s | 5.01 s | 5.01 s |
| Memory added to each process | 512 KiB | **missed:** 587 KiB | **missed:** 564 KiB |
| Failovers caused by a 300 ms stall | 0 | 0 | 0 |
| False timeouts in a run | 0 | **missed:** 239 | **missed:** 5 |
| Broken promises | 0 | 0 | 0 |

## How they were run

```sh
same="workloads/fenwick.toml --scale site --scenario site-restart,rack-loss --seed 301 --hosts $HOSTS --judge $JUDGE --key key"
perdure-lab judge $same --tidy --out runs
sudo perdure-lab join $same --host 3 --out work      # on each host
```

| | `site` | `two-fifths`, of `workloads/growing.toml` |
|---|---|---|
| Processes, nodes, servers | 40,000, 300, 2,000 | 16,000, 120, 800 |
| Hosts | 80 of 8 cores. Sixty have four nodes, and twenty have three | 60 of **5 cores, with two nodes each** |
| Power cuts | **The lab's own,** of each machine's disk image and network | Real (`--real-cuts`), within 0.8 s of the parts' stop |
| Commit | `a13a8ae` | `50b830a` |
| Calls a second; in flight | 200,000; about 10,900 | 80,000; about 4,200 |
| Busy cores: nodes with programs, servers, the lab, all | 197, 45, 3.2, 373 of 640 | 78, 19, 1.6, 161 of 300 |
| Clock error | 7.9 ms at most | 9.3 ms at most |

In both commits every node raised its loop's priority, which is the default. Without that, on a slightly earlier commit, one
restart and one rack loss at `two-fifths` never resumed. The hosts are virtual, with AMD EPYC cores and Linux 7.3. The slowest needs 1.7 times the CPU of the fastest.
Their traffic goes through tunnels, whose CPU they pay for, and a round trip takes 1 to 2 ms. Latency, CPU and memory are taken before the first fault.

These runs predate replicated servers. The latest code has [run on separate hosts](separate-hosts-0.3.0.md) only at smaller sizes, and broke promises there.

## The whole site

| Scenario | Seed | Restored, s | Back, s | Resumed, s | p50, p99, ms | Survivors' p99, ms | CPU a call, µs | Added KiB | False timeouts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `site-restart` | 301 | 1.40 | 3.31 | over 63 | 8.2, 28 |  | 560 | 562 | 239 |
| `site-restart` | 311 | 26.85 | 27.80 | over 59 | 8.5, 27 |  | 589 | 563 | 174 |
| `rack-loss` | 302 | 0.96 | 1.30 | over 94 | 8.7, 30 | 148 | 570 | 570 | 172 |
| `rack-loss` | 312 | 1.15 | 1.73 | over 105 | 8.3, 26 | 141 | 580 | 561 | 160 |
| `leaders-loss` | 314 | 1.29 | 1.65 | over 103 | 8.9, 28 | 148 | 609 | 562 | 198 |
| `hiccup` | 313 | 0.00 | 0.00 | over 47 | 8.5, 31 |  | 593 | 561 | 149 |
| `steady` | 315 |  |  |  | 8.9, 31 |  | 609 | 587 | 159 |

- With seed 311 every process was running after 4.0 s. Four shards then changed owner with no fault, the last after 26 s, and the clock counts them.
- Seeds 301 and 302 did not give the machines equal sizes, so the coordinator moved about 100 shards to the hosts with three nodes.
  It moved a few in the other runs too, to balance the load. In `hiccup` every change of owner was such a move.
- `leaders-loss` takes the etcd leader, the coordinator and a names replica with the rack. It was back as soon as a plain rack loss.
- A returned rack had answered its waiting calls after 7.9, 6.3 and 4.5 s. No call failed.
- **Not run at this size:** `storm`, `dark-rack`, and real power cuts.

![A site restart at full size, seed 301](plots/full-size-restart.svg)
![A rack loss at full size, seed 312](plots/full-size-rack-loss.svg)

What spoils the 30 s:

- **Short stalls of single hosts.** One host has 1.3% of the calls, so it alone can spoil a window. Nodes found a peer silent for 550 ms
  about 500 times in a run, while the hosts were 60% busy on average. Whether the tunnels or the hosts stall was not traced.
- **Hosts with a busy server.** The slow windows of a rack loss came mostly from one such host, once it had taken on a share of the lost rack.
- **A burst of packets 6 to 7 s after a restart,** which loses some and slows a third of the calls for a second. Its cause is not known.

## Two fifths of it

| Scenario | Seed | Restored, s | Back, s | Resumed, s | p50, p99, ms | Survivors' p99, ms | CPU a call, µs | Added KiB | False timeouts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `site-restart` | 221 | 1.22 | 2.62 | 2.62 | 7.3, 22 |  | 589 | 547 | 0 |
| `rack-loss` | 222 | 0.81 | 1.38 | 1.38 | 7.2, 22 | 95 | 570 | 535 | 2 |
| `leaders-loss` | 223 | 0.89 | 1.14 | 1.14 | 7.4, 22 | 86 | 579 | 531 | 4 |
| `storm` | 227 | 0.00 | 0.18 | 0.18 | 7.6, 31 |  | 580 | 531 | 5 |
| `dark-rack` | 225 | 2.56 | 3.07 | over 69 | 7.7, 26 |  | 589 | 525 | 0 |
| `hiccup` | 226 | 0.00 | 0.00 | over 64 | 7.8, 31 |  | 588 | 528 | 1 |
| `steady` | 224 |  |  |  | 7.4, 22 |  | 579 | 564 | 2 |

- The rack's return took 2.8 s in `leaders-loss`, and 28.8 s in `rack-loss`. There the busiest server needed 8.9 s for the calls that had waited, and one later window was slow.
- `storm` is timed from its last late server's launch. The only calls that failed were 193 in `dark-rack`, with `ESTALE` from the old disk's servers.
- `dark-rack` and `hiccup` were each held up by a slow host with a busy storage server. The pause caused no failover.
  Before it, 83 processes had moved, as the coordinator balanced the load of the start.

## Calls that a cut caught

None was duplicated or lost. These are the counts of P11 in the first site restart at full size.

| | Not yet sent | Sent | Applied, not answered | Answered, not read | In a restored checkpoint |
|---|--:|--:|--:|--:|--:|
| Creates | 8 | 33 | 16 | 4 | 56 |
| Appends | 62 | 315 | 78 | 3,914 | 528 |
| Transfers | 30 | 135 | 45 | 1,968 | 255 |

## What a restart sends

Open connections and TCP segments received, from the launch until a second after every process ran. They include ordinary load.

| Nodes, servers, handles | Names replicas | The busiest replica | The busiest server |
|---|--:|--:|--:|
| 10, 66, 27,000 | 3 | 68, 489 | 10, 1,430 |
| 120, 800, 320,000 | 4 | 715, 6,310 | 120, 5,083 |
| 300, 2,000, 800,000 | 8 | 986, 9,221 | 300, 7,899 |

A replica gets 7 to 9 segments for each connection at every size. A server has one connection for each node.
[Sizing a site](sizing.md) has the costs of a node, and [the journal](growing-the-site.md) what broke at each step.
