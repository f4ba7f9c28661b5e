# A watch that was cut short cost a job, or a pause

**How it showed.** A scaling, an undo or a second upgrade killed a healthy new program in its watch. Its delivery counted, so a job at its limit was set aside. If the program was paused, the old one ran in its place.

**Found by.** A tester of release 0.4.0.

**Cause.** The watch was abandoned outside the upgrade machine, by the same end as a crash.

**Fix.** The machine has an input `superseded`. A program that has changed nothing is ended as at an upgrade point, so its messages go back uncounted, and the log says why before it ends.
A fleet waits while a member is paused, and lets a surplus member finish the job that it has taken.

**Test.** The model, three tests of canaries in `test_fleet_members.py`, `scaling-in-a-watch-sets-a-job-aside`, `scale-down-cuts-a-watched-job` and `undo-unpauses-a-paused-canary`.

**Cost.** None.

**Failed attempts.** None.
