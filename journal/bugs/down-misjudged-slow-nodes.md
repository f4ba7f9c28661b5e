# `down` misjudged the shards of a slow node

**How it showed.** By reading. `down` of some nodes checkpoints the processes elsewhere that will lose their quorum. A node that took over 1 s to answer counted as stopped.
Its processes then got no last checkpoint and no warning, and others got one for nothing. No data was at risk, since they replay their logs.

**Found by.** A developer.

**Cause.** One survey, with 1 s of patience.

**Fix.** The leavers are asked too. If any node is in touch with one that did not answer, the survey is repeated with 8 s.

**Test.** `Stranded.*`, on scripted answers. It was not reproduced on a real site.

**Cost.** `down` takes up to 8 s longer if a node runs that the command cannot reach.

**Failed attempts.** None.
