# A stalled log cost a timely holder its lease

**How it showed.** Two of four disks stalled for 5 s. A holder renewed 1.5 s into a term of 3 s, and its node could reach the server throughout. The renewal was refused when the disks returned.
Release 0.4.0 did the same, unless the server crashed at the end of the stall. Since [testaments](../testaments.md) charge that time, the lease was lost then too.

**Found by.** A tester of the speed work after 0.4.0.

**Cause.** The [notice](../notices-of-renewals.md) of a renewal waited until the renewal's causes were committed, so a stall of the holder's own shard hid it from the server.

**Fix.** The node gives notice at once, as `models/lease_notices.pml` always had it. The renewal itself still waits for the commit.

**Test.** `GatedRenewal.OnlyItsNoticeLeaves`, and the script `a-stalled-log-costs-a-timely-holder-its-lease`.

**Cost.** A notice now takes a message of its own. If the node crashes before the commit, the lease lasts for a term from the last notice, though the resumed process may not make that renewal again.
A life that is cut off stops giving notice when its node resigns the shard, and the server ignores it once it has heard from the next life.

**Failed attempts.** To give notice only once a commit has taken 100 ms was dropped on paper. It saves the message, but loses a renewal that is made in the last 100 ms of a term.
