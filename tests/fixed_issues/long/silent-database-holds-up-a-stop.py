#!/usr/bin/python3
"""A ledger's commit waits for a lock in its PostgreSQL. Right: the server still stops within 4 s
of a SIGTERM. CONTROL=1 locks another table."""

import os
import signal
import subprocess

from known_case import need, parts, until
from known_pg import (CONTROL, ONLY_LEDGER, PG, PG_BIN, attempt, open_accounts, perdure, sql,
                      start_postgres, verdict)

URL, TABLE = f"postgresql://books@{PG}/books", "other" if CONTROL else "ledger_0.entries"
start_postgres()
sql("CREATE TABLE other ()")
perdure("up", *ONLY_LEDGER, "--postgres", URL, timeout=120)
open_accounts()
pid = parts()["ledger-0"]["pid"]
subprocess.Popen([PG_BIN + "/psql", "-qXc", f"LOCK {TABLE}; SELECT pg_sleep(100)", URL],
                 stderr=subprocess.DEVNULL)
need(until(lambda: "PgSleep" in sql("SELECT wait_event FROM pg_stat_activity")), "no lock is held")
attempt("ledger", "transfer", "firm", "carrier", 1, timeout=2)
os.kill(pid, signal.SIGTERM)
has_stopped = until(lambda: not os.path.exists(f"/proc/{pid}/exe"), 4)
verdict(has_stopped, "it has stopped" if has_stopped else "it is still running")
