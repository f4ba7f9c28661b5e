# A deadlock across storage servers went unnoticed

**How it showed.** Two processes took record locks on two servers in opposite orders, and both waited for ever. Linux gives one of them `EDEADLK`.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** Each server knew only its own waits.

**Fix.** A waiter that has record locks on other servers asks each who waits for it there, and passes those waits' marks on with its own. One whose own mark comes back gets `EDEADLK`. It passes on only higher marks, so a circle has one victim.

| Option | Verdict |
|---|---|
| Fail a wait that has lasted long while somebody waits for the waiter | It would also fail a chain that is no circle, in programs that are right |
| Servers ask each other | They have no links or rights between them |
| **Marks that travel with the waits** | Chosen |

**Test.** `test_a_deadlock_of_record_locks_on_several_servers_has_one_victim`, and `record-locks-on-two-servers-deadlock`.

**Cost.** Such a wait has one more call in flight for each other server. A mark takes up to a second for each server that it passes.

**Failed attempts.** None.

**Still open.** A circle through a host program. To Linux all callers are one owner, so it cannot see the circle, and the server cannot tell which of the host's programs share an open file's lock.
