# A temporary file's rename to the host was not one step for other threads

**How it showed.** On a personal site, one thread renamed files from a `mkdtemp` folder into an ordinary one while another used their old names. Writes that had been closed were nowhere.
An `unlink` gave 0 and the `rename` gave `ENOENT`, yet the file arrived. Drafts stayed in /var/tmp.

**Found by.** A tester of the emulated kernel. Release 0.1.0 does not have it.

**Cause.** The move copies the file in several calls to the server. Its old name stayed usable meanwhile, and the move did not look again.

**Fix.** A move marks its path, and other threads' calls on that path, or below it, wait until the move has ended. So does a rename of a folder above it. The mover's system call holds the mark,
so a checkpoint saves it and a kill ends it.

**Test.** `test_a_write_by_another_thread_is_not_lost_in_a_move_to_the_host`.

**Cost.** Such a call waits for the whole copy, and only a fatal signal ends that wait. A mover that is killed still leaves its draft.

**Failed attempts.** None.

**Second reader.** A tester raced renames, appends, unlinks and last closes of temporary files and folders, about 430 times, half of them through six crashes. Each had one winner, and no write was lost.
A waiter also woke when its mover went to sleep or was killed.
