# A part lost its lock by reading a hard link to it

**How it showed.** A program searched a backup that was made of hard links. Its node then showed as stopped, `up`
failed and `down` left it running.

**Found by.** The review of release 0.1.0.

**Cause.** Linux drops a process's lock on a file when the process closes any descriptor of that file.

**Fix.** A part also holds a descriptor's lock (`F_OFD_SETLK`). That kind names no holder, so its length holds the PID
and the PID namespace. The process's lock stays, for release 0.1.0's commands and for commands in an outer namespace.

**Test.** `test_a_part_that_has_read_its_own_lock_still_holds_its_folder`, which failed before.

**Cost.** Two more system calls at a start. Releases 0.1.0 and this one exclude each other as before.

**Set aside.** A thread with its own table of descriptors could hold the old lock safely, but at a kill it would let
go before the other threads' writes had ended.

**Second reader.** Ran the original case again, which passed, and tried nothing new.
