# A bad sector in a spool kept its copy from being seeded

**Found by** reading the code, soon after whole copies began to [keep spools](../cheaper-calls.md). No release has that.

**Cause.** Opening a copy reads its spool, and failed at a bad sector. So the copy was never opened, never found to be behind, and never seeded. The volume had one copy fewer until someone removed the file.

**Fix.** A spool ends at a record that cannot be read in two tries, as it does at a rotten one.

**Also.** A spool that had been removed while it was open went on taking records, which counted towards trims. The standby now notices that at the next summary, and applies it.
And a backup now refuses a source that has yet to apply its spool, and asks the next. It used to find that out in its final check, and start over.

**Tests.** `PuttingOff.ABadSectorInTheSpoolLeavesTheCopyToASeeding` and `PuttingOff.ASpoolThatHasBeenRemovedTakesNoMoreAndIsApplied`. The backup's choice has none.
