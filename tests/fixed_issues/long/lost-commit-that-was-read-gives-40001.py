#!/usr/bin/python3
"""A proxied session begins a transaction, and then reads an order that another client commits.
PostgreSQL fails over to a standby that lacks the order. Right: 08006, and the connection ends, as
for any lost commit that a session has read. In the control the order is committed before the
BEGIN."""


from known_pg import (
    CONTROL,
    PG,
    PG_BIN,
    TMP,
    ended,
    need,
    pg_ctl,
    put,
    reach,
    sh,
    sql,
    start_postgres,
    through_proxy,
    verdict,
)
import known_pg

start_postgres()
sql("CREATE TABLE orders (n int)", "CREATE TABLE plans (n int)")
through_proxy(
    f"""
db.autocommit = True; cursor = db.cursor()
def wait(name):
    while not os.path.exists(name): time.sleep(0.05)
def count(): cursor.execute("SELECT count(*) FROM orders"); return cursor.fetchone()[0]
cursor.execute("INSERT INTO plans VALUES (0)")
if {not CONTROL}: cursor.execute("BEGIN")
print("ready"); wait("ordered")
if {CONTROL}: cursor.execute("BEGIN")
print("saw", count()); wait("go")
try: cursor.execute("INSERT INTO plans VALUES (1)"); cursor.execute("COMMIT"); print("committed")
except psycopg2.Error as error:
    if db.closed: print("the connection ended")
    else: cursor.execute("ROLLBACK"); print("error", error.pgcode, "and then saw", count())
"""
)
standby = TMP + "/standby"
sh(
    PG_BIN + "/pg_basebackup",
    "-c",
    "fast",
    "-R",
    "-D",
    standby,
    "-d",
    f"postgresql://admin@{PG}/postgres",
)
sh("chown", "-R", "65534:65534", standby)
sql("INSERT INTO orders VALUES (17)")
put("ordered")
reach("job", "saw 1")
pg_ctl("stop", "-m", "immediate")
known_pg.PG_DATA = standby
pg_ctl("start", "-l", "log", "-o", f"-p 5499 -k {standby} -h 127.0.0.1")
pg_ctl("promote")
need(sql("SELECT count(*) FROM orders") == "0", "the standby has the order")
put("go")
output = ended("job")
verdict(
    output == "saw 1 | the connection ended",
    "the database lost an order that the session had read: " + output,
)
