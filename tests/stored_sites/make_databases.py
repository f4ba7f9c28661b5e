#!/usr/bin/python3
"""Stores a crashed site with the data of its PostgreSQL and Redis in databases/VERSION.tar.xz.

Its argument is the `perdure` of that release. tests/e2e/test_stored_databases.py opens it.
"""

import re
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from make import HERE, Site, anonymous
from databases import Database
from stored_databases import ADD_CLERK, write_urls

SET_UP = ["SET app.tenant = 'north'",
          "PREPARE add AS INSERT INTO legs VALUES ($1, current_setting('app.tenant'))"]
CLIENTS = {"paused": ["EXECUTE add(1)", "", "EXECUTE add(2)"],
           "running": ["EXECUTE add(3)", "BEGIN", "EXECUTE add(4)", "", "COMMIT"]}


def fill(site: Site, postgres: Database, redis: Database) -> None:
    subprocess.run(["cc", "-static", "-Os", "-s", "-o", site.work / "client",
                    HERE / "databases/client.c"], check=True)
    write_urls(site, postgres, redis)
    site.up(nodes=1, storage=0,
            **{name: f"file:{site.work / name}" for name in ("postgres", "redis", "proxy")})
    site.run("ledger", "open", "customer", 1000)
    site.run("ledger", "open", "carrier")
    site.run("ledger", "transfer", "customer", "carrier", 7)
    for job in ("first", "second"):
        site.run("queue", "enqueue", "jobs", job)
    postgres.sql(ADD_CLERK)
    postgres.sql("CREATE TABLE legs (n int, tenant text)")
    for name, queries in CLIENTS.items():
        site.run("run", "--detach", "--name", name, "--connect", "5432=proxy-0",
                 "--", "./client", "stored", *SET_UP, *queries)
        site.wait_for_lines(name, 1)
    site.run("pause", "paused")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as name:
        folder = Path(name)
        site = Site(folder)
        site.command = [Path(sys.argv[1]).resolve()]
        archive = HERE / f"databases/{site.run('--version').stdout.split()[1]}.tar.xz"
        postgres, redis = (Database(kind, folder / kind).start() for kind in ("postgres", "redis"))
        try:
            fill(site, postgres, redis)
            site.kill()
            subprocess.run(["pg_dump", "--file", folder / "dump", postgres.url], check=True)
        finally:
            site.kill()
            postgres.order("stop")
            redis.order("kill")
        file = site.dir / "site.toml"
        file.write_text(re.sub(f"file:{folder}", "file:..", file.read_text()))
        with tarfile.open(archive, "w:xz") as stored:
            for path in (site.dir, folder / "dump", redis.data / "appendonlydir"):
                stored.add(path, path.name, filter=anonymous)


if __name__ == "__main__":
    main()
