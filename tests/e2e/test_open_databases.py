"""A program needs a server's grant to reach a database that asks that server for no password."""

import os
import tempfile
from urllib.parse import urlsplit

import pytest
from conftest import eventually
from databases import admit_by
from health import problems

CONNECT = """
import errno, socket, sys
for host in sys.argv[2:]:
    with socket.socket() as client:
        print(errno.errorcode.get(client.connect_ex((host, int(sys.argv[1]))), "connected"))
"""


def connect(site, database, *options, hosts=("127.0.0.1",)):
    return site.run("run", *options, "--", "/usr/bin/python3", "-c", CONNECT,
                    urlsplit(database.url).port, *hosts).stdout.split()


def test_a_trusting_postgres_needs_the_ledgers_grant(empty_site, postgres):
    site = empty_site.up(nodes=1, postgres=admit_by(postgres, "trust").url)

    assert connect(site, postgres, hosts=("127.0.0.1", "0.0.0.0")) == ["EACCES"] * 2
    assert connect(site, postgres, "--grant", "queue-0") == ["EACCES"]
    assert connect(site, postgres, "--grant", "ledger-*") == ["connected"]
    assert "run with --grant ledger-0" in site.run("events").stdout
    assert {("database-open", "ledger-0"), ("database-unchecked", "ledger-0")} <= problems(site)

    site.run("down")
    site.run("up", "--except", "ledger-0")
    assert connect(site, postgres) == ["EACCES"]

    volume = bytes.fromhex(site.run("server", "rebind", "ledger-0").stdout.split("volume ")[1][:32])
    eventually(lambda: volume in (site.dir / "node-0/names").read_bytes())
    assert connect(site, postgres) == ["EACCES"]


@pytest.mark.parametrize("method, result", [("trust", "EACCES"), ("scram-sha-256", "connected")])
def test_a_ledger_on_a_socket_tries_loopback(empty_site, postgres, monkeypatch, method, result):
    monkeypatch.setenv("PGPASSWORD", postgres.password)
    with tempfile.TemporaryDirectory(dir="/tmp") as sockets:  # A socket's path must be short.
        os.chmod(sockets, 0o777)
        port = urlsplit(admit_by(postgres, method, "-k", sockets).url).port
        site = empty_site.up(
            nodes=1, postgres=f"postgresql://perdure@/postgres?host={sockets}&port={port}")

        assert connect(site, postgres) == [result]
        # The trial has not shown the real password.
        log = (postgres.folder / "log").read_text()
        assert ("password authentication failed" in log) == (method != "trust")


def test_a_redis_with_no_password_needs_the_queue_servers_grant(empty_site, redis):
    redis.order("stop")
    (redis.folder / "password").write_text('""')
    site = empty_site.up(nodes=1, redis=f"redis://{redis.start().address}")

    assert connect(site, redis) == ["EACCES"]
    assert connect(site, redis, "--grant", "queue-0") == ["connected"]


def test_databases_that_ask_for_a_password_stay_in_reach(empty_site, postgres, redis):
    site = empty_site.up(nodes=1, postgres=postgres.url, redis=redis.url)

    assert connect(site, postgres) == connect(site, redis) == ["connected"]
    assert "database-open" not in dict(problems(site))
