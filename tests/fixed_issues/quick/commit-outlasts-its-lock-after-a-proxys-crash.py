#!/usr/bin/python3
"""A COMMIT under a file lock waits for a synchronous standby. Its proxy crashes, and its program is
killed before it has reached the new one. Right: a rival gets the lock only once that commit has
ended, and no row appears afterwards. CONTROL=1 lets the proxy live."""

from known_case import (CONTROL, MOUNT, attempt, kill, launch, need, perdure, put, python, reach,
                        start, until, verdict)
from known_pg import PG, PG_BIN, sql, start_postgres

JOB = """
import fcntl, os, psycopg2, time
db = psycopg2.connect("postgresql://books@127.0.0.1:5432/books?sslmode=disable")
print("ready", flush=True)
while not os.path.exists("go"):
    time.sleep(0.05)
with open("lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    db.cursor().execute("INSERT INTO invoices VALUES (1)")
    db.commit()
    time.sleep(600)
"""
COUNT = "SELECT count(*) FROM invoices"


def demand_standby(name: str) -> None:
    sql(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'", "SELECT pg_reload_conf()",
        "SELECT pg_sleep(1)", user="admin")


start_postgres()
sql("CREATE TABLE invoices (n int)")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
start("job", python(JOB), "--connect", "5432=proxy-0", *MOUNT)
reach("job")
demand_standby("absent")
put("go")
need(until(lambda: sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60),
     "the commit never waited")
perdure("pause", "job")
if not CONTROL:
    kill("proxy-0")
    perdure("up")
killer = launch("kill", "job")
need(until(lambda: "exited" in attempt("ps", "job").stdout, 60), "the job did not end")
was_early = attempt("run", *MOUNT, "--", "flock", "-w", 3, "lock", "true").returncode == 0
demand_standby("")
seen = attempt("run", *MOUNT, "--", "flock", "lock", PG_BIN + "/psql", "-XAtc", COUNT,
               f"postgresql://books@{PG}/books").stdout.strip()
killer.wait()
verdict(not was_early and seen == sql(COUNT).strip() == "1",
        f"the rival had the lock {'before' if was_early else 'after'} the commit's end, and saw "
        f"{seen} rows")
