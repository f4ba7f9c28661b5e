#!/usr/bin/python3
"""A file lock must not pass on while its holder's commit through a proxy has no outcome, even if
the holder is killed and the proxy crashes. A worker takes the next invoice number under a file
lock, and inserts it in autocommit. The proxy crashes just before, so the worker's commit waits, and
its parent kills it for taking too long, as a supervisor does. A rival takes the lock, and the next
number. Right: no number is used twice. WAY=timeout has no child: asyncpg's call times out, and the
program closes its connection and then unlocks. The control kills the whole process instead, with
`perdure kill`."""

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

WAY = os.environ.get("WAY", "child")
start_postgres()
sql("CREATE TABLE invoices (number int, who text)")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
HEAD = """
import fcntl, psycopg2
URL, NEXT = 'postgresql://books@%s/books?sslmode=disable', 'SELECT count(*) + 1 FROM invoices'
def lock():
    file = open('lock', 'w'); fcntl.flock(file, fcntl.LOCK_EX); return file
"""
CHILD = f"""
r, w = os.pipe()
worker = os.fork()
if not worker:
    db = psycopg2.connect(URL % '127.0.0.1:5432'); db.autocommit = True; cursor = db.cursor()
    held = lock(); cursor.execute(NEXT); number, = cursor.fetchone()
    hold(); os.write(w, b'.')
    cursor.execute("INSERT INTO invoices VALUES (%s, 'worker')", [number])
    os._exit(0)
os.read(r, 1); time.sleep(2)
if not {CONTROL}: os.kill(worker, 9)
print('gave up'); time.sleep(100)
"""
TIMEOUT = f"""
import asyncio, asyncpg
async def main():
    db = await asyncpg.connect(URL % '127.0.0.1:5432'); held = lock(); number = await db.fetchval(NEXT); hold()
    try: await db.execute(f"INSERT INTO invoices VALUES ({{number}}, 'worker')", timeout=2)
    except asyncio.TimeoutError:
        if not {CONTROL}: db.terminate(); await asyncio.sleep(0.1); print('gave up'); held.close()
    print('gave up'); time.sleep(100)
asyncio.run(main())
"""
start(
    "job",
    python(HEAD + (TIMEOUT if WAY == "timeout" else CHILD)),
    "--connect",
    "5432=proxy-0",
    *MOUNT,
)
reach("job")
kill("proxy-0")
put("go")
reach("job", "gave up")
if CONTROL:
    perdure("kill", "job", check=False)
start(
    "rival",
    python(
        HEAD
        + f"""
db = psycopg2.connect(URL % '{PG}'); db.autocommit = True; cursor = db.cursor()
held = lock(); cursor.execute(NEXT); cursor.execute("INSERT INTO invoices VALUES (%s, 'rival')", cursor.fetchone()); print('done')
"""
    ),
    *MOUNT,
)
early = until(lambda: "done" in logs("rival"), 8)
before = sql("SELECT count(*) FROM invoices WHERE who = 'worker'")
perdure("up")
reach("rival", "done")
time.sleep(4)
rows = sql("SELECT number || ' ' || who FROM invoices ORDER BY ctid").splitlines()
numbers = [row.split()[0] for row in rows]
verdict(
    len(set(numbers)) == len(numbers),
    f"the rival got the lock {'while the proxy was down' if early else 'after the proxy was back'}; the worker had {before} rows then; invoices: {', '.join(rows)}",
)
