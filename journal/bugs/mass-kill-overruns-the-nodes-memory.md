# A kill of many processes overruns the node's memory

**Symptom.** One command killed 16 jobs of 100 MiB with private files, most of which waited for memory on a node of 400 MiB. The site went from 340 MiB to between 818 and 1,077, for up to 3 s.
No file was lost, and no kill for lack of memory was tried. Only replays cost memory, so paused jobs do not.

**Found by.** A tester of the last fixes.

**Cause.** `Process::kill` claims no memory if `has_private_files()`.

**Fix.** A kill [keeps the checkpoint and log](../packing-after-a-kill.md) until the leftovers are stored. So each replay can wait for memory, as a resume does.

**Test.** `mass-kill-overruns-the-nodes-memory`.
