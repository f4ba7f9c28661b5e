#!/usr/bin/python3
"""A live backup replaces a reader's database, writes more than was lost, and crashes. Right: the
session ends. CONTROL=1 restarts it cleanly instead."""

from known_case import remove
from known_pg import (CONTROL, PG, PG_BIN, PG_DATA, TMP, ended, pg_ctl, put, reach, sh, sql,
                      start_postgres, through_proxy, verdict)

start_postgres()
sql("CREATE TABLE orders ()")
through_proxy("""
db.autocommit = True
cursor = db.cursor()
def count():
    cursor.execute("SELECT count(*) FROM orders")
    return cursor.fetchone()[0]
count()
print("ready")
while count() == 0:
    time.sleep(0.05)
print("saw 1")
while not os.path.exists("go"):
    time.sleep(0.05)
try:
    print("saw", count())
except psycopg2.Error:
    print("the connection ended")
""")
sh(PG_BIN + "/pg_basebackup", "-c", "fast", "-D", TMP + "/backup",
   "-d", f"postgresql://admin@{PG}/postgres")
sh("chown", "-R", "65534:65534", TMP + "/backup")
sql("INSERT INTO orders DEFAULT VALUES")
reach("job", "saw 1")

pg_ctl("stop")
sh("mv", PG_DATA + "/postmaster.opts", TMP + "/backup")
remove(PG_DATA)
sh("mv", TMP + "/backup", PG_DATA)
pg_ctl("restart", "-l", "log")
sql(*[f"CREATE TABLE noise{n} AS SELECT generate_series(1, 1000)" for n in range(20)])
pg_ctl("restart", "-m", "fast" if CONTROL else "immediate", "-l", "log")
put("go")
output = ended("job")
verdict("saw 0" not in output, output)
