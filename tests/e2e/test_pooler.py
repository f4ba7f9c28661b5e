"""Ledgers that reach PostgreSQL through PgBouncer, which another application uses too."""

import os
import subprocess
from urllib.parse import urlsplit

import pytest
from conftest import PATIENCE_S, eventually

LEFT_BEHIND = """
    SELECT name FROM pg_settings WHERE source = 'session' AND name <> 'application_name'
    UNION ALL SELECT name FROM pg_prepared_statements"""


def psql(url, statement):
    return subprocess.run(["psql", url, "-XAtc", statement], capture_output=True, text=True,
                          timeout=PATIENCE_S)


@pytest.fixture
def make_pooler(postgres, host_folder):
    """Gives a URL. The pool has `size` sessions, and hands them out in turn."""
    started = []

    def make(mode, size):
        behind = urlsplit(postgres.url)
        host_folder.chmod(0o777)
        (host_folder / "users").write_text(f'"{behind.username}" "{postgres.password}"\n')
        (host_folder / "pool.ini").write_text(f"""
[databases]
books = host={behind.hostname} port={behind.port} dbname={behind.path[1:]}
[pgbouncer]
unix_socket_dir = {host_folder}
listen_port = 1
auth_type = scram-sha-256
auth_file = {host_folder / "users"}
pool_mode = {mode}
default_pool_size = {size}
server_round_robin = 1
""")
        user = ["--user=nobody"] if os.geteuid() == 0 else []
        started.append(subprocess.Popen(["/usr/sbin/pgbouncer", *user, host_folder / "pool.ini"]))
        url = f"postgresql://{behind.username}:{postgres.password}@/books?host={host_folder}&port=1"
        eventually(lambda: psql(url, "SELECT").returncode == 0, "the pooler")
        return url

    yield make
    for pooler in started:
        pooler.kill()
        pooler.wait()


@pytest.mark.parametrize("mode, size", [("transaction", 1), ("transaction", 3), ("session", 8)])
def test_ledgers_pay_through_a_pooler_and_leave_nothing_in_its_sessions(empty_site, make_pooler,
                                                                        mode, size):
    url = make_pooler(mode, size)
    site = empty_site.up(ledger=2, postgres=url)
    ledgers = ["--server=ledger-0", "--server=ledger-1"]
    for ledger in ledgers:
        site.run("ledger", "open", "a", 100, ledger)
        site.run("ledger", "open", "b", ledger)

    for _ in range(2):
        for ledger in 3 * ledgers:
            site.run("ledger", "transfer", "a", "b", 1, ledger)
        site.kill()
        site.up()

    for schema in ("ledger_0", "ledger_1"):
        assert psql(url, f"SELECT count(*) FROM {schema}.entries").stdout == "6\n"
    for _ in range(size):
        left = psql(url, LEFT_BEHIND)
        assert (left.returncode, left.stdout) == (0, "")


def test_another_clients_temporary_table_does_not_take_the_ledgers_rows(empty_site, make_pooler):
    url = make_pooler("transaction", 1)
    site = empty_site.up(postgres=url)
    site.run("ledger", "open", "a", 100)
    site.run("ledger", "open", "b")
    left = psql(url, "CREATE TEMP TABLE entries (LIKE ledger_0.entries INCLUDING ALL)")
    assert left.returncode == 0

    site.run("ledger", "transfer", "a", "b", 1)

    assert psql(url, "SELECT count(*) FROM ledger_0.entries").stdout == "1\n"


def test_a_start_ends_only_the_pooled_transaction_that_is_stuck_on_its_fence(
        empty_site, make_pooler, postgres):
    url = make_pooler("transaction", 4)
    site = empty_site.up(postgres=url)
    site.kill("ledger-0")

    def begin(statement):
        client = subprocess.Popen(["psql", url + "&application_name=perdure%20ledger-0", "-XAtq"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert client.stdin and client.stdout
        print(f"BEGIN; {statement}; SELECT 'begun';", file=client.stdin, flush=True)
        assert client.stdout.readline() == "begun\n"
        return client

    with (begin("CREATE TABLE other ()") as other,
          begin("UPDATE ledger_0.kit_owner SET commits = commits") as stuck):
        eventually(lambda: postgres.sql("SELECT count(*) FROM pg_stat_activity WHERE xact_start < "
                                        "now() - interval '5 s'") == ["2"], "both to be old")
        site.up()
        assert other.communicate("COMMIT; SELECT count(*) FROM other;")[0] == "0\n"
        assert stuck.communicate("SELECT 'alive';")[0] == ""
