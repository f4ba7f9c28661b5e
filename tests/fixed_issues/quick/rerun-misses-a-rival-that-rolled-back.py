#!/usr/bin/python3
"""A transaction through the proxy takes a row's lock, as a mutex. While the proxy is down, a rival
takes it and rolls back. Right: the transaction gets 40001. CONTROL=1 lets the rival commit."""

from known_pg import CONTROL, across_a_proxys_crash, sql, start_postgres, verdict

LOCK = "UPDATE mutex SET n = 0"
start_postgres()
sql("CREATE TABLE mutex AS SELECT 0 AS n")
text = across_a_proxys_crash(LOCK, lambda: sql("BEGIN", LOCK, "END" if CONTROL else "ROLLBACK"),
                             "SELECT 'went on'")
verdict("40001" in text, text)
