# A server kept the records of handles that were closed just before a crash

**How it showed.** A process closed 50 files and had a checkpoint, and its node was killed. The server still had the records of all 50 handles 27 s later. With no crash
they went. They went when the process ended, and no answer was wrong.

**Found by.** The review of release 0.1.0.

**Cause.** A node tells a server up to 5 s after a close that it may forget the handle. The next life told it again only of the closes that it replayed, and none from before its checkpoint.

**Fix.** An image lists the closes whose settles the server has yet to confirm, and the next life sends those too.

**Test.** `test_a_server_forgets_the_handles_that_were_closed_just_before_a_crash`, which failed without the fix.

**Cost.** About 20 bytes of an image for each such close, in a field that an older release ignores.

**Failed attempts.** None.

**Second reader.** Four processes opened, wrote to and closed a file and a ledger in a loop, through 16 checkpoints that were each followed by a crash, a stop or an upgrade.
None was parked, and 935 appends matched 935 transfers. The servers' records were not counted.
