# A kill of many processes overruns the node's memory

**Symptom.** One command killed 16 jobs of 100 MiB with private files, most of which waited for memory on a node of 400 MiB. The site went from 340 MiB to between 818 and 1,077, for up to 3 s.
No file was lost, and no kill for lack of memory was tried. Only replays cost memory, so paused jobs do not.

**Found by.** A tester of the last fixes.

**Cause.** `Process::kill` claims no memory if `has_private_files()`.

**Not fixed.** There was no time to try a fix before release 0.3.1. The tester suggests queueing such rehearsals by memory, and starting the 20 s at each one's turn.

**Test.** `tests/known_issues/long/mass-kill-overruns-the-nodes-memory.py`, which is expected to fail.
