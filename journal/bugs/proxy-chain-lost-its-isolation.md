# A chained retry ran as READ COMMITTED

**How it showed.** A job chained SERIALIZABLE transactions, and retried with `ROLLBACK AND CHAIN`. The retry overwrote a rival's update.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy made a chain from `COMMIT` and `BEGIN ISOLATION LEVEL`, and an error undoes what a `BEGIN` has set. The stand-in for a lost transaction had no modes at all.

**Fix.** It runs that `BEGIN` and then a real `COMMIT AND CHAIN`. The notes keep the modes of an open transaction that has set any.

**Test.** `ProxyCrashes.AChainKeepsItsModesAfterAnError` and `ProxyRebuilds.ALostTransactionNeverSeemsToCommit`.

**Cost.** A round trip to PostgreSQL for a transaction that sets its modes.

**Failed attempts.** None.
