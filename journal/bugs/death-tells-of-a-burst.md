# A process that died in a burst closed its sockets before its writes were stored

**How it showed.** A program wrote 8,000 bytes to a mount in small pieces, and died of `SIGSEGV`. Its TCP peer saw the connection close while the file held 64 bytes.

**Found by.** Reading. No release had it.

**Cause.** Every system call that the outside could notice waits for a burst's writes. A death by a signal is no system call, and it closes sockets and queues' handles all the same.

**Fix.** Those closes wait until the writes are answered.

**Test.** `EarlyWrites.APeerDoesNotSeeThatDeathBeforeTheyAreStored`.
