# Rot in the last frame of 0.2.0 passed for a torn write

**How it showed.** A one-node site of 0.2.0 crashed, and one bit of its last journal line flipped. The next release started it, and the line
was replaced by another.

**Found by.** A reading of the code and its stated limits. An outside tester then scripted it.

**Cause.** That format could tear a large frame and leave no blank in it, so every unsound last frame was excused.

**Fix.** It had at least 32 KiB of blanks ahead after every smaller write. So the excuse now holds only for a frame of several sectors that
is that large, or follows one that is.

**Test.** `LoneDamage.InASmallLastFrameOfAnEarlierFormatIsRefused`.

**Cost.** None.

**Failed attempts.** None.

**Still open.** Those large frames, and the logs of 0.1.0, which have no blanks. Their bytes cannot tell rot from a tear, so no fix is
possible.

**Since.** The loss cannot be avoided, because a torn write leaves the same bytes and must open. But a node that drops such a frame now logs it, and `status` shows `log-write-dropped` until that node restarts.
It goes by a sound length, a sound payload, or a length that is one bit off. A frame that has been wiped whole leaves no sign. The script `rot-ends-an-old-log-in-silence` tests it.

**On several nodes.** One node that drops such a frame is one rolled-back disk, which a shard tolerates. Two or more could still form a quorum without the record.
So a log with a dropped frame now counts as a hot copy wherever its shard has other voters: it must catch up, or be vouched for (`Damage.InALargeLastFrameOfAnEarlierFormatKeepsItsNodesFromFormingAQuorum`).
On a site of one node there is no other copy to wait for, so the warning is all that can be done.
