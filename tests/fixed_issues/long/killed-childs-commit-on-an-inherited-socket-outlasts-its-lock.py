#!/usr/bin/python3
"""A worker takes the next invoice number under a file lock, and inserts it through the proxy. The
proxy is down, so its supervisor kills it after 2 s. The supervisor opened the connection before the
fork, and still has the descriptor, which it never uses. A rival takes the lock, and the next
number. Right: no number is used twice. The control's supervisor closes its copy of the descriptor
after the fork. WAY=helper: the worker opens the connection itself, holds a lockf lock, and has
forked an idle helper. WAY=slow: no part crashes, and the COMMIT is only slow."""

import os
import time

from known_pg import (
    CONTROL,
    MOUNT,
    PG,
    kill,
    logs,
    perdure,
    put,
    python,
    reach,
    sql,
    start,
    start_postgres,
    until,
    verdict,
)

WAY = os.environ.get("WAY", "parent")
start_postgres()
sql("CREATE TABLE invoices (number int, who text)")
if WAY == "slow":
    sql(
        "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.who = 'worker' THEN PERFORM pg_sleep(8); END IF; RETURN NULL; END $$",
        "CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()",
    )
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
HEAD = """
import fcntl, psycopg2
def connect(address):
    db = psycopg2.connect(f'postgresql://books@{address}/books?sslmode=disable'); db.autocommit = True; return db
def lock():
    file = open('lock', 'w'); fcntl.lockf(file, fcntl.LOCK_EX); return file
NEXT = 'SELECT count(*) + 1 FROM invoices'
"""
start(
    "job",
    python(
        HEAD
        + f"""
r, w = os.pipe()
db = None if {WAY == "helper"} else connect('127.0.0.1:5432')
worker = os.fork()
if not worker:
    if not db:
        db = connect('127.0.0.1:5432')
        if not os.fork():
            if {CONTROL}: os.close(db.fileno())
            time.sleep(100); os._exit(0)
    cursor = db.cursor(); held = lock(); cursor.execute(NEXT); number, = cursor.fetchone()
    hold(); os.write(w, b'.')
    cursor.execute("INSERT INTO invoices VALUES (%s, 'worker')", [number]); os._exit(0)
if db and {CONTROL}: os.close(db.fileno())
os.read(r, 1); time.sleep(2); os.kill(worker, 9); os.waitpid(worker, 0)
print('gave up'); time.sleep(100)
"""
    ),
    "--connect",
    "5432=proxy-0",
    *MOUNT,
)
reach("job")
if WAY != "slow":
    kill("proxy-0")
put("go")
reach("job", "gave up")
start(
    "rival",
    python(
        HEAD
        + f"""
cursor = connect('{PG}').cursor(); held = lock(); cursor.execute(NEXT)
cursor.execute("INSERT INTO invoices VALUES (%s, 'rival')", cursor.fetchone()); print('done')
"""
    ),
    *MOUNT,
)
early = until(lambda: "done" in logs("rival"), 5)
perdure("up")
reach("rival", "done")
time.sleep(9)
rows = sql("SELECT number || ' ' || who FROM invoices ORDER BY 1").splitlines()
verdict(
    len({row.split()[0] for row in rows}) == len(rows),
    f"the rival got the lock {'at once' if early else 'later'}; invoices: {', '.join(rows)}",
)
