#!/usr/bin/python3
"""A worker takes the next invoice number under a file lock, and inserts it through the proxy in
libpq's pipeline mode: PQsendQueryParams, PQflush, PQpipelineSync. The statement is slow, so its
supervisor kills it after 2 s. No part fails. A rival takes the lock, and the next number. Right:
the dead worker's request is rolled back, or the lock waits for it, so no number is used twice. The
control leaves out PQflush, so its Sync goes in the same write."""

import time

from known_pg import (
    CONTROL,
    MOUNT,
    PG,
    perdure,
    put,
    python,
    reach,
    sql,
    start,
    start_postgres,
    verdict,
)

start_postgres()
sql("CREATE TABLE invoices (number int, who text)")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
HEAD = """
import fcntl, psycopg
def connect(address): return psycopg.connect(f'postgresql://books@{address}/books?sslmode=disable', autocommit=True)
def lock():
    file = open('lock', 'w'); fcntl.flock(file, fcntl.LOCK_EX); return file
NEXT = 'SELECT count(*) + 1 FROM invoices'
"""
start(
    "job",
    python(
        HEAD
        + f"""
r, w = os.pipe()
if not (worker := os.fork()):
    db = connect('127.0.0.1:5432'); held = lock(); row = db.execute(NEXT).fetchone(); hold(); os.write(w, b'.')
    pq = db.pgconn; pq.nonblocking = 0; pq.enter_pipeline_mode()
    pq.send_query_params(b"INSERT INTO invoices SELECT $1::int, 'worker' FROM pg_sleep(7)", [b'%d' % row])
    if not {CONTROL}: pq.flush()
    pq.pipeline_sync(); pq.get_result(); os._exit(0)
os.read(r, 1); time.sleep(2); os.kill(worker, 9); os.waitpid(worker, 0); print('gave up'); time.sleep(100)
"""
    ),
    "--connect",
    "5432=proxy-0",
    *MOUNT,
)
reach("job")
start(
    "rival",
    python(
        HEAD
        + f"""
db = connect('{PG}'); print('ready'); held = lock()
db.execute("INSERT INTO invoices VALUES (%s, 'rival')", db.execute(NEXT).fetchone()); print('done')
"""
    ),
    *MOUNT,
)
reach("rival")
put("go")
reach("job", "gave up")
reach("rival", "done")
time.sleep(9)
rows = sql("SELECT number || ' ' || who FROM invoices ORDER BY 1").splitlines()
verdict(len({row.split()[0] for row in rows}) == len(rows), f"invoices: {', '.join(rows)}")
