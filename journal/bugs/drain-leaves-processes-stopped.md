# `drain` gave 0 while processes stood still

**How it showed.** The other nodes lacked the memory for the moved processes. `drain` gave 0, and some waited until `undrain`.

**Found by.** An outside tester of the store.

**Cause.** It waited only while a node said that it was recovering, which leaves out processes that wait for memory, and for 30 s at most.

**Fix.** It needs `--yes` if the nodes that are left have less memory than the processes use. Afterwards it follows each process that it moved, and fails by name for one that is
parked or not back by `--timeout`, and for any that has lacked memory for 30 s.

**Test.** `test_a_drain_does_not_succeed_while_processes_lack_memory`.

**Cost.** At least two listings of all processes for each drain. A repeat does not know what the first command moved, so it names only those that lack memory.

**Failed attempts.** None.

**Processes that had just grown.** A developer's test then showed status 0 for processes that had grown in the last 2 s. Their checkpoints had the older weights, so the heirs took them, and evicted some later.
Now a process is weighed at each checkpoint. Where nodes have shares of memory, the command also waits 2.5 s before it moves anything, so that those which stay have been weighed.
The test no longer waits for the weights. A script that failed before passed with and without a checkpoint before the drain. The cost is that wait, and one read of `/proc` for each checkpoint.

**`node retire`.** An outside tester of the operator's commands found that it had neither check. It now shares both, as `test_a_retirement_does_not_succeed_while_processes_lack_memory` shows.
A first version also failed the retirement of a lost node, for a process that waited for that node's pinned server. An outside tester's older script showed that. So it follows only the processes of a node that answers, and not those that wait for a server.
