# Counting at the devices, and a budget that the tests hold

## The problem

Two of the lab's figures were wrong, and speed work would have chased them.

- It read each node's `write_bytes`, which Linux charges by the whole folio of the page cache. It reported about 60 MB/s for a node of 0.3.1 whose devices got 47. The "36% more writes" of that release came with the log's move from direct to buffered writes, and was this accounting.
- It summed the packets of every interface. On hosts that are joined by tunnels it reported 111 packets a call where the site sent 23.

It also could not say where a call's time went, and nothing stopped a later fix from giving a gain back.

## Options

| Question | Option | Verdict |
|---|---|---|
| Disk | Each process's `write_bytes` | It says who wrote, but is up to twice too high, and misses the file system's journal |
| | **Sectors of the block device under each machine's folder** | Chosen. It cannot tell nodes from servers, so those two figures became one. Machines that share a device count it once |
| Network | **The interface that has the machine's address** | Chosen. Loopback is left out, so a server's link to its own node no longer counts as packets |
| Stages | An event for each step of each call | It needs a file for each part and a join afterwards. Not built |
| | **Sums in the parts' own metrics** | Chosen. Nodes already timed a sample of calls, and knew when each passed the gate. It gives means, and no tail |
| Old releases | **Today's lab drives their `perdure`** | `tools/benchmark/scenarios.py` does so. Their nodes have no stages to report |

A first version found no replicated server to ask, since those leave no address in a folder of their own. The lab now takes it from the node's log of its servers.

## Where a calm call's time goes

These are the means of three runs at `tiny`, side by side on a shared machine with disks in memory, in ms.

| | Before it leaves its node | From then until its answer |
|---|--:|--:|
| A write | 2.28 to 2.38 | 3.12 to 3.18 |
| A read | 0.002 | 0.57 to 0.59 |

A server's batch takes 0.08 ms, and an answer that waits for its volume's commit waits 2.7 ms. So nine tenths of a write are its two commits.

## The budget

In those runs a call sent 26,400 to 26,700 bytes and wrote 66,900 to 69,300. `test_a_call_stays_within_its_budget_of_bytes` allows 29,500 and 80,000.
The margins are for a busy machine, on which the redo budget takes more checkpoints. Syncs, packets and wake-ups *fall* on a busy machine, so the lab could hide a regression in them. [The joined simulation](joined-simulation.md) holds those exactly.

## A frozen host

Three runs of 0.3.0 and 0.3.1 had reported leases past their term, and a paused virtual machine was suspected. Servers leave a freeze out of a term, and the checker did not.
With every process of a run stopped for 20 s, the lab of 0.3.1 reported P13. Today's lab measures its own freezes, and held P13 in the same trial. It still reports P3 then, with a caveat that names the freeze.
That shows that a pause is enough for those reports, and not that one happened.
