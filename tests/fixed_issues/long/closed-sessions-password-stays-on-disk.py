#!/usr/bin/python3
"""The file in a proxy's `committers` folder, which has a session's password, goes when that session
ends. A job's child commits under a file lock. The proxy crashes and comes back. The child is then
killed while it is idle, and the job runs on. Right: the file goes. The control has no crash."""

import glob

from known_pg import (
    CONTROL,
    MOUNT,
    PG,
    PG_DATA,
    SITE,
    crash,
    need,
    perdure,
    pg_ctl,
    put,
    python,
    reach,
    read,
    sql,
    start,
    start_postgres,
    until,
    verdict,
    write,
)

start_postgres()
sql("CREATE TABLE invoices (number int)")
sql("ALTER ROLE books PASSWORD 'open-sesame'", user="admin")
write(
    PG_DATA + "/pg_hba.conf",
    "host all books 127.0.0.1/32 scram-sha-256\n" + read(PG_DATA + "/pg_hba.conf"),
)
pg_ctl("reload")
perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
start(
    "job",
    python(
        """
import fcntl, psycopg2
if not os.fork():
    db = psycopg2.connect('postgresql://books:open-sesame@127.0.0.1:5432/books?sslmode=disable')
    with open('lock', 'w') as lock: fcntl.flock(lock, fcntl.LOCK_EX); db.cursor().execute('INSERT INTO invoices VALUES (1)'); db.commit()
    hold(); os.kill(os.getpid(), 9)
os.wait(); print('ended'); time.sleep(100)
"""
    ),
    "--connect",
    "5432=proxy-0",
    *MOUNT,
)
reach("job")


def stored():
    return [
        path
        for path in glob.glob(SITE + "/proxy-0/committers/*")
        if b"open-sesame" in open(path, "rb").read()
    ]


need(stored(), "the proxy stored no password")
if not CONTROL:
    crash("proxy-0")
put("go")
reach("job", "ended")
verdict(
    until(lambda: not stored(), 20),
    f"20 s after the session's end, {len(stored())} file has its password",
)
