#!/usr/bin/python3
"""A transaction updates a row. While the proxy is down, another writes elsewhere, and then adds a
row that refers to it. Right: the transaction goes on. CONTROL=1 swaps the two writes."""

from known_pg import CONTROL, across_a_proxys_crash, sql, start_postgres, verdict

WRITES = ["INSERT INTO orders VALUES (2)", "INSERT INTO orders VALUES (1)"]
start_postgres()
sql("CREATE TABLE firms (id int PRIMARY KEY, n int)", "INSERT INTO firms VALUES (1), (2)",
    "CREATE TABLE orders (firm int REFERENCES firms)")
text = across_a_proxys_crash("UPDATE firms SET n = 1 WHERE id = 1",
                             lambda: sql(";".join(WRITES[::-1] if CONTROL else WRITES)),
                             "SELECT 'went on'", polls=False)
verdict("went on" in text, text)
