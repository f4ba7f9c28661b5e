# `status` called a site healthy that had lost confirmed data

**How it showed.** The same block of a journal had rotted on all four replicas. `journal` failed with the right error, but `status` and `ps --stuck` listed
no problem, so no alert fired.

**Found by.** A tester of the core.

**Cause.** No gauge stood for a blob that a node lacks.

**Fix.** A node counts the blobs that it could not read and that every other source has denied (`perdure_blobs_lost`). Any is the urgent problem `data-lost`.
While a replica is away nothing is called lost, since it may have a sound copy. That replica is a problem of its own.

**Test.** `test_data_with_no_sound_copy_on_any_node_is_a_problem_until_it_is_removed` failed before the fix. In the tester's case `status` and `ps --stuck` now list the problem.
Its script reads only the last four lines of `status`, and passes once it reads them all.

**Cost.** None that we measured.

**Second reader.** The problem never showed while the owner's blobs were overwritten under it, nor when those of three nodes in four were while the
site was down. The journal was read whole each time. Nor did it show in 90 s of drains and kills amid short jobs.

**A second fix.** The count was only in memory, so a restarted site was healthy until a read or the scrub met the blob. A node now keeps up to 32 such IDs as names of files, and checks them at its start.
The test is `LostBlob.IsStillKnownAfterARestart`. A blob whose index entry is lost everywhere now counts too, once a read has missed it.
