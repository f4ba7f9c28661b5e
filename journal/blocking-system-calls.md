# How a system call blocks, and what a mapping of an unpinned file is

## Blocking

**Problem.** A checkpoint may fall while a thread waits in `poll`, `read` or `perdure_finish`, and
the restored thread must carry on waiting, with the same deadline and the same calls in flight.

**Options.** Only the third was built.

1. A coroutine for each call. It reads best, but a C++ coroutine's frame cannot be saved.
2. Back the thread up to its `syscall` instruction at each checkpoint. Then saving changes what the
   program does: a sleep would start again and a write to a server would be sent twice.
3. Run the handler again from the top at each change, with a small record of what it has done.

**Choice.** The third. Saving is then only copying records, and the tests can demand that a run with a
restore at every step makes exactly the traps of a run with none. Its cost is that a wake runs every
blocked handler. So sleeps and futex waits are parked until their deadline, and Outside names the calls
that have changed, so that `perdure_collect` looks only at those.

Threads and child processes needed nothing more: each thread has its own record. With this, CPython
3.11's `test_threading` (194 tests), `test_thread`, `test_time`, `test_select`, `test_poll`, `test_fork1`
and `test_wait4` passed under the tests' fake Outside. `test_signal` had 6 errors in 55, for timers on CPU
time and for sockets.

**Wrong guess.** Three of those suites first seemed to hang the scheduler. It was the fake Outside,
which moved its clock and answered calls only once every thread was blocked, so a thread that polled
starved the rest. It now does both as traps go by, as a node does.

## Mappings of files in /tmp and on mounts

**Problem.** Only a pinned file can be mapped on the host. Any other is copied into anonymous memory.

**What failed.** The first version forgot where such pages came from. `MADV_DONTNEED` then gave zeros
where Linux gives the file's bytes, and wiped anonymous `MAP_SHARED` memory, which Linux keeps. A
comparison with the host's kernel shows both. The first `fork` copied memory by reading it as the program
would, and so lost whatever lay behind `PROT_NONE`.

**Choice.** Each address space notes which pages are copies and which were asked to be shared. Whatever
a copy cannot honour is refused and reported, rather than answered wrongly. That includes a read-only
`MAP_SHARED` of a descriptor that is open for writing, since its owner expects to see its own writes. The
price is 14 errors in the 44 tests of CPython's `test_mmap`.
