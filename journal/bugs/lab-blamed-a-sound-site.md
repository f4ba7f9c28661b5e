# The lab blamed a sound site

**Found by.** An outside tester of random faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| P10 broke 141 times while the names were away | Killing a replicated server kills its whole host, but only the named server was recorded | The others in that process are recorded too | No test of its own. The tester's scenario had 28 reports, and now none |
| P13 broke under `slow_cpu` | The brake listed /proc while its victims were stopped. A server leaves a long stop out of a term | Another thread lists. Each stop of 150 ms or more is recorded, and excuses only that much of that server's leases | `AStopByTheLabExcusesOnlyItsOwnLengthAndServer`. The tester's scenario had 1,654 and 59 reports, and now none, with 56 such stops of up to 0.94 s |
| Processes were never seen to drain | A rehearsal that replayed a resume hid the real life | The count follows the node's marks | `ARehearsalThatReplaysAResumeHidesNothing` |
| A timeout seemed early | A first life's late stamps were taken for its start | They are treated as a later life's are | `LateStampsDoNotMakeATimeoutEarly` |

The unit tests were not run against the old code.

**Cost.** None to the product.

**Not chosen.** Recording a long stop as a pause would also have excused timeouts, late calls and old checkpoints on that machine.
