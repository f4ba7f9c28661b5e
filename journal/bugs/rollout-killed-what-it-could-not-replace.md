# A rollout killed what it could not replace

**How it showed.** After the loss of a rack, a rollout with `kill_after` killed workers, and their replacements waited for memory for good. By reading, `run --replace` and `--restart` did the same.

**Found by.** A tester of release 0.4.0.

**Cause.** A replacement counted as a new process, which must leave the reserve free. The old one had been using the reserve.

**Fix.** A replacement [inherits the claim, or the size,](../one-line-for-memory.md) of the program before it.

**Test.** `test_a_replacement_takes_over_the_memory_although_another_waits_for_it`, `Memory.RoomThatIsPassedOnGoesToNobodyInLine` and `rollout-kills-what-it-cannot-replace`.

**Cost.** If no replacement comes, the claim is kept for about 11 s.

**Failed attempts.** The first version [passed the claim on too late](../one-line-for-memory.md#what-failed).
