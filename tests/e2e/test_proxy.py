"""Unchanged PostgreSQL clients behind a proxy. tests/databases tries each fault at each step."""

import contextlib
import os
import pwd
import signal
import subprocess
import tempfile

import pytest
from conftest import PATIENCE_S, eventually, kill_and_wait
from databases import admit_by
from proxies import Proxied


def test_an_open_transaction_outlives_the_program_the_proxy_postgres_and_the_site(
        empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres)
    postgres.sql("CREATE TABLE legs (n int, tenant text)")
    proxied.start("""
cursor.execute("SET app.tenant = 'north'")
cursor.execute("PREPARE add AS INSERT INTO legs VALUES ($1, current_setting('app.tenant'))")
for n in range(5):
    cursor.execute("EXECUTE add(%s)", [n])
    pause()
    connection.commit()
""")

    def restart_postgres():
        postgres.order("kill")
        postgres.start()
        proxied.follow()

    def rebind():
        site.kill("proxy-0")
        site.run("server", "rebind", "proxy-0", "--yes")

    faults = [lambda: kill_and_wait([site.wait_for_state("client", "running")["pid"]]),
              lambda: site.kill("proxy-0"), restart_postgres, site.kill, rebind]
    for count, fault in enumerate(faults, 1):
        site.wait_for_lines("client", count)
        fault()
        site.up().run("kill", "--signal", "USR1", "client")
    proxied.finish()
    assert postgres.sql("SELECT * FROM legs ORDER BY n") == [f"{n} north" for n in range(5)]
    eventually(lambda: not postgres.sql("TABLE perdure_perdure.commits"), "its record to go")


def test_a_drain_keeps_the_backend_so_even_a_sequences_value_stands(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=4, pinned=True)
    proxied.start("""
cursor.execute("CREATE TABLE legs (n serial); INSERT INTO legs DEFAULT VALUES RETURNING n, now()")
pause()
connection.commit()
""")
    site.wait_for_lines("client", 1)
    node = site.wait_for_state("client", "running")["node"]
    site.run("drain", node)
    assert site.wait_for_state("client", "running")["node"] != node
    site.run("kill", "--signal", "USR1", "client")
    proxied.finish()
    assert postgres.sql("TABLE legs") == ["1"]


def test_the_proxy_of_a_new_site_ends_its_old_backend(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres)
    proxied.start("""
cursor.execute("SET client_connection_check_interval = 0")
cursor.execute("SELECT pg_sleep(1000)")
""")
    sleepers = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    eventually(lambda: postgres.sql(sleepers), "the first run")
    first = postgres.sql(sleepers)
    site.kill("proxy-0")
    site.up()
    eventually(lambda: postgres.sql(sleepers) not in ([], first), "the second run")
    assert first[0] not in postgres.sql(sleepers)


def test_large_values_a_cancel_and_a_kill_that_frees_the_locks(empty_site, make_database):  # noqa
    database = make_database("postgres")
    # At this address it speaks TLS.
    subprocess.run([empty_site.command[0].with_name("perdure-lab-database"), "postgres",
                    database.folder, "127.0.0.2"], check=True, timeout=PATIENCE_S)
    site, proxied = empty_site, Proxied(empty_site, database)
    proxied.start("""
import threading
value = os.urandom(2 << 20).hex()
cursor.execute("SELECT %s, ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()", [value])
assert cursor.fetchall() == [(value, True)]
threading.Thread(target=lambda: (pause(), connection.cancel())).start()
try:
    cursor.execute("SELECT pg_sleep(1000)")
except psycopg2.errors.QueryCanceled:
    connection.rollback()
cursor.execute("SELECT pg_sleep(2000)")
""")
    sleepers = "SELECT query FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    eventually(lambda: database.sql(sleepers) == ["SELECT pg_sleep(1000)"], "the first sleep")
    site.run("kill", "--signal", "USR1", "client")
    eventually(lambda: database.sql(sleepers) == ["SELECT pg_sleep(2000)"], "the second sleep")
    site.run("kill", "client")
    eventually(lambda: not database.sql(sleepers), "its backend to stop")


@contextlib.contextmanager
def legs_locked(database):
    database.sql("CREATE TABLE legs (n int)")
    with subprocess.Popen(["psql", "-X", database.url], stdin=subprocess.PIPE, text=True) as rival:
        print("BEGIN; LOCK legs;", file=rival.stdin, flush=True)
        await_lock_on_legs(database, "granted")
        yield


def await_lock_on_legs(database, condition):
    query = f"SELECT 1 FROM pg_locks WHERE relation = 'legs'::regclass AND {condition}"
    eventually(lambda: database.sql(query), "a lock on the table")


def test_a_request_left_at_a_close_finishes_however_long_it_waits(empty_site, postgres):
    proxied = Proxied(empty_site, postgres, nodes=1)
    with legs_locked(postgres):
        proxied.start(r"""
query = b"INSERT INTO legs VALUES (1)\0"
os.write(connection.fileno(), b"Q" + (len(query) + 4).to_bytes(4) + query)
connection.close()
""")
        await_lock_on_legs(postgres, "waitstart < now() - interval '12 s'")
    proxied.finish()
    assert postgres.sql("TABLE legs") == ["1"]


def test_a_paused_holder_keeps_its_file_lock_and_commits_under_it(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1, storage=1)
    mount = ["--mount", "/data=storage-0"]
    proxied.options += mount
    assert "--lock-term" in site.refusal("run", *proxied.options, "--lock-term", 5, "--", "true")
    with legs_locked(postgres):
        proxied.start("""
import fcntl
fcntl.flock(os.open("/data/lock", os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
connection.autocommit = True
cursor.execute("INSERT INTO legs VALUES (1)")
""")
        await_lock_on_legs(postgres, "NOT granted")
        site.run("pause", "client")
    assert not is_lock_free(site)
    site.run("resume", "--detach", "client")

    proxied.finish()
    assert postgres.sql("TABLE legs") == ["1"]


def is_lock_free(site):
    return site.run("run", "--mount", "/data=storage-0", "--", "sh", "-c",
                    "flock -n /data/lock echo free || true").stdout == "free\n"


@pytest.mark.parametrize("victim", ["child", "all"])
def test_a_killed_holders_file_lock_waits_for_its_commit(empty_site, postgres, victim):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1, storage=1)
    proxied.options += ["--mount", "/data=storage-0"]
    postgres.sql("""
        CREATE TABLE loads (n int);
        CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN LOCK legs; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON loads INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION late()""")
    with legs_locked(postgres):
        proxied.start("""
import subprocess, time
child = subprocess.Popen(["flock", "-F", "/data/lock", "psql", "-Xc",
                          "INSERT INTO loads VALUES (1)", os.environ["URL"]])
pause()
child.kill()
child.wait()
pause()
""")
        await_lock_on_legs(postgres, "NOT granted")
        if victim == "child":
            site.run("kill", "--signal", "USR1", "client")
            site.wait_for_lines("client", 2)
            assert not is_lock_free(site)
        else:
            site.run("pause", "client")
            site.run("kill", "client")
            eventually(lambda: is_lock_free(site), "the lock to go")
            assert not postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted")
    eventually(lambda: is_lock_free(site), "the lock to go")
    assert postgres.sql("TABLE loads") == (["1"] if victim == "child" else [])


LEAVES_A_REQUEST = r"""
import fcntl, socket
link = None
def connect():
    global link
    link = psycopg2.connect(os.environ["URL"])
def send(**bodies):
    os.write(link.fileno(), b"".join(
        kind.encode() + (len(body) + 4).to_bytes(4) + body for kind, body in bodies.items()))
def insert(): send(Q=b"INSERT INTO legs VALUES (1)\0")
def insert_and_then_sync():
    send(P=b"\0INSERT INTO legs VALUES (1)" + bytes(3), B=bytes(8), E=bytes(5), H=b"")
    send(S=b"")
def leave_a_request(ask=insert):
    global lock
    link or connect()
    lock = os.open("/data/lock", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    ask()
    pause()
"""


@pytest.mark.parametrize("ending", [
    "leave_a_request(); link.close(); print(flush=True); os.close(lock); pause()",
    "leave_a_request(); link.close(); print(flush=True); fcntl.flock(lock, fcntl.LOCK_UN); pause()",
    "leave_a_request(); print(flush=True); os._exit(0)",
    "leave_a_request(); socket.fromfd(link.fileno(), 2, 1).shutdown(socket.SHUT_RDWR); "
    "print(flush=True); os.close(lock); pause()",
    "leave_a_request(); os.fork() or (os.close(lock), os.read(os.pipe()[0], 1)); "
    "os.close(link.fileno()); print(flush=True); fcntl.flock(lock, fcntl.LOCK_UN); pause()",
], ids=["close", "unlock", "exit", "shutdown", "shared"])
def test_a_file_lock_waits_for_a_slow_request_that_was_left_under_it(empty_site, postgres, ending):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1, storage=1)
    proxied.options += ["--mount", "/data=storage-0"]
    with legs_locked(postgres):
        proxied.start(LEAVES_A_REQUEST + ending)
        await_lock_on_legs(postgres, "NOT granted")
        site.run("kill", "--signal", "USR1", "client")
        site.wait_for_lines("client", 2)
        assert not is_lock_free(site)
    eventually(lambda: is_lock_free(site), "the lock to go")
    assert postgres.sql("TABLE legs") == ["1"]


@pytest.mark.parametrize("start", [
    "child = os.fork() or leave_a_request()",
    "child = os.fork() or leave_a_request(insert_and_then_sync)",
    "connect(); child = os.fork() or leave_a_request()",
], ids=["query", "lone_sync", "inherited"])
def test_a_request_that_a_killed_child_left_under_a_file_lock_never_commits(
        empty_site, postgres, start):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1, storage=1)
    proxied.options += ["--mount", "/data=storage-0"]
    with legs_locked(postgres):
        proxied.start(LEAVES_A_REQUEST + start + """
pause()
os.kill(child, signal.SIGKILL)
os.wait()
fcntl.flock(os.open("/data/lock", os.O_WRONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
pause()
""")
        await_lock_on_legs(postgres, "NOT granted")
        site.run("kill", "--signal", "USR1", "client")
        site.wait_for_lines("client", 3)
    postgres.sql("BEGIN; LOCK legs; COMMIT")
    assert postgres.sql("TABLE legs") == []


def test_a_session_that_is_closed_after_a_crash_leaves_no_password(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1, storage=1)
    proxied.options += ["--mount", "/data=storage-0"]
    proxied.start("""
import fcntl
fcntl.flock(os.open("/data/lock", os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
cursor.execute("CREATE TABLE legs (n int)")
connection.commit()
pause()
os.close(connection.fileno())
pause()
""")
    site.wait_for_lines("client", 1)
    [file] = site.dir.glob("proxy-0/committers/*")
    site.kill("proxy-0")

    site.up().run("kill", "--signal", "USR1", "client")

    eventually(lambda: not file.exists(), "the file to go")


@pytest.mark.parametrize("way_out", ["postgres returns", "operator gives up"])
def test_a_restarted_proxy_keeps_a_killed_committers_lock_until_it_has_asked_postgres(
        empty_site, postgres, way_out):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1, storage=1)
    proxied.options += ["--mount", "/data=storage-0"]
    folder = site.dir / "proxy-0"
    proxied.start("""
import fcntl
cursor.execute("CREATE TABLE legs (n int)")
connection.commit()
pause()
fcntl.flock(os.open("/data/lock", os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
cursor.execute("INSERT INTO legs VALUES (1)")
connection.commit()
pause()
""")
    site.wait_for_lines("client", 1)
    assert not list(folder.glob("committers/*"))
    site.run("kill", "--signal", "USR1", "client")
    site.wait_for_lines("client", 2)
    [file] = folder.glob("committers/*")
    assert file.stat().st_mode & 0o077 == 0
    site.run("pause", "client")
    site.kill("proxy-0")
    postgres.order("kill")
    site.up()

    with site.start("kill", "client") as killer:
        eventually(lambda: file.name in (folder / "log").read_text(), "the proxy to say why")
        assert not is_lock_free(site)
        if way_out == "postgres returns":
            postgres.start()
            proxied.follow()
        else:
            file.unlink()
        killer.communicate()
    eventually(lambda: is_lock_free(site), "the lock to go")
    assert not file.exists()


@pytest.mark.parametrize("use, outcome", [
    ("pass", "committed"), ("other.execute('SELECT')", "40001"), ("os.write(1, b' ')", "40001"),
    ("os.write(2, b' ')", "40001"), ("os.write(journal, b' ')", "40001")])
def test_a_lock_is_not_taken_again_if_it_may_have_guarded_something_outside(
        empty_site, postgres, use, outcome):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1)
    postgres.sql("CREATE TABLE mutex AS SELECT 0 AS n")
    proxied.start(f"""
other = psycopg2.connect(os.environ["URL"]).cursor()
journal = os.open("/perdure/journal/notes", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for _ in range(100):
    os.write(1, b" ")
cursor.execute("UPDATE mutex SET n = 0")
{use}
cursor.execute("SET application_name = holder")
signal.sigwait([signal.SIGUSR1])
try:
    connection.commit()
    print("committed")
except psycopg2.Error as error:
    print(error.pgcode)
""")
    holder = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'holder'"
    eventually(lambda: postgres.sql(holder), "the lock")
    site.kill("proxy-0")
    site.up().run("kill", "--signal", "USR1", "client")

    assert proxied.finish().strip() == outcome


def test_a_frozen_node_times_no_transaction_out(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1)
    node = site.parts()["node-0"]["pid"]
    proxied.start("""
cursor.execute("SET LOCAL idle_in_transaction_session_timeout = '5s'; SET application_name = idler")
print("paused", flush=True)
while not signal.sigtimedwait([signal.SIGUSR1], 0.4):
    cursor.execute("SELECT")
connection.commit()
print("committed")""")
    site.wait_for_lines("client", 1)

    os.kill(node, signal.SIGSTOP)
    eventually(lambda: "idler" not in postgres.sql("SELECT application_name FROM pg_stat_activity"),
               "PostgreSQL's timeout")
    os.kill(node, signal.SIGCONT)
    site.run("kill", "--signal", "USR1", "client")

    assert proxied.finish() == "committed\n"


def psql_with_no_password(statement, role="perdure", options=()):
    return ["run", *options, "--connect", "5432=proxy-0", "--", "psql", "-XAtwc", statement,
            f"postgresql://{role}@localhost/postgres"]


def test_the_password_of_the_sites_own_service_is_not_lent(empty_site, postgres):
    services = empty_site.work / "services"
    services.write_text(f"[books]\npassword={postgres.password}\n")
    empty_site.env.update(PGSERVICEFILE=str(services), PGSERVICE="books")
    Proxied(empty_site, postgres, nodes=1)
    del empty_site.env["PGSERVICE"]

    assert "no password supplied" in empty_site.refusal(*psql_with_no_password("SELECT"))


def test_the_proxys_user_id_is_lent_only_to_the_role_of_its_url(empty_site, postgres):
    role = pwd.getpwuid(os.geteuid()).pw_name
    postgres.sql(f'CREATE ROLE "{role}" LOGIN')
    client = psql_with_no_password("SELECT 1", role)
    with tempfile.TemporaryDirectory(dir="/tmp") as sockets:  # A socket's path must be short.
        os.chmod(sockets, 0o777)
        port = admit_by(postgres, "reject", "-k", sockets).address.split(":")[1]
        url = empty_site.work / "url"
        url.write_text(f"postgresql://?host={sockets}&port={port}")
        site = empty_site.up(proxy=f"file:{url}", nodes=1, storage=0, queue=0, ledger=0)

        assert "a role that its URL names" in site.refusal(*client)
        url.write_text(url.read_text() + f"&user={role}")
        assert site.run(*client).stdout == "1\n"


def test_a_client_with_no_password_reads_a_ledger_only_by_a_grant_and_never_changes_it(
        empty_site, postgres):
    admit_by(postgres, "trust")
    site = empty_site.up(nodes=1, postgres=postgres.url, proxy=f"postgresql://{postgres.address}")
    site.run("ledger", "open", "carrier", 100)
    balance = "SELECT balance FROM ledger_0.accounts"

    def granted(statement):
        return psql_with_no_password(statement, options=["--grant", "ledger-0"])

    for grant in ([], ["--grant", "ledger-0:account=carrier"]):
        assert "--grant ledger-0" in site.refusal(*psql_with_no_password(balance, options=grant))
    for change in ("UPDATE ledger_0.accounts SET balance = 900", "DROP TABLE ledger_0.entries",
                   "DROP SCHEMA ledger_0 CASCADE", "ALTER FUNCTION ledger_0.kit_require STRICT"):
        assert "a server's tables" in site.refusal(*granted(change))
    site.run(*granted("CREATE TABLE own (); DROP TABLE own"))
    postgres.sql("CREATE ROLE clerk LOGIN")
    site.run(*psql_with_no_password("SELECT", "clerk"))
    read = site.run(*granted(balance))
    assert read.stdout == "100\n"


def test_a_superuser_with_no_password_needs_the_grant_of_a_ledger_in_another_database(
        empty_site, postgres):
    postgres.sql("CREATE DATABASE books")
    postgres.sql("CREATE ROLE clerk LOGIN")
    admit_by(postgres, "trust")
    site = empty_site.up(nodes=1, postgres=f"postgresql://perdure@{postgres.address}/books",
                         proxy=f"postgresql://{postgres.address}")

    assert "--grant ledger-0" in site.refusal(*psql_with_no_password("SELECT"))
    site.kill("ledger-0")
    assert "--grant ledger-0" in site.refusal(*psql_with_no_password("SELECT"))
    site.run(*psql_with_no_password("SELECT", options=["--grant", "ledger-0"]))
    site.run(*psql_with_no_password("SELECT", "clerk"))


def test_a_wrong_set_up_is_named(lone):
    assert "PORT=SERVER" in lone.refusal("run", "--connect", "70000=proxy-0", "--", "true")
    assert "proxy-0" in lone.refusal("run", "--connect", "5432=proxy-0", "--", "true")
    assert "ledger-0 is not a proxy" in lone.refusal("run", "--connect", "5432=ledger-0", "--",
                                                     "psql", "-h", "localhost")
    assert "takes no password" in lone.refusal("up", "--proxy", "postgresql://a:b@127.0.0.1:1")
    assert "[proxies]" in lone.refusal("up", "--proxy", "postgresql://127.0.0.1:1")
