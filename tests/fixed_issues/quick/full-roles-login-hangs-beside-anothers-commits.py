#!/usr/bin/python3
"""Role `report` is at its own CONNECTION LIMIT. Another role commits once a second under a file
lock with a deferred trigger. Right: a further login of `report` is refused at once, as by
PostgreSQL. CONTROL=1 takes no file lock."""

from known_case import CONTROL, ended, python, start, verdict
from known_pg import sql, start_postgres, through_proxy

start_postgres()
sql("CREATE TABLE t (n int)",
    "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$",
    "CREATE CONSTRAINT TRIGGER x AFTER INSERT ON t DEFERRABLE INITIALLY DEFERRED"
    " FOR EACH ROW EXECUTE FUNCTION f()")
sql("CREATE ROLE report LOGIN CONNECTION LIMIT 1", user="admin")
through_proxy(f"""
import fcntl
lock = open("lock", "w")
if not {CONTROL}: fcntl.flock(lock, fcntl.LOCK_EX)
while True:
    db.cursor().execute("INSERT INTO t VALUES (1)")
    db.commit()
    print("ready")
    time.sleep(1)
""")

start("report", python("""
import psycopg2
url = "postgresql://report@127.0.0.1:5432/books?sslmode=disable"
first = psycopg2.connect(url)
began = time.time()
try:
    psycopg2.connect(url)
except psycopg2.Error as error:
    print(round(time.time() - began), "s:", error)
"""), "--connect", "5432=proxy-0")

text = ended("report", 120)
seconds = text.split()[0]
verdict(seconds.isdigit() and int(seconds) < 10, text)
