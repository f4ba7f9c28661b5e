"""A ledger in PostgreSQL and queues in Redis, while those and their servers fail."""

import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import PERDURE, eventually
from databases import SPARE_MACHINE, copy
from payments import PAYER, open_accounts

PAYERS = 4
PAYMENTS = 600
WAITING_COMMITS = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def start_payers(site):
    open_accounts(site)
    site.run("run", "--detach", "--name", "pay", "--count", PAYERS, "--grant", "ledger-0",
             "--", PAYER, PAYMENTS)
    site.wait_for_lines("pay-0", 20)


def assert_all_paid_once(site, database):
    for name in (f"pay-{index}" for index in range(PAYERS)):
        site.run("wait", name)
        paid = database.sql("SELECT memo::int, cents FROM ledger_0.entries "
                            f"WHERE process_name = '{name}' ORDER BY id")
        assert [int(line.split()[0]) for line in paid] == list(range(PAYMENTS))
        assert site.run("logs", name).stdout.splitlines() == paid
    assert (database.sql("SELECT sum(cents) FROM ledger_0.entries")
            == database.sql("SELECT balance FROM ledger_0.accounts WHERE name = 'carrier'"))


@pytest.mark.parametrize("kind, server", [("postgres", "ledger-0"), ("redis", "queue-0")])
def test_status_tells_of_an_idle_servers_dead_database(empty_site, make_database, kind, server):
    database = make_database(kind).start()
    site = empty_site.up(nodes=1, **{kind: database.url})
    database.order("kill")

    eventually(lambda: f"{server}: it waits for its database" in site.run("status").stdout)


def test_each_transfer_happens_once_while_postgres_is_killed_and_moves(empty_site, postgres):
    site = empty_site.up(postgres=postgres.url)
    pid = site.parts()["ledger-0"]["pid"]
    start_payers(site)

    for turn in range(1, 4):
        old_url = postgres.url
        postgres.order("kill")
        postgres.start()
        file = site.dir / "site.toml"
        file.write_text(file.read_text().replace(old_url, postgres.url))
        site.wait_for_lines("pay-0", turn * 100)

    assert_all_paid_once(site, postgres)
    assert site.parts()["ledger-0"]["pid"] == pid
    assert not (site.dir / "ledger-0/server.db").exists()


@pytest.mark.parametrize("standby_lags", [False, True], ids=["in-step", "lagging"])
def test_a_failover_to_a_synchronous_standby_loses_and_repeats_nothing(empty_site, postgres,
                                                                       make_database, standby_lags):
    standby = make_database("postgres")
    postgres.order("stop")
    copy(postgres.folder, standby.folder)
    (standby.data / "standby.signal").touch()
    postgres.start("-c", "synchronous_standby_names=*")
    standby.start("-c", f"primary_conninfo={postgres.url}")
    eventually(lambda: postgres.sql("SELECT sync_state FROM pg_stat_replication") == ["sync"])
    urls = empty_site.work / "urls"

    def list_both():
        urls.write_text(postgres.url.replace("@", f"@{standby.address},"))

    list_both()
    site = empty_site.up(postgres=f"file:{urls}")
    start_payers(site)

    if standby_lags:
        # The primary dies with a commit that is on its own disk, and on no other.
        standby.order("kill")
        site.run("run", "--detach", "--name", "late", "--grant", "ledger-0", "--", PAYER, 1)
        eventually(lambda: postgres.sql(WAITING_COMMITS) != ["0"])
    postgres.order("kill")
    standby.start()
    list_both()
    standby.sql("SELECT pg_promote()")

    if standby_lags:
        site.run("wait", "late")
    assert_all_paid_once(site, standby)
    entries = standby.sql("SELECT count(*) FROM ledger_0.entries")
    assert entries == [str(PAYERS * PAYMENTS + standby_lags)]


@pytest.mark.parametrize("machine", ["machine-0", "spare"])
def test_a_second_server_fences_the_first_and_hides_its_password(empty_site, postgres, machine):
    site = empty_site.up(postgres=postgres.url)
    first = site.parts()["ledger-0"]
    file = site.dir / "site.toml"
    file.write_text(file.read_text() + SPARE_MACHINE)
    start_payers(site)

    with site.start("serve", "ledger", "--postgres", postgres.url, "--machine", machine) as second:
        try:
            eventually(lambda: not Path(f"/proc/{first['pid']}/exe").exists(), "the first to end")
            assert_all_paid_once(site, postgres)
            seen = [Path(f"/proc/{second.pid}/cmdline").read_text(),
                    site.run("status", "--json").stdout, (site.dir / "ledger-0/log").read_text()]
        finally:
            second.terminate()
        seen += second.communicate()

    assert second.returncode == 0
    assert "taken over" in seen[2]
    assert not [text for text in seen if postgres.password in text]
    assert file.stat().st_mode & 0o077 == 0


def test_an_idle_server_says_that_it_was_fenced(empty_site, redis):
    site = empty_site.up(redis=redis.url)
    log = site.dir / "queue-0/log"

    with site.start("serve", "queue", "--redis", redis.url) as second:
        try:
            eventually(lambda: "perdure:" in log.read_text(), "the first to end")
        finally:
            second.terminate()

    assert "another server has taken over" in log.read_text()


def test_a_server_waits_for_redis_and_stops_at_an_old_backup(empty_site, redis, tmp_path):
    site = empty_site.up(redis=f"file:{redis.folder}/url")
    site.run("queue", "enqueue", "jobs", "one")
    site.run("down")
    redis.order("kill")
    copy(redis.data, tmp_path / "backup")
    site.run("up", "--no-wait")
    log = site.dir / "queue-0/log"
    eventually(lambda: "wait for its database" in log.read_text())
    redis.start()
    site.run("up")
    site.run("queue", "enqueue", "jobs", "two")

    site.run("down")
    redis.order("kill")
    shutil.rmtree(redis.data)
    copy(tmp_path / "backup", redis.data)
    redis.start()

    assert "perdure server rebind queue-0" in site.refusal("up")
    site.run("server", "rebind", "queue-0")
    site.run("up")
    assert site.run("queue", "length", "jobs").stdout.split()[0] == "1"


def test_a_refusal_ends_a_new_server_and_is_waited_out_by_one_that_has_served(empty_site, postgres):
    def set_password(password):
        url.write_text(f"\ufeff{postgres.url.replace(postgres.password, password)}\r\n")

    url = empty_site.work / "url"
    set_password("wrong")
    assert "authentication failed" in empty_site.refusal("up", "--postgres", f"file:{url}")
    set_password(postgres.password)
    site = open_accounts(empty_site.up())

    # The error's code is that of a data folder which has turned read-only.
    postgres.sql("CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS "
                 "'BEGIN RAISE insufficient_privilege; END';"
                 "CREATE TRIGGER refuse BEFORE INSERT ON ledger_0.entries "
                 "EXECUTE FUNCTION refuse()")
    site.run("run", "--detach", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 1)
    log = site.dir / "ledger-0/log"
    eventually(lambda: "its database: PostgreSQL: insufficient_privilege" in log.read_text())
    postgres.sql("DROP FUNCTION refuse CASCADE")

    site.run("wait", "pay")
    assert postgres.sql("SELECT count(*) FROM ledger_0.entries") == ["1"]


def test_a_server_in_a_database_need_not_be_in_the_site_file(empty_site, redis):
    site = empty_site.up(queue=0)

    for count in ("1", "2"):
        with site.start("serve", "queue", "--redis", redis.url) as server:
            try:
                assert any("registered" in line for line in server.stderr)
                sent = site.run("queue", "enqueue", "jobs", "x", "--server", "queue-0")
            finally:
                server.kill()
        assert sent.stdout.strip() == count
        site.run("server", "rebind", "queue-0", "--redis", redis.url)


def test_a_database_that_may_lose_writes_is_refused_at_the_start(empty_site, make_database):
    redis = make_database("redis").start("--appendfsync", "everysec")

    assert "set appendfsync always" in empty_site.refusal("up", "--redis", redis.url)


def test_the_command_loads_libpq_only_for_a_ledger_in_postgres():
    assert "libpq" not in subprocess.check_output(["ldd", PERDURE], text=True)
