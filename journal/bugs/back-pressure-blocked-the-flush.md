# Back-pressure kept a replicated server from its flush

**How it showed.** A large `storage put` onto nearly full disks stopped for good, and the server answered nothing until it was restarted.

**Found by.** A trial of full disks on a running site, before any release had replicated servers.

**Cause.** The owner held the server's records until a trim. The trim waited for the server's flush, and that for those records' commit.

**Fix.** Records pass while a trim waits for their server's flush. The server begins no batch meanwhile, so that is bounded.

**Test.** `WritesThatWaitDoNotKeepTheirServerFromTheFlushThatATrimNeeds`, which failed before.
