# Bugs that the audit found

| Symptom | Cause | Test |
|---|---|---|
| `perdure pause` and `perdure checkpoint` succeed on a process that is resuming, but its next life starts from the checkpoint before. Nothing is lost, as the log holds the rest. | A process that was not live was taken to have nothing to save. Both now wait for its replay. | `test_a_process_that_is_resuming_still_gets_the_checkpoint_that_was_asked_for` |
| A process pays, the whole site crashes, and the ledger comes back from a copy under 35 s old. Through a new handle the process reads the balance from before its own payment, with no error. | Only nodes' memory and the name service's cache, saved every 30 s, knew how far a server had got. Now each process logs it with every answer. | `test_a_resumed_process_is_not_served_from_a_backup_that_lacks_its_payment` |
| Just after etcd was wiped and `up` said that the site was ready, `node retire` fails with "no coordinator has run yet; start one". | It looked once for a plan that a running coordinator was about to write. | `test_a_node_can_retire_straight_after_etcd_was_wiped` |
| After a power cut in a site's first start, a member of etcd panics at every `perdure up`. | etcd makes its database before its log, and the cut tore it. A member with no log now starts from an empty folder. | `test_a_member_of_etcd_whose_first_start_left_a_torn_database_starts` |
| `perdure kill --signal` delivers twice if the node fails between its commit and its reply. | The command asks again, and nothing marked the repeat. It now carries a nonce, which the process's log and image keep. | `test_a_signal_whose_reply_a_crash_took_is_delivered_once` |
| With etcd and every names cache lost, an empty folder gets the name of a server whose disk is only missing, and the real one is refused later. | Such a site looked new. Nodes now keep the table too, and a replica with no cache asks most of them before it binds a name. | `test_an_empty_folder_gets_no_name_when`, `AnEmptyFolderIsRefusedEvenIfTheControlStoreAndEveryCacheAreLost` |
| A node that restarts while every names replica is down reaches no server. | It kept the table only in memory. | `ANodeThatRestartsWhileEveryReplicaIsDown` |
| `perdure upgrade` waits for ever, and the process is never asked, after a node was frozen. `perdure run` could too. | The shard changed hands while its node was storing the new program. The job owned its claim on the upload, which owned the job, so it was never dropped, and the node's heartbeats kept the command waiting. | `LosingTheShardDropsAWaiterThatOwnsItsClaim` |
| `perdure events` shows each upgrade twice. | It was noted both at the point and at the end of the watch. | `test_the_new_program_goes_on_with_the_streams` |
| A job is done three times. Its taker starts a child to do the work and crashes, or calls `exec`. | The queue's handle closed with the first process, before any change, so the job went back. Now a close counts as a change if the work may go on. Holding the message until the whole job ends would strand it under a shell loop that never does. | `test_a_job_is_set_aside_if_its_work_goes_on_after_its_queue_has_closed` |

One alarm was the audit's own. The kernel stamps a trace only if the reader has asked for that already, so
a life's first 46 events got the time at which they were read, 2 ms after their successor's. The judge
sorted by time, and so miscounted the chain. It now orders a life's events as they arrived, and does not
measure a sleep's real length from an event that was stamped late.
- **An old server disk answered probes after a site restart** (P7, in one `dark-rack` run at `tiny`). The copy
  was 5 s old, and names saved servers' progress only every 30 s, so it served a process that had seen nothing
  later until another node got in touch. Names now lag by under 2 s. A fresher copy can still do this
  ([why](../fresh-copies.md)). The test found a second cause: only the two replicas that a server reports to
  knew its progress, and another might judge its next start. Replicas now share it.
  Test: `Names.ACopyFromTwoSecondsBeforeAPowerCutIsRefused`.

## Upgrades and maintenance

The hang above came in the fifth run of the new operations, about the twenty-fifth `upgrade`. The command's own
crash test kills nodes, which closes its connection, so only a node that lost a shard and lived could show it.

A judge that knew each program's name in advance would not do for upgrades, since a failed release may start
twice and a crash may undo a start. So each program names the last write of the one before it, and the judge walks
back along those. Whatever the outside saw that is off that line is a violation.

## Runs

| Commit | Seeds | Kinds of fault | Calls | Faults | Violations |
|---|---|--:|--:|--:|--:|
| `225cd11` | 51 to 60 | 35 | 1,088,260 | 350 | 0 |
| `5facfeb` | 61 to 66 | 35 | 745,686 | 232 | 0 |
| `fd3d082` | 81 to 86 | 41 | 566,353 | 248 | 0 |
| `c3d9341` | 90, crashes alone | 24 | 23,773 | 24 | 0 |
| `fab8fdb` | 91 | 42 | 108,927 | 43 | 0 |
| `39acdfe` | 93 | 0 | 538 | 0 | 1, of progress |
| `39acdfe`, `be1dc10` | 94, 95 | 42 | 333,179 | 86 | 0 |
| `2c8be31` | 92, power cuts alone | 1 | 80,156 | 25 | 0 |
| `b796cd4` | 12084 | 32 | 96,813 | 32 | 1, of [progress](../bugs/late-failure-has-two-wordings.md) |
| `d3208e9` | 12084 | 42 | 116,671 | 47 | 1, of [health](../bugs/audit-wants-a-retired-node-named.md) |
| `d3208e9`, with the audit mended | 12084 | 42 | 132,524 | 49 | 0 |
| `14ee8f6` | 11530 | 42 | 104,478 | 42 | 0 |

When the workers gained a thread that reads standard input, seeds 71 and 72 gave up "waiting for every worker to run", with a
load of 150 on 32 cores. Every worker had made six or more journal calls in that wait. The bench looked for one
among each life's last 300 events, for all workers at once, and the other threads pushed it out. It now keeps the time of
each worker's last one, with the same deadline.

Seed 71 then waited for ever for a relay, whose predecessor had failed after a payment with a parcel in hand. That parcel is now
rightly set aside, and the audit was older than the rule. It now requires that, and requeues the parcel.

Seeds 72 and 73 reported a child that had not outlived its first process. The bench had killed it. It took an empty queue to mean that
the takers had ended, but since the fix above a job is set aside while the child still works. It now waits for their exits.

Seed 93 gave up before its first fault. Python took over 90 s to start on all five nodes, with a load of 150 on 32 cores and the site at nice 5.
Nodes missed heartbeats and the coordinator lost its lease. A few system calls took 10 s, until all nodes became quick within the
same second. That points to a starved machine, but it was not reproduced, so it is not proved. The deadline is unchanged.

Power cuts came with the new log and redo log, since `kill -9` loses no unsynced write. With `fsync` and `fdatasync` made to do nothing,
the first cut fails the run. Seed 92 failed twice by the bench's own mistakes. A cut spared a part that `status` did not list yet, so
the disk could not be unmounted. Then the feeders left while it was unmounted, as they do when a site is deleted, and three workers rightly waited for input.
A cut now ends every part and feeder, and the input is given again.

## The last runs

Two runs of it, at commits `39acdfe` and `be1dc10`, on a busy machine with memory for disks, gave:

| What | Count |
|---|--:|
| **Violations** | **0** |
| Faults and operations, of all 42 kinds in each run; seconds under them | 86; 428 |
| Calls, of which some are several system calls | 333,179 |
| Lives; those that began on another node; events that a replay repeated | 864; 183; 111,352 |
| Calls cancelled; refused under an ended lease; under a lost lock | 3,253; 318; 20 |
| Transfers with a key by programs; those that were repeats; payments by commands | 3,701; 1,043; 119 |
| Reads of input; checks of identity; of a working folder; of a deadline; of an overwrite | 13,977; 3,758; 3,712; 3,730; 3,834 |
| Takers' jobs set aside; `down`s cut short; writes of the host under a lock | 6; 2; 73 |
| Programs that took over from another; blocking transfers under a timer | 19; 8,524 |
| Operators' commands; those still running when a fault struck | 29; 19 |

One at `14ee8f6`, with the later fixes, had 104,478 calls and no violation. A run of `--kinds cuts` had 53 power cuts, 80,156 calls and no violation. One other run
[missed the deadline](audit.md#runs) before its first fault, on an overloaded machine.
