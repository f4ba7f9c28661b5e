"""How the stored sites reach their PostgreSQL and Redis servers."""

import re

from conftest import Site
from databases import Database

ADD_CLERK = "CREATE ROLE clerk SUPERUSER LOGIN PASSWORD 'stored'"


def write_urls(site: Site, postgres: Database, redis: Database) -> None:
    for name, url in [("postgres", postgres.url), ("redis", redis.url),
                      ("proxy", re.sub("//.*@", "//", postgres.url))]:
        (site.work / name).touch(0o600)
        (site.work / name).write_text(url)
