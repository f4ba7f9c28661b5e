# The proxy let a foreign table be truncated, and did it twice

**How it showed.** A crash between the other server's commit and the local one repeated a `TRUNCATE`, which removed a rival's row.

**Found by.** An outside tester of the proxy.

**Cause.** The check for foreign writes looked only for `RowExclusiveLock`.

**Fix.** `AccessExclusiveLock` counts too, if the transaction or its code has a `TRUNCATE`, or runs SQL from data. Any use of a foreign table also forbids the redo.

**Test.** `Proxy.NorMayItBeTruncatedThoughItMayBeAltered`.

**Cost.** SQL from data can no longer define a foreign table through the proxy.

**Failed attempts.** None.
