# Rot at different places in the spools lost records that were sound elsewhere

**How it showed.** One byte rotted at a different place in each standby's spool, and the primary's disk was lost. A rebind kept 81 of 210 transfers.

**Found by.** A tester of release 0.4.0.

**Cause.** A spool ended at its first unsound record, and the rest was erased. A fetch sent only the database and the objects.

**Fix.** `Spool::comb` finds the sound records after the damage. A copy with a gap and no source gathers those of all members, and so do `server rebind` and `server back-up`. Each record names the one before by its hash, so no other history can get in.

**Test.** `PuttingOff.TheRecordsAfterRotStayUntilTheDataHasThem`, `Standbys.WhoseSpoolsHaveRottedInDifferentPlacesMakeThemWholeBetweenThem` and `test_a_rebind_uses_the_sound_records_of_every_spool`.

**Cost.** `copies/2` has one more request. A node of 0.4.0 answers it with no records.

**Failed attempts.** None.
