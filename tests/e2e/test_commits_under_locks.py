"""A proxied COMMIT under a file lock, whose deferred check waits for another's row."""

import contextlib
import subprocess

import pytest
from conftest import eventually
from proxies import Proxied

MOUNT = ["--mount", "/data=storage-0"]
# A rival waits for the lock for well over the 2 s that a killed process has to end in.
WAIT_S = 10
INVOICER = """
import fcntl
fcntl.flock(os.open("/data/lock", os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
cursor.execute("INSERT INTO invoices VALUES (1)")
try:
    connection.commit()
    print("committed")
except psycopg2.IntegrityError:
    cursor.execute("INSERT INTO invoices VALUES (NULL)")
    connection.commit()
    print("refused")
except psycopg2.OperationalError:
    print("reset")
"""
SCHEMAS = {
    "key": "CREATE TABLE invoices (id int REFERENCES customers INITIALLY DEFERRED)",
    # Its first insert is wrong unless that check is deferred too.
    "trigger": """
        CREATE TABLE invoices (id int);
        CREATE TABLE files (id int PRIMARY KEY);
        CREATE TABLE copies (id int REFERENCES customers INITIALLY DEFERRED,
                             file int REFERENCES files INITIALLY DEFERRED);
        CREATE FUNCTION duplicate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO copies VALUES (NEW.id, 7); INSERT INTO files VALUES (7); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON invoices INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION duplicate()"""}


@pytest.fixture(params=SCHEMAS)
def proxied(empty_site, postgres, request):
    postgres.sql("CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1); "
                 + SCHEMAS[request.param])
    return Proxied(empty_site, postgres, nodes=1, storage=1)


@contextlib.contextmanager
def waiting_commit(proxied: Proxied, statement: str = "SELECT FROM customers FOR UPDATE"):
    def await_backend(condition: str) -> None:
        query = f"SELECT 1 FROM pg_stat_activity WHERE {condition}"
        eventually(lambda: proxied.database.sql(query))

    with subprocess.Popen(["psql", "-X", proxied.database.url], stdin=subprocess.PIPE,
                          text=True) as clerk:
        print(f"BEGIN; {statement};", file=clerk.stdin, flush=True)
        await_backend("backend_xid IS NOT NULL AND state = 'idle in transaction'")
        proxied.options += MOUNT
        proxied.start(INVOICER)
        await_backend("wait_event_type = 'Lock'")
        yield
        print("COMMIT;", file=clerk.stdin, flush=True)


def invoices(proxied: Proxied) -> str:
    return proxied.database.sql("LOCK invoices; SELECT count(*) FROM invoices")[-1]


def stays_locked(proxied: Proxied) -> bool:
    rival = ["flock", "--timeout", WAIT_S, "--conflict-exit-code", 9, "/data/lock", "true"]
    return proxied.site.run("run", *MOUNT, "--", *rival, check=False).returncode == 9


def test_a_paused_holder_keeps_its_lock_for_it(proxied):
    with waiting_commit(proxied):
        proxied.site.run("pause", "client")
        assert stays_locked(proxied)
    proxied.site.run("resume", "--detach", "client")

    assert (proxied.finish(), invoices(proxied)) == ("committed\n", "1")


def test_so_does_a_holder_that_a_signal_has_ended(proxied):
    with waiting_commit(proxied):
        proxied.site.run("kill", "--signal", "TERM", "client")
        eventually(lambda: not proxied.site.json("inspect", "client").get("threads"))
        assert stays_locked(proxied)
    proxied.site.run("run", *MOUNT, "--", "flock", "/data/lock", "true")

    assert proxied.database.sql("SELECT count(*) FROM invoices")[-1] == "1"


def test_it_does_not_land_after_a_killed_holders_lock_has_gone(proxied):
    with waiting_commit(proxied):
        proxied.site.run("kill", "--signal", "KILL", "client")
        proxied.site.run("run", *MOUNT, "--", "flock", "/data/lock", "true")

    assert invoices(proxied) == "0"


@pytest.mark.parametrize("statement, outcome", [("SELECT FROM customers FOR UPDATE", "committed\n"),
                                                ("DELETE FROM customers", "refused\n")])
def test_with_no_fault_it_has_postgresqls_outcome(proxied, statement, outcome):
    with waiting_commit(proxied, statement):
        pass

    assert (proxied.finish(), invoices(proxied)) == (outcome, "1")
