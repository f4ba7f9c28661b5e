#!/usr/bin/python3
"""A COMMIT under a file lock waits for a synchronous standby. Its program is paused, and loses the
lock. Right: no row appears after a rival has had the lock. CONTROL=1 lets the wait end first."""

from known_case import CONTROL, MOUNT, need, perdure, put, python, reach, start, until, verdict
from known_pg import PG, sql, start_postgres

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


def demand_standby(name: str) -> None:
    sql(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'", "SELECT pg_reload_conf()",
        "SELECT pg_sleep(1)", user="admin")


def invoices() -> int:
    return len(sql("TABLE invoices").split())


start_postgres()
sql("CREATE TABLE invoices (n int)")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
start("job", python(JOB), "--connect", "5432=proxy-0", *MOUNT, "--lock-term", 1)
reach("job")
demand_standby("absent")
put("go")
need(until(lambda: sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"), 60),
     "the commit never waited")
perdure("pause", "job")
if CONTROL:
    demand_standby("")
perdure("run", *MOUNT, "--", "flock", "lock", "true")
seen = invoices()
demand_standby("")
verdict(invoices() == seen, f"the rival saw {seen} rows, and there are now {invoices()}")
