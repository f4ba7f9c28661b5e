"""known_case.py, with a PostgreSQL of the case's own. The role `books` has no administrative
rights."""
import atexit
import glob
import os
import subprocess
from collections.abc import Callable
from known_case import (
    logs,
    write,
    until,
    read,
    crash,
    SITE,
    need,
    CONTROL,
    MOUNT,
    NOBODY,
    ONLY_LEDGER,
    TMP,
    attempt,
    ended,
    kill,
    mount,
    new_disk,
    open_accounts,
    perdure,
    put,
    python,
    reach,
    said,
    sh,
    start,
    unmount,
    use,
    verdict,
)

PG_BIN, PG_DATA, PG = (
    sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1],
    TMP + "/pg",
    "127.0.0.1:5499",
)


def start_postgres():
    os.mkdir(PG_DATA)
    os.chown(PG_DATA, 65534, 65534)
    for words in ["initdb", "-o", "-N -A trust -U admin -E UTF8 --no-locale"], [
        "start",
        "-l",
        "log",
        "-o",
        f"-p 5499 -k {PG_DATA} -h 127.0.0.1",
    ]:
        pg_ctl(*words)
    sql(
        "CREATE ROLE books LOGIN",
        "CREATE DATABASE books OWNER books",
        user="admin",
        database="postgres",
    )


def pg_ctl(*words):
    subprocess.run(
        [PG_BIN + "/pg_ctl", "-D", PG_DATA, *words],
        check=True,
        cwd=PG_DATA,
        stdout=subprocess.DEVNULL,
        **NOBODY,
    )


def sql(*statements, user="books", database="books"):
    command = [
        PG_BIN + "/psql",
        "-qAtX",
        "-v",
        "ON_ERROR_STOP=1",
        f"postgresql://{user}@{PG}/{database}",
    ]
    return sh(*command, *[word for one in statements for word in ("-c", one)])


def through_proxy(source):
    perdure("up", "--proxy", f"postgresql://{PG}", timeout=120)
    head = (
        "import psycopg2\ndb ="
        " psycopg2.connect('postgresql://books@127.0.0.1:5432/books?sslmode=disable')\n"
    )
    start("job", python(head + source), "--connect", "5432=proxy-0", *MOUNT)
    reach("job")


def psql_through_proxy(statement: str) -> str:
    return str(
        said(
            attempt(
                "run",
                "--connect",
                "5432=proxy-0",
                "--",
                PG_BIN + "/psql",
                "-XAtc",
                statement,
                "postgresql://books@127.0.0.1/books",
            )
        )
    )


def across_a_proxys_crash(
    before: str, meanwhile: Callable[[], object], after: str, polls: bool = True
) -> str:
    """The rows or the error that a session gets for its second statement. In between, it polls a
    mount or else waits for a signal, and prints nothing."""
    through_proxy(
        f"""
import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
cursor = db.cursor()
if not {polls}:
    print("ready", flush=True)
cursor.execute({before!r})
if {polls}:
    print("ready", flush=True)
else:
    cursor.execute("SET application_name = holder")
while {polls} and not os.path.exists("go"):
    time.sleep(0.05)
if not {polls}:
    signal.sigwait([signal.SIGUSR1])
try:
    cursor.execute({after!r})
    print(cursor.fetchall())
except psycopg2.Error as error:
    print(error.pgcode, error)
"""
    )
    holders = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'holder'"
    need(polls or until(lambda: sql(holders) == "1"), "the first statement never ended")
    kill("proxy-0")
    meanwhile()
    perdure("up")
    if polls:
        put("go")
    else:
        perdure("kill", "--signal", "USR1", "job")
    return str(ended("job"))


atexit.register(
    lambda: os.path.exists(PG_DATA + "/postmaster.pid") and pg_ctl("stop", "-m", "immediate")
)
