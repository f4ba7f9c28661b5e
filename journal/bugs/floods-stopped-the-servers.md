# Floods of output stopped every replicated server

**How it showed.** On a loaded machine, `test_floods_in_writes_of_any_size_leave_room_for_a_neighbour[40-8M]` failed 10 runs of 12: the
ledger took no write, with 23 MB free on three disks of 128 MiB. Release 0.3.0 failed it once in six runs.

**Found by.** A developer, in a run of the whole suite.

**Cause.** Two limits were in the wrong order. A volume stops growing when a sixth of the disk is left, or 256 MiB. Processes grew until a
sixth of the node's capacity was left, or 128 MiB, which is less. The test passed only if the floods happened to stop short.

**Fix.** The headroom is three tenths of the capacity, or 384 MiB.

**Test.** That test, unchanged.

**Cost.** Growing processes stop up to 256 MiB sooner.

**Failed attempts.** None.

**Still open.** On a disk that others have nearly filled, the volumes' limit can still be the higher one.
