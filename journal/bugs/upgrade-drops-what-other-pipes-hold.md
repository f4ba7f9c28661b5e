# An upgrade lost what waited in a socket, a closed pipe, or a pipe to the program

**How it showed.** A worker sent ten jobs to a child by `multiprocessing.Pipe` or `SimpleQueue`, or by a pipe that it then closed. `upgrade` gave 0, and seven to nine were never paid. So it went with `fetch | pay`, where `pay` had the point.

**Found by.** An outside tester of the client libraries.

**Cause.** [The first fix](upgrade-drops-a-pipelines-lines.md) followed only the program's open write ends of pipes, and left out those whose read end it held too.

**Fix.** Descriptors cannot tell a queue from a self-pipe, since children inherit both ends of each. So every pipe and inner socket notes its latest writer and reader, and whether a writer had been given a message.
`src/kernel/pipe_backlog.cc` walks the readers' descriptors, and leaves out what stays within one process. Other bytes are *owed* if they come from the program, directly or not, if they may be jobs, or if they are the rest of an ended writer's output on a standard input.
Bytes that are all alike, and that a reader could put back, are tokens and never owed. The upgrade waits while any bytes drain. When they stop draining it fails after 20 s if they are owed, and else goes on after 3 s. A thread that must itself read them does not stay at its point.

**Test.** `tests/e2e/test_upgrade_backlog.py`. The eight cases of its first two tests failed before. The next four tests are for the other side.

**Cost.** A few stores for each read and write of a pipe, and a walk over all descriptors at each point of a program that has had a thread or child. Neither was timed. A `Pool.imap` over many tasks holds its program at the point until the 64 KiB of tasks in its pipe are done.
What `multiprocessing.Queue` or a pool still holds in the program's memory is lost, as any memory is. So are bytes that are not owed, and that their reader leaves alone for 3 s.

**Failed attempts.** The first version began the wait again at each read by the program, and at each change of the owed count. A second reader found that a loop over an endless child's output, and a `Manager` with a busy client, were then never upgraded.
Only a new high, or a new low after it, is now progress, so every wait ends. A live writer's output is owed only if it may be jobs, since that writer is stopped in mid-stream anyway.

**A regression that stays.** A tester's `Pool.imap` over 5,000 slow tasks was upgraded at once under 0.3.0, and now waits (`pool-imap-holds-up-an-upgrade`). The pipe's tasks could be dropped when a writer is blocked on it, since the rest go with the program's memory anyway.
That was not built: a thread that is blocked in printing to a slow `tee`, or in passing on dequeued jobs, looks the same, and those bytes would be lost again.
