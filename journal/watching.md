# Saying what is stuck, and keeping events

`ps` said "waiting for ledger-0" of a blocked dequeue and of a dead server alike, and left out the processes of
a shard without a quorum, which are the most stuck of all. The only history was each part's log. The rule was
that nothing may be added to a call's path or to a resume. Only the chosen options were built, so the others
have reasons and no numbers. [The record](runs/early-benchmarks.md#watching) has the figures.

| Question | Option | Verdict |
|---|---|---|
| A call's age | Stamp each call as it starts | A clock read and a map entry for each call, again after the gate |
| | The time of sending, which timeouts keep anyway, and the life's tick for the rest | Chosen. A held call's age is right to 250 ms |
| A lock's holder | Put it in the `EAGAIN` before the wait | Free, but it enters the log, and is stale once the lock changes hands |
| | The node asks for each waiter | 10,000 waiters would poll one server for ever |
| | The command asks each server once | Chosen: 92 ms for 10,000 waiters. The dashboard's line lacks the name |
| Processes with no owner | Keep a list of names in etcd | A write for each `run`, and etcd may be down too |
| | A replica reads its own log | Chosen: 95 ms for 10,001. With no replica up, only the shard can be named |
| Where events live | The shard's log, or etcd | Neither takes a write when a quorum is lost, which is the event that matters |
| | One ring for each node | A restart of 10,000 processes would push out the failure that caused it |
| | Three pairs of text files for each node | Chosen. A dead machine's events are missing until it is back |
| Who makes a core | The node restores the image and dumps it | Fails for a process that is parked because it cannot be restored |
| | The command, from the blobs | Chosen: 1.8 s for 1 GiB |

## Wrong guesses

- That gdb would take the whole XSAVE area. gdb 13 knows only Intel's layout, called an AMD area too small,
  and lost the upper halves of the AVX registers. A core now stops after AVX, where the layouts agree.
- That a 2 s pause in a core's download would outlast its blobs. With the node's hold on the log taken out,
  the test still passed. At 4 s it fails without the hold, and passes with it.

## Bugs found by typing the commands

| Symptom | Cause | Test |
|---|---|---|
| `ledger entries --process` came back empty, with no error, for a process that had paid. | It read only the site's first ledger, and took a pattern for a name. | `test_an_audit_of_a_process_covers_every_ledger_and_takes_a_pattern` |
| `kill -9 plan` offered to kill two processes, "-9" and "plan". | The option parser takes a negative number for a name. | `test_steering_says_what_it_left_alone_and_takes_what_people_type` |
| `pause` and `checkpoint` of a parked or exited process seemed to work. | Nothing was said. | the same |
