# A rebuild lost a custom setting

**How it showed.** Rows were stored with no tenant after a crash. The `SET` had ended in an open quote, or came from a table, or was in a function that was added after the OIDs had wrapped round.

**Found by.** An outside tester of the proxy.

**Cause.** PostgreSQL cannot list custom settings, so their names come from SQL text. A piece that did not scan was dropped, and new code was noticed by the largest OID.

**Fix.** A piece is closed before it is scanned. Each commit compares the sum of the functions' `xmin`, and those of the code of each relation that it has used, so a replaced function is seen at once too.
A setting matters only when it is read. So after dynamic SQL the proxy also keeps every name that anything reads, and after a rebuild a read of any other name ends the session.

**Test.** The three `ProxyRebuilds.ASetting*Kept*`.

**Cost.** Each commit reads the row of every user's function. A session that has run dynamic SQL and been rebuilt may be ended for a setting that it never had.

**Failed attempts.** [An earlier entry](proxy-missed-session-state.md) held that no fix was possible. It looked only at where settings are made.
