# The idle holder of a host lock is refused a file after a crash

**How it showed.** A program held a shared lock on a host's file, and waited with no timer. The host wrote another file, and the site crashed seconds later. The program could not open that file.

**Found by.** A second reader of [locks on host files](host-lock-held-nowhere.md).

**Cause.** An idle program's running time is recorded only now and then, so nothing shows that the lock was still held when the file changed.

**Fix.** The holder of a lock on a host's file counts as a sleeper, whose running time its shard logs twice a second.

**Test.** `test_but_not_what_changed_before_a_crash_while_the_holder_was_idle`, which failed without the fix. The finder's script passes.

**Cost.** An entry in the shard's tick for each such holder. The gap still begins up to two seconds before a crash.

**Failed attempts.** None.

**Second reader.** A tester's idle holder read a file that was written 3 s before a crash or a pause, and was refused one that was written during it. Each ran once.
