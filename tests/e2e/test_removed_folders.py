"""A part whose files are removed or replaced while it runs confirms nothing more, and ends."""

import os
import select
import shutil

import pytest
from conftest import PATIENCE_S, eventually, kill_and_wait

WRITES = {"ledger-0": ("ledger", "open", "late"), "queue-0": ("queue", "enqueue", "jobs", "late"),
          "storage-0": ("storage", "mkdir", "late")}


class Watched:
    """A running part, which `status` may soon be unable to name."""

    def __init__(self, pid):
        self.pid, self.process = pid, os.pidfd_open(pid)

    def has_ended(self, patience_s=0):
        return bool(select.select([self.process], [], [], patience_s)[0])


@pytest.fixture
def watch(lone):
    watched = []

    def add(name):
        watched.append(Watched(lone.parts()[name]["pid"]))
        return watched[-1]

    yield add
    kill_and_wait(part.pid for part in watched if not part.has_ended())
    for part in watched:
        os.close(part.process)


def remove(folder):
    aside = folder.rename(folder.with_name("aside"))

    # Until it notices, the part may make a file there.
    def is_gone():
        shutil.rmtree(aside, ignore_errors=True)
        return not aside.exists()
    eventually(is_gone, "the folder to go")


def replace_database(folder):
    """As rsync does, which leaves the lock file alone."""
    shutil.copy(folder / "server.db", folder / "draft")
    (folder / "draft").rename(folder / "server.db")


@pytest.mark.parametrize("harm", [remove, replace_database])
@pytest.mark.parametrize("name", WRITES)
def test_a_server_confirms_no_write_to_a_file_that_has_lost_its_name(lone, watch, name, harm):
    server = watch(name)
    harm(lone.dir / name)

    with lone.start(*WRITES[name]) as command:
        while command.poll() is None and not server.has_ended(0.02):
            pass
        command.kill()
    assert command.returncode != 0
    assert server.has_ended(PATIENCE_S)


@pytest.mark.parametrize("log", ["server.db-wal", "server.db-redo"])
def test_a_server_whose_log_is_removed_saves_what_it_held_and_ends(lone, watch, log):
    lone.run("ledger", "open", "early", 7)
    server = watch("ledger-0")
    (lone.dir / "ledger-0" / log).unlink()

    with lone.start("ledger", "open", "late", 8) as command:
        assert server.has_ended(PATIENCE_S)
        lone.run("up")
        assert command.wait(PATIENCE_S) == 0
    assert lone.run("ledger", "balance", "early").stdout.split()[-1] == "7"
    assert lone.run("ledger", "balance", "late").stdout.split()[-1] == "8"


@pytest.mark.parametrize("name", ["node-0", "names-0", "ledger-0"])
def test_an_idle_part_ends_once_its_folder_is_removed(lone, watch, name):
    part = watch(name)
    remove(lone.dir / name)
    assert part.has_ended(PATIENCE_S)
