# Uncollected replies were not counted

**How it showed.** A program with `--memory 64MiB` started 500 reads of 1 MB, and collected none. Its node of 512 MiB grew to 2 GiB.

**Found by.** A tester of release 0.4.0.

**Cause.** Replies wait in the node, and only the memory of the program was weighed.

**Fix.** Replies count toward `--memory`, and a process is weighed again after each 16 MiB of them. The node counts each four times, which is what its copies came to: 81 MiB of replies took it to 325 MiB. A process whose replies pass a fifth of its node is parked.

**Test.** `test_uncollected_replies_count_as_memory` and `uncollected-replies-ignore-memory-limit`.

**Cost.** A program that kept more replies than its `--memory` is now parked until it is given more.

**Failed attempts.** None was built. To hold further reads back would hang a program that collects the last one first, and would not bound those already sent. `EAGAIN` would break programs that keep to the documented limit on calls.
