"""A ledger in PostgreSQL, a queue in Redis and proxied sessions, as an earlier release left them at
a crash. tests/stored_sites/make_databases.py says what is in them."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import ROOT, Site
from databases import Database
from stored_databases import ADD_CLERK, write_urls
from stored_sites import resumed

ARCHIVES = sorted((ROOT / "tests/stored_sites/databases").glob("*.tar.xz"))


@pytest.mark.parametrize("unpack", [Site], indirect=True)
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_all_three_carry_on(unpack: Callable[[Path], Site], archive: Path,
                            postgres: Database, redis: Database) -> None:
    site = unpack(archive)
    stored = site.dir.parent
    postgres.sql(ADD_CLERK)
    subprocess.run(["psql", "-Xqv", "ON_ERROR_STOP=1", "-f", stored / "dump", postgres.url],
                   check=True)
    redis.order("stop")
    for file in (stored / "appendonlydir").iterdir():
        shutil.copyfile(file, redis.data / "appendonlydir" / file.name)
    write_urls(site, postgres, redis.start())
    # From 0.3.1 a server records its folder, and so can tell that this one is a copy.
    if archive.name != "0.3.0.tar.xz":
        for server in ("ledger-0", "queue-0"):
            (site.dir / server / "not-a-copy").touch()
    site.run("up")

    site.run("ledger", "transfer", "customer", "carrier", 1)
    assert site.run("ledger", "balance", "carrier").stdout == "8\n"
    assert site.run("ledger", "entries").stdout.count("carrier") == 2
    site.run("queue", "enqueue", "jobs", "third")
    for job in ("first", "second", "third"):
        assert site.run("queue", "dequeue", "jobs").stdout.strip() == job

    site.run("resume", "--detach", "paused")
    for name in ("paused", "running"):
        resumed(site, name)
        site.run("kill", "--signal", "USR1", name)
        site.run("wait", name)
    assert postgres.sql("TABLE legs ORDER BY n") == [f"{n} north" for n in range(1, 5)]
