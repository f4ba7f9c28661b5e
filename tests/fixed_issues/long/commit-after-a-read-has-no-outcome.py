#!/usr/bin/python3
"""PostgreSQL has a synchronous standby. A proxied session runs a SELECT, and then an INSERT.
PostgreSQL crashes while that commit waits for the standby, and restarts with it. Right: the client
learns that its INSERT has committed. The control leaves the SELECT out."""

import glob
import re
import subprocess

from known_pg import (
    CONTROL,
    NOBODY,
    PG,
    PG_BIN,
    SITE,
    TMP,
    ended,
    need,
    pg_ctl,
    put,
    read,
    sh,
    sql,
    start_postgres,
    through_proxy,
    until,
    verdict,
)

start_postgres()
sql("CREATE TABLE payments (invoice int)")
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


def standby_ctl(*words):
    subprocess.run(
        [
            PG_BIN + "/pg_ctl",
            "-D",
            standby,
            "-l",
            "log",
            "-o",
            f"-p 5498 -k {standby} -h 127.0.0.1",
            *words,
        ],
        check=True,
        cwd=standby,
        stdout=subprocess.DEVNULL,
        **NOBODY,
    )


standby_ctl("start")
sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()", user="admin")
need(
    until(lambda: sql("SELECT sync_state FROM pg_stat_replication", user="admin") == "sync"),
    "the standby is not synchronous",
)
through_proxy(
    f"""
db.autocommit = True; cursor = db.cursor()
cursor.execute("INSERT INTO payments VALUES (16)")
if {not CONTROL}: cursor.execute("SELECT count(*) FROM payments WHERE invoice = 17")
hold()
try: cursor.execute("INSERT INTO payments VALUES (17)"); print("committed")
except psycopg2.Error as error: print(str(error).splitlines()[0])
"""
)
standby_ctl("stop")  # This only holds the commit open for the crash.
put("go")
need(
    until(
        lambda: sql(
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'", user="admin"
        )
        == "1"
    ),
    "the commit never waited",
)
pg_ctl("restart", "-m", "immediate", "-l", "log")
standby_ctl("start")
output, rows = ended("job"), sql("SELECT count(*) FROM payments WHERE invoice = 17")
why = "".join(
    read(path)
    for path in glob.glob(SITE + "/**/proxy-0*.log", recursive=True)
    + glob.glob(SITE + "/proxy-0/*log")
)
print(*re.findall("a session of .*", why), sep="\n")
need(rows != "0", "the commit was not made")
verdict(
    rows == "1" and (output == "committed" or "has committed" in output),
    f"the table has {rows} such row, and the client was told: {output}",
)
