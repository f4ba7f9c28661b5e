# Costs and the time to resume, by the size of the site

All figures here, the simulated ones too, are from before release 0.1.0: commit `426ece4` or earlier.
[sizing.csv](plots/sizing.csv) names the commit of each measured run.

## For each node

These are for the reference load of `workloads/fenwick.toml`: 133 processes on a node, with heaps of 5.5 MiB on
average. Each makes 5 calls and rewrites 51 KiB a second, and has a checkpoint every 5 s. The figures were
measured by the lab at 10 to 120 nodes, on virtual AMD EPYC hosts. The last column is advice.

| | Measured | It grows with | Give it |
|---|---|---|---|
| Cores | 0.62 for the node and its programs, of which 0.27 is the programs' own work. 0.14 for its 7 servers. Up to 0.5 for the host's work on packets | calls: about 0.5 ms each, and 0.2 ms at the server | 2. A restart uses all that there are |
| Memory | the heaps, and 520 to 600 KiB for each process | processes | twice that: a lost rack's processes move here, and a checkpoint holds a copy of its dirty pages |
| Disk space | 17 MiB for each process, all four copies counted, so 2.3 GB | heaps: about 3 times | twice that, since a lost rack's replicas are rebuilt here, and the servers' own data |
| Disk writes | 45 MB/s, in 3,400 operations | dirty pages and calls | an SSD whose sync takes under 1 ms |
| Disk reads, in a restart | 1.0 MiB for each process, so 140 MiB | working sets | 200 MiB/s, to read that in 0.7 s |
| Network | 24 MB/s sent, in 4,700 packets | dirty pages and calls | 1 Gbit/s or more |

With R racks, the survivors of a lost one each carry 1/(R − 1) more. Use five or more, so that four replicas can
still be in different racks. With six, the site outlives two at once.

A node's loop uses one core. On a single large host, `perdure up --one-machine` makes a node for every three cores, with one copy of everything and no etcd.
All its nodes must be up for any to start.

## Time to resume

![Seconds until every process is back, against the number of nodes](plots/sizing.svg)

A process is **back** once it has caught up, written its journal and reached its running servers. The time to resume
also needs 30 s of quick calls from then on. [sizing.csv](plots/sizing.csv) has each point. **Every diamond is simulated**, and
no site of 1,000 nodes has been run.

| Simulated time to resume, s | 300 nodes | 1,000 nodes | Worst over worst |
|---|--:|--:|--:|
| Site restart, equal hosts of two cores | 2.15, 2.15, 2.12 | 3.25, 3.05 | 1.51 |
| Rack loss, the same | 0.87, 0.91, 0.86 | 0.90, 0.91 | 1.00 |
| Site restart, the lab's hosts | 4.03, 3.45, 3.52 | 5.98 | 1.48 |

Each figure is one seed. The target for a restart is at most 2, and the goal 1.25. Most of the growth is the wait for the name service.
[The journal](../headroom.md#what-breaks-next) has an earlier pair of runs that gave 2.05.

To add the lab's runs to the plot:

```sh
python3 tools/benchmark/plot_resume.py --add results.jsonl --note "COMMIT, 30 hosts of 4 cores"
```

### What a restart sends

Simulated, until every process is back. The lab's counts at the smaller sizes are in [the journal](growing-the-site.md).

| Nodes, servers | Handles | The busiest names replica: connections and messages | The busiest server: connections and messages with no call | The probes that it answers |
|---|--:|--:|--:|--:|
| 10, 66 | 25,327 | 56 and 187 | 10 and 10 | 1,315 |
| 60, 400 | 152,000 | 317 and 1,096 | 60 and 52 | 3,022 |
| 300, 2,000 | 760,000 | 592 and 2,540 | 300 and 7 | 6,073 |
| 1,000, 6,500 | 2,470,000 | 1,081 and 5,861 | 999 and 1 | 7,354 |
| 60, 400 | 152,000 | 321 and 812 | 60 and 46 | 2,964 |
| 60, 400 | 608,000 | 313 and 815 | 60 and 35 | 11,873 |

The last two rows offer no other calls, and differ only in their handles. A replica gets one connection from some of the nodes and
servers, three messages from each such server, and then its progress twice a second. A server gets one connection from each node, and
at most one message that holds no call. No handle is reopened. The probes are the workload's own calls, one for each handle, and
those of a turn share a message: in the last two rows the server got 1,711 and 2,071 in all.

## The simulation beside the lab

[Its own page](../../tests/site_sim/README.md) says what runs and what is modelled.
Three settings make its hosts like the lab's, whose packets go through tunnels and whose speeds differ. Two were fitted: the cost of a
packet to their busy cores under the steady load, and the disk to the time of the last restore at 10 nodes. The runs at 120
nodes, on hosts of five cores, came after that.

| Seconds until every process is back | Measured | Simulated, three seeds |
|---|--:|--:|
| Site restart, 10 nodes | 1.51, 1.87 | 1.84 to 1.97 |
| Site restart, 60 nodes | 2.47, 3.66 | 2.43 to 2.76 |
| Site restart, 120 nodes | 2.62, 4.57 | 1.92 to 2.01 |
| Rack loss, 10 nodes | 1.39 | 1.21 to 1.32 |
| Rack loss, 60 nodes | 1.80, 1.99, 2.35 | 1.01 to 1.05 |
| Rack loss, 120 nodes | 1.38, 2.26 | 0.88 to 0.89 |

So **it is too quick, by up to 2.6 times**, and its ratios deserve more trust than its seconds. Its calls are also too even, with a p99 of
8 to 25 ms where those hosts give 19 to 61. It says nothing of whether a site would be quick for 30 s.
[The journal](../headroom.md) has what it found.
