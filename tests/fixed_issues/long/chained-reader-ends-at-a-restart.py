#!/usr/bin/python3
"""A proxied session that only reads outlives a restart of PostgreSQL, if its role has a table of
commits and there is no synchronous standby. A reader ends each transaction with COMMIT AND CHAIN,
and PostgreSQL is restarted cleanly. Right: its next query works. The control sends COMMIT and then
BEGIN."""


from known_pg import CONTROL, ended, need, pg_ctl, put, sql, start_postgres, through_proxy, verdict

start_postgres()
sql("CREATE TABLE stops AS SELECT generate_series(1, 3) AS n")
through_proxy(
    f"""
db.autocommit = True; cursor = db.cursor(); cursor.execute("BEGIN")
def read():
    cursor.execute("SELECT count(*) FROM stops"); count, = cursor.fetchone()
    for statement in {["COMMIT", "BEGIN"] if CONTROL else ["COMMIT AND CHAIN"]}: cursor.execute(statement)
    return count
read(); read(); hold()
try: print(read())
except psycopg2.Error as error: print(error)
"""
)
need(sql("SELECT to_regclass('perdure_books.commits')"), "the role has no table of commits")
pg_ctl("restart", "-m", "fast", "-l", "log")
put("go")
answer = ended("job")
verdict(answer == "3", "after the restart the reader got: " + answer)
