# A queue confirmed a message on a Redis replica

**How it showed.** With `replica-read-only no`, a failover left the queue server writing to a replica. Its next copy from the primary dropped the message.

**Found by.** An outside tester of the proxy.

**Cause.** The server relied on the READONLY error.

**Fix.** Each commit already reads `INFO replication`. It now waits unless the role is `master`.

**Test.** `LaterRedis.NoWriteIsConfirmedByAReplicaThatTakesWrites`.

**Cost.** None.

**Failed attempts.** None.
