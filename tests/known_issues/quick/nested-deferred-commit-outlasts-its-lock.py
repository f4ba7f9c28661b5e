#!/usr/bin/python3
"""A COMMIT under a file lock runs a slow deferred trigger, which writes a table with a deferred
constraint. Its program is paused, and loses the lock. Right: nothing is committed after a rival
has had the lock. CONTROL=1 leaves out the second constraint."""

from known_case import CONTROL, MOUNT, need, perdure, python, start, until, verdict
from known_pg import PG, sql, start_postgres

JOB = """
import fcntl, psycopg2
db = psycopg2.connect("postgresql://books@127.0.0.1:5432/books?sslmode=disable")
with open("lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    db.cursor().execute("INSERT INTO invoices VALUES (1)")
    db.commit()
"""
start_postgres()
sql("CREATE TABLE invoices (n int)", "CREATE TABLE go ()",
    f"CREATE TABLE copies (n int {'' if CONTROL else 'UNIQUE INITIALLY DEFERRED'})",
    """CREATE FUNCTION duplicate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
       WHILE NOT EXISTS (SELECT FROM go) LOOP PERFORM pg_sleep(0.2); END LOOP;
       INSERT INTO copies VALUES (NEW.n); RETURN NULL; END $$""",
    "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW "
    "EXECUTE FUNCTION duplicate()")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
start("job", python(JOB), "--connect", "5432=proxy-0", *MOUNT, "--lock-term", 1)
need(until(lambda: sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), 60),
     "the trigger never ran")
perdure("pause", "job")
perdure("run", *MOUNT, "--", "flock", "lock", "true")
sql("INSERT INTO go DEFAULT VALUES")
perdure("resume", "--detach", "job")
rows = sql("LOCK invoices; TABLE invoices").split()
verdict(not rows, f"{len(rows)} rows were committed after the rival had the lock")
