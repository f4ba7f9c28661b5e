#!/usr/bin/python3
"""A transaction through the proxy takes a row's lock with an UPDATE, as a mutex. While the proxy is
down, a rival takes it too. Right: the transaction gets 40001. CONTROL=1 uses FOR UPDATE."""

from known_case import ended, kill, put
from known_pg import CONTROL, perdure, sql, start_postgres, through_proxy, verdict

LOCK = "SELECT FROM mutex FOR UPDATE" if CONTROL else "UPDATE mutex SET n = 0"
start_postgres()
sql("CREATE TABLE mutex AS SELECT 0 AS n")
through_proxy(f"""
import os, time
db.cursor().execute({LOCK!r})
print("ready", flush=True)
while not os.path.exists("go"):
    time.sleep(0.05)
try:
    db.commit()
    print("committed")
except psycopg2.Error as error:
    print(error.pgcode)
""")
kill("proxy-0")
sql(LOCK)
perdure("up")
put("go")
text = ended("job")
verdict("40001" in text, text)
