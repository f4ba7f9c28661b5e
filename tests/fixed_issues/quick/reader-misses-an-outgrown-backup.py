#!/usr/bin/python3
"""A session's role can make no table. A cold backup replaces its database, writes more than was
lost, and takes a checkpoint. Right: the session ends. CONTROL=1 leaves the role that right."""

from known_case import remove
from known_pg import (CONTROL, PG_DATA, TMP, across_a_proxys_crash, pg_ctl, sh, sql,
                      start_postgres, verdict)


def go_back() -> None:
    pg_ctl("stop")
    remove(PG_DATA)
    sh("mv", TMP + "/backup", PG_DATA)
    pg_ctl("restart", "-l", "log")
    sql(*[f"CREATE TABLE noise{n} AS SELECT generate_series(1, 1000)" for n in range(20)],
        "CHECKPOINT", user="admin")


start_postgres()
sql("CREATE TABLE orders ()", "SELECT" if CONTROL else "REVOKE CREATE ON DATABASE books FROM books")
pg_ctl("stop")
sh("cp", "-a", PG_DATA, TMP + "/backup")
pg_ctl("restart", "-l", "log")
sql("INSERT INTO orders DEFAULT VALUES")
text = across_a_proxys_crash("TABLE orders; COMMIT", go_back, "SELECT count(*) FROM orders")
verdict("(0,)" not in text, text)
