#!/usr/bin/python3
"""A transaction through the proxy runs a `setval` that it reads from a table. While the proxy is
down, a rival draws a number. Right: that number is not drawn again. CONTROL=1 has the `setval` in
the statement."""

from known_pg import CONTROL, across_a_proxys_crash, sql, start_postgres, verdict

RESET = "SELECT setval('invoices', 100)"
start_postgres()
sql("CREATE SEQUENCE invoices", f"CREATE TABLE steps AS SELECT $${RESET}$$ AS step")
drawn: list[str] = []
text = across_a_proxys_crash(
    RESET if CONTROL else "DO $$ BEGIN EXECUTE (SELECT step FROM steps); END $$",
    lambda: drawn.append(sql("SELECT nextval('invoices')")), "SELECT 'went on'")
drawn.append(sql("SELECT nextval('invoices')"))
verdict(len(set(drawn)) == 2, f"the numbers were {drawn}, and the client got {text}")
