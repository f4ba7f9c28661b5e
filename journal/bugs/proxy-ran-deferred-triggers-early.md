# The proxy ran deferred triggers in another order

**How it showed.** An order was billed 500 for 12,500, since a trigger fired inside another. Deferred checks also counted against `statement_timeout`, and ignored a cancel.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy ran `SET CONSTRAINTS ALL IMMEDIATE`, to see their effects before the commit. That is not what `COMMIT` does.

**Fix.** They are left to the `COMMIT`, under the client's role, and a cancel reaches it. Before that they are judged by their text, and by the code of the tables that they write.

**Test.** `ProxyCrashes.DeferredTriggersRunInTheirOrderAsTheClientsRole`, and the three tests of `Proxy` with `Deferred` in their names.

**Cost.** State that dynamic SQL leaves in a deferred trigger is found only after the commit, and ends the connection. So does a crash during a commit whose deferred trigger may change a setting.

**Failed attempts.** None was built. A rehearsal in a savepoint would have drawn from sequences twice.
