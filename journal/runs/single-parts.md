# Runs of single parts

These figures stood in the design pages at `d056e9a7`. They have not been measured again.

## Starting and stopping a site

Wall time of each command on a busy 32-core AMD EPYC, with warm caches and no processes. Three runs, from about commit `a0153f1`, before release 0.1.0:

| Site | First `up` | `up` after `kill -9` | `down` |
|---|---|---|---|
| 1 node, 3 servers | 0.03 to 0.04 s | 0.03 to 0.04 s | 0.02 s |
| 8 nodes, 3 servers | 0.8 to 1.5 s | 0.05 s | 0.02 s |
| 24 nodes, 160 servers | 0.6 to 1.1 s | 0.24 to 0.28 s | 0.05 to 0.08 s |

## Reaching a full site's servers

`sudo build/tests/reach_bench` sets one node against the 1,470 servers that it calls on a full site, over
loopback. Ranges are over three runs at about commit `8836dc7`, between releases 0.1.0 and 0.2.0, on a 32-core AMD EPYC that had a load of over 200 from other work.

| What | The node | The servers |
|---|--:|--:|
| CPU until 2,660 probes are answered | 440 to 741 ms | 414 to 761 ms |
| Packets for that, both ways | 7 to 8 a link | |
| Heap for a link, the call client's included | 3.7 KiB | |
| CPU for a call afterwards, at 665 a second | 91 to 107 µs | 53 to 62 µs |

## The store under the simulator

At commit `53642be`, seeds 100,001 to 200,000 pass, in about 15 minutes on eight cores. They reached:

| Fault | Times | Fault | Times |
|---|---|---|---|
| Kill | 211,408 | Slow disk | 271,072 |
| Power cut, of a node | 211,302 | Disk filled or freed | 272,320 |
| Power cut, of the site | 272,981 | Failing syncs | 273,025 |
| Machine left off | 201,665 | Disk wiped | 109,188 |
| Crash in mid-write | 208,308 | Disk rolled back | 98,900 |
| Pause | 214,002 | Rot in a blob | 89,287 |
| Clock step | 212,779 | Rot in the log, running | 86,000 |
| Isolation | 272,246 | Rot in the log, stopped | 89,208 |
| One-way cut | 272,314 | Arbitrary change of members asked for | 276,630 |
| One-way delay | 271,329 | Arbitrary hand-over asked for | 137,397 |
| Coordinator killed or stalled | 271,195 | Node retired or reinstated | 200,205 |
| Control store stopped, wiped or rolled back | 273,970 | | |

| Path | Times | Path | Times |
|---|---|---|---|
| A shard is owned | 1,480,729 | A replica becomes a tombstone | 306,489 |
| It is handed over | 243,059 | A tombstone is invited again | 153,289 |
| Its owner meets a higher ballot | 15,973 | A change is undone | 63,494 |
| Its owner loses its quorum | 97,438 | The plan is rebuilt | 77,522 |
| A joint step begins | 406,141 | A rotten blob is fetched again | 23,410 |
| An election by two sets | 12,461 | The scrub replaces a log file | 14,161 |
| A proof by two sets | 39,576 | A start finds the log damaged | 71,154 |
| A candidate's members change | 2,612 | An unreadable tail is given up | 73 |

## What the checker named for each planted defect

| Defect | Scenario | Must name | Named |
|---|---|---|---|
| Acknowledge a journal write before syncing | zombie | P1 | P1, P4, P6, P11 |
| Restore one page from the previous checkpoint | restart | P2 | P1, P2, P4, P5, P9, P10, P11 |
| Restore an older checkpoint without catching up | restart | P3 | P1, P3, P4, P9, P10, P11 |
| Draw fresh random bytes during re-execution | restart | P4 | P1, P4, P9, P10, P11 |
| Let a cut-off process write after its replacement | zombie | P4 | P4, P9, P10, P11 |
| Keep duplicate detection only in server memory | restart | P5 | P5, P6, P11 |
| Give calls in flight at a checkpoint new IDs | restart | P5 or P11 | P5, P6, P11 |
| Redo an exposed read on current data | restart | P6 | P1, P4, P6, P7, P9, P10, P11 |
| Accept an old incarnation's handle number | wipe | P7 | P5, P7, P11 |
| Resend pending calls in reverse | outage | P8 | P8, P9, P10, P11 |
| Forget calls waiting when a server restarts again | storm | P9 or P10 | P9, P10 |
| Charge the outage to call timeouts | restart | P12 | P12 |
| Restore a lease's remaining time from the checkpoint | outage | P13 | P5, P9, P10, P11, P13 |

Most defects also make a replay diverge, which parks the process and so breaks P9. Where two guards
stop a defect, its patch removes both.

## The sizes of Spin's searches

Of the model of calls:

| Search | Calls | Faults | Also | States |
|---|---|---|---|---|
| `one_fault` | 3 | 1 | | 2,217,609 |
| `two_faults` | 2 | 2 | | 1,769,350 |
| `cancel` | 2 | 1 | waits, a cancel | 942,840 |
| `close` | 3 | 0 | waits, a cancel, an exit | 213,082 |
| `exit` | 2 | 1 | waits, an exit | 676,134 |
| deep: `three_calls_that_wait` | 3 | 1 | waits | 7,310,750 |
| deep: `two_faults_and_an_exit` | 2 | 2 | waits, an exit | 24,572,506 |
| deep: `three_faults` | 2 | 3 | | 41,732,331 |

Of the shard log:

| Search | Members | Ballots | Entries a ballot | Faults and changes | States |
|---|---|---|---|---|---|
| `elections` | 3 | 4 | 1 | | 1,208,797 |
| `any_restart` | 3 | 3 | 1 | a disk that is intact, old or wiped | 2,798,613 |
| `two_old_disks` | 4 | 2 | 1 | two, one after the other | 486,826 |
| `three_old_disks` | 4 | 2 | 1 | three, likewise | 967,195 |
| `two_wiped_disks` | 4 | 2 | 1 | two, even at once | 1,917,153 |
| `two_rotten_tails` | 4 | 2 | 1 | two replicas give up a tail, even at once | 2,333,435 |
| `change` | 2 | 2 | 3 | an old disk; add or replace | 1,136,038 |
| `two_changes` | 2 | 2 | 4 | an old disk; any two changes | 3,846,370 |
| `tombstone` | 3 | 2 | 2 | replace; the leaver returns | 5,828,461 |
| `wiped_former_member` | 2 | 2 | 2 | replace; two disks, each old or wiped | 721,811 |
| `spares` | 4, and 2 spares | 2 | 1 | releases | 156,280 |
| `spares_and_two_wiped_disks` | 4 and 2 | 1 | 1 | releases; two, even at once | 618,869 |
| `promotion` | 4 and 2 | 2 | 2 | a spare replaces a member | 1,844,396 |
| `promoted_spare_and_an_old_disk` | 2 and 2 | 2 | 2 | a spare is added to the members; its old disk | 1,632,828 |
| `spares_added_and_an_old_disk` | 2 and 2 | 2 | 2 | the shard gains its spares; a member's old disk | 372,163 |
| `spares_kept_and_released` | 2 and 2 | 2 | 2 | releases; replace | 332,099 |
| deep: `longer_logs` | 4 | 3 | 2 | | 8,619,670 |
| deep: `any_two_restarts` | 4 | 2 | 1 | two disks, each intact, old or wiped | 24,010,526 |
| deep: `three_ballots` | 4 | 3 | 1 | two old disks | 43,587,310 |
| deep: `spares_and_an_old_disk` | 4 and 2 | 2 | 1 | a member's old disk | 8,796,249 |
| deep: `two_old_spares` | 4 and 2 | 2 | 1 | two old disks of spares | 49,934,017 |
| deep: `removal` | 4 | 2 | 3 | an old disk; remove | 18,026,324 |
| deep: `change_and_two_disks` | 4 | 2 | 2 | two old disks; remove | 8,702,809 |
| deep: `replacement` | 4 | 2 | 2 | an old disk; replace | 52,957,992 |
