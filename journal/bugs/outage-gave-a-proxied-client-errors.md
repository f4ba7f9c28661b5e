# An outage gave a proxied client false errors

**How it showed.** In five ways:

1. A cut between a node and the proxy ran out `idle_in_transaction_session_timeout`.
2. A node's outage amid a result ran out `statement_timeout`.
3. A break amid a `ROLLBACK` failed it, and left a failed transaction.
4. A dead proxy's busy backends kept all of a role's slots, so no rebuild could log in to end them.
5. By reading, a ledger that started while PostgreSQL had no free slot would exit.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy could not tell the program's own pause from an outage. It handed over half of an answer whenever PostgreSQL was quiet for 20 ms. A busy backend does not look at its socket. A lack of slots counted as a wrong password does.

**Fix.** Each prompt says how long the program paused, and a timeout after a longer wait is a break. The answers to a transaction command are handed over together.
Sessions log in with `client_connection_check_interval` where PostgreSQL has it. A lack of slots is an outage.

**Test.** In `ProxyRedo`: both `OnlyTheProgramsOwnPause…`, `ASlowRollback…` and `ABusyBackend…`. `Postgres.ALackOfFreeSlotsIsAnOutage`.

**Cost.** One reading of the clock, and so one log entry, for each prompt. A node that is frozen and thawed counts as the program's own pause.
A statement's timeout is known only by its English message.

**Failed attempts.** Taking every 25P03 for a break was dropped unbuilt: a program that really idles must be cut off, as by PostgreSQL.
