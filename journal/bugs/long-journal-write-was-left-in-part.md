# A long journal write was left in part

**Symptom.** A writer was killed amid one `write` of 64 MiB, and the journal kept some of it. A limit on age could drop the start of such a write, and two threads' pieces could mix.

**Cause.** A write of over 1 MiB is logged in pieces, so that it holds up neither the node nor the log. Each piece counted at once.

**Fix.** The pieces are marked as unfinished, and an empty entry ends the write. Until then the stream's end stays where it was, so no reader and no expiry sees them. Other writers wait while the writer lives.
If it dies, or the write fails midway, an empty append drops its pieces. So does the process's end.

**What the first fix missed.** A write that met `--disk` midway was ended there, so 8 MiB of 12 stayed, though a write of up to 1 MiB is refused whole.
And a dead writer's pieces stayed until the next append to that journal. Seven killed children held 57 MiB of a limit of 64, which nothing showed and no retention could drop.

A checkpoint may have sealed pieces that are dropped before it is stored. The stream counts its dropped writes, so that the life then adopts only the blobs' bytes from before that write.

**Rejected.** [One step for the whole write](open-issues-of-files.md) holds it all in memory, and a crash can still cut the log between two of its batches.

**Test.** `kill-leaves-part-of-a-journal-write`, `test_a_kill_leaves_a_journal_at_its_last_whole_write`, `test_a_long_write_that_passes_the_limit_is_absent`,
`test_the_unfinished_writes_of_killed_children_take_none_of_the_limit`, and `Journal.ItEndsAtItsLastWholeWriteWhateverIsSealedOrDroppedMeanwhile`.
