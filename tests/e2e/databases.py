"""Private PostgreSQL and Redis servers, and the fixtures that start them."""

import shutil
import subprocess

import pytest
from conftest import BUILD, PATIENCE_S

SPARE_MACHINE = """
[[machine]]
name = "spare"
rack = "rack-1"
host = "127.0.0.1"
port = 1
dir = "spare"
parts = []
"""


class Database:
    def __init__(self, kind, folder):
        self.kind = kind
        self.folder = folder
        self.data = folder / "data"

    def order(self, command, *options):
        subprocess.run([BUILD / "bin/perdure-lab-database", command, self.folder, "127.0.0.1",
                        *options], check=True, timeout=PATIENCE_S)

    def start(self, *options):
        self.order(self.kind, *options)
        return self

    @property
    def url(self):
        return (self.folder / "url").read_text().strip()

    @property
    def address(self):
        return self.url.split("@")[1].split("/")[0]

    @property
    def password(self):
        return (self.folder / "password").read_text().strip()

    def sql(self, statement):
        return subprocess.run(["psql", self.url, "-XAtF", " ", "-c", statement], check=True,
                              capture_output=True, text=True).stdout.splitlines()


@pytest.fixture
def make_database(tmp_path):
    made = []

    def make(kind):
        made.append(Database(kind, tmp_path / f"{kind}-{len(made)}"))
        return made[-1]

    yield make
    for database in made:
        database.order("stop")
        shutil.rmtree(database.folder, ignore_errors=True)


@pytest.fixture
def postgres(make_database):
    return make_database("postgres").start()


@pytest.fixture
def redis(make_database):
    return make_database("redis").start()


def copy(source, target):
    subprocess.run(["cp", "--archive", source, target], check=True)


def admit_by(database, method, *options):
    database.order("stop")
    (database.data / "pg_hba.conf").write_text(f"local all all trust\nhost all all all {method}\n")
    return database.start(*options)
