#!/usr/bin/python3
"""Under a file lock, a program inserts the next invoice number in libpq's pipeline mode, and reads
the result. The Sync that commits it has yet to be sent. The node and the proxy crash, and the node
is back first. The program sends its Sync, gives up after 2 s, drops the connection, and unlocks. A
rival takes the lock, and the next number. The proxy is then back. Right: no number is used twice.
The control sends one more statement with the Sync, so that over five bytes are unsent."""

import time

from known_pg import (
    CONTROL,
    MOUNT,
    PG,
    kill,
    logs,
    need,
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
import select
if not (worker := os.fork()):
    db = connect('127.0.0.1:5432'); held = lock(); number, = db.execute(NEXT).fetchone()
    pq = db.pgconn; pq.nonblocking = 0; pq.enter_pipeline_mode()
    pq.send_query_params(b"INSERT INTO invoices VALUES ($1, 'worker')", [b'%d' % number]); pq.send_flush_request(); pq.flush()
    print(pq.get_result().command_status); pq.get_result(); hold()
    if {CONTROL}: pq.send_query_params(b'SELECT 1', [])
    pq.pipeline_sync(); print('sent'); pq.get_result(); os._exit(0)
while not os.path.exists('go'): time.sleep(0.05)
time.sleep(2); os.kill(worker, 9); os.waitpid(worker, 0); print('gave up'); time.sleep(100)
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
db = connect('{PG}')
while not os.path.exists('go'): time.sleep(0.05)
db = connect('{PG}'); held = lock()
db.execute("INSERT INTO invoices VALUES (%s, 'rival')", db.execute(NEXT).fetchone()); print('done')
""".replace(
            f"db = connect('{PG}')\n", "", 1
        )
    ),
    *MOUNT,
)
kill("proxy-0", "node-0")
perdure("up", "--except", "proxy-0")
put("go")
reach("job", "gave up")
need("sent" in logs("job"), "the Sync was never sent")
early = until(lambda: "done" in logs("rival"), 3)
perdure("up")
reach("rival", "done")
time.sleep(5)
rows = sql("SELECT number || ' ' || who FROM invoices ORDER BY 1").splitlines()
verdict(
    len({row.split()[0] for row in rows}) == len(rows),
    f"the rival got the lock {'at once' if early else 'later'}; invoices: {', '.join(rows)}",
)
