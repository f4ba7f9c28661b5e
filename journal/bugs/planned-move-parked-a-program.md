# A planned move off a slow node parked a program

**How it showed.** A node whose checkpoints were late, or took over 3 s, resigned without the last ones, even in a drain. The next leader replayed the log, and parked any program that had run `rdrand`.
The promise **drains** had been weakened to allow that.

**Found by.** A review of release 0.4.0.

**Cause.** A hand-over could not be given up, and the giver knew nothing of how the heir would fare.

**Fix.** [The heir replays first](../following-moves.md). A process that diverges there moves by checkpoint, however long that takes, or the move is given up.

**Test.** `PlannedMove.MovesByCheckpointWhatCannotBeReplayedHoweverSlowThatIs`, `ParksNoProcessThatDivergesInItsLastSteps`, `test_a_move_parks_no_program_that_cannot_be_replayed`, and the model `moves`.

**Cost.** A drain takes as long as its slowest checkpoint needs.

**Failed attempts.** [An earlier fix](move-for-balance-parked-a-program.md) only made it rarer.

**What stays.** After a crash, such a program is still parked.
