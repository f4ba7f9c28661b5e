# A program passed its watch while its node's disk stood still

**How it showed.** The node's file system was frozen during a watch. The new program waited in its first write, and failed as soon as that was answered. `upgrade` gave 0.

**Found by.** A second reader of [the fix for freezes](upgrade-passes-too-soon.md), by reading.

**Cause.** Only a call that waited for its server held the watch up. A write first waits for the log's commit, and so does an append to a journal.

**Fix.** Those hold it up too, unless they stand behind a call that may wait for ever.

**Test.** `test_a_program_does_not_pass_its_watch_while_it_waits_for_its_log`, whose two cases failed before.

**Cost.** A watch on a slow disk may last longer, by as much as it had left when the call began, or half a second.

**What is left.** After the first upgrade point a wait for a core still counts, as the docs say. So does a wait for room on the disks, or behind a log that has grown too long.

**Failed attempts.** The first test froze the other replicas. That ends the node's ownership, and the watch starts over, so it passed without the fix.
