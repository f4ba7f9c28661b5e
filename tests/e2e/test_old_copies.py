"""A server's data is swapped for a copy that lacks only its very last write."""

import contextlib
import shutil
import subprocess
import time

import pytest
from caller import Caller
from conftest import eventually
from databases import copy

LEASE_S = 0.25


class Books:
    """ledger-0's folder, a copy of it, and a name service that hears of nothing after the copy."""

    def __init__(self, site):
        self.site = site
        self.folder = site.dir / "ledger-0"
        self.copy, self.original = site.work / "copy", site.work / "original"
        site.run("ledger", "open", "customer", 100)
        site.run("ledger", "open", "carrier")
        site.run("down")
        shutil.copytree(self.folder, self.copy)
        self.caches = {cache: cache.read_bytes() for cache in site.dir.glob("names-*/cache")}
        site.run("up")

    def swap(self):
        """The site must be stopped. Nobody but its shard remembers anything later."""
        self.folder.rename(self.original)
        self.copy.rename(self.folder)
        for cache, content in self.caches.items():
            cache.write_bytes(content)

    def log(self):
        with contextlib.suppress(FileNotFoundError):
            return (self.folder / "log").read_text()
        return ""

    def assert_copy_is_refused_and_original_serves(self):
        eventually(lambda: "is an old copy" in self.log() or self.log().count("registered") > 1)
        assert "is an old copy" in self.log()
        eventually(lambda: not self.site.parts()["ledger-0"]["pid"], "the copy's end")
        shutil.rmtree(self.folder)
        self.original.rename(self.folder)
        self.site.run("up")
        assert self.site.run("ledger", "balance", "customer").stdout.split()[0] == "0"


def pay_from_a_process(site):
    with Caller(site, "payer", "--grant", "ledger-0") as payer:
        payer.must(payer.ask("attach", "ledger-0"), "transfer", 100, "customer", "carrier", "")


@pytest.mark.parametrize("nodes", [1, 4])
@pytest.mark.pinned
def test_a_copy_that_lacks_a_commands_transfer_is_refused(empty_site, nodes):
    site = empty_site.up(nodes=nodes)
    books = Books(site)
    site.run("ledger", "transfer", "customer", "carrier", 100)
    site.kill()
    books.swap()

    site.run("up", "--no-wait")

    books.assert_copy_is_refused_and_original_serves()


@pytest.mark.parametrize("stop", ["kill", "down"])
@pytest.mark.pinned
def test_a_copy_that_lacks_the_transfer_of_a_purged_payer_is_refused(site, stop):
    books = Books(site)
    pay_from_a_process(site)
    site.run("kill", "payer")
    site.run("rm", "--purge", "payer")
    # Each shard runs something else for long enough to trim the payer's records away.
    site.run("run", "--detach", "--name", "other", "--count", 32, "--", "sleep", 1.5)
    site.run("wait", "other-*")
    site.kill() if stop == "kill" else site.run("down")
    books.swap()

    site.run("up", "--no-wait")

    books.assert_copy_is_refused_and_original_serves()


@pytest.mark.pinned
def test_three_replicas_refuse_a_copy_and_with_fewer_a_server_waits_and_says_why(site):
    books = Books(site)
    pay_from_a_process(site)
    site.run("down")
    books.swap()

    with contextlib.ExitStack() as parts:
        def start(*words):
            part = parts.enter_context(site.start(*words, stderr=log, stdout=subprocess.DEVNULL))
            parts.callback(part.kill)

        log = parts.enter_context((books.folder / "log").open("a"))
        start("serve", "ledger", "--name", "ledger-0")
        for name in sorted(cache.parent.name for cache in books.caches):
            start("names", "--name", name)
        start("node", "--name", "node-3")
        eventually(lambda: "keeps the volume's position, and it has no owner" in books.log())
        start("node", "--name", "node-2")
        start("node", "--name", "node-1")
        eventually(lambda: "is an old copy" in books.log())


@pytest.mark.pinned
def test_with_two_of_its_four_nodes_down_a_whole_copy_waits_for_a_third(site):
    folder = site.dir / "ledger-0"

    def log():
        return (folder / "log").read_text()

    def await_admissions(count):
        eventually(lambda: log().count("registered") == count, f"admission {count}")

    def are_proven():
        shards = site.run("shard", "list", check=False).stdout.splitlines()[1:]
        return shards and all(line.endswith(" ok") for line in shards)

    await_admissions(1)
    eventually(are_proven, "every replica's proof")
    site.kill("node-0", "node-1", "ledger-0")
    shutil.copytree(folder.rename(site.work / "original"), folder)
    site.run("up", "--only", "ledger-0", "--no-wait")
    eventually(lambda: "it has no owner" in log().partition("registered")[2]
               or log().count("registered") > 1)
    assert log().count("registered") == 1

    site.run("up", "--only", "node-0", "--no-wait")
    await_admissions(2)


def test_a_command_changes_nothing_while_no_shard_could_record_it_and_says_why(lone):
    lone.run("ledger", "open", "customer", 100)
    lone.run("ledger", "open", "carrier")
    lone.kill("node-0")
    # The server's last lease must have run out.
    time.sleep(LEASE_S)

    assert "keeps the volume's position" in lone.refusal("ledger", "transfer", "customer",
                                                         "carrier", 100)
    assert lone.up().run("ledger", "balance", "customer").stdout.split()[0] == "100"


@pytest.mark.parametrize("kind, server, write", [
    ("postgres", "ledger-0", ("ledger", "open", "account")),
    ("redis", "queue-0", ("queue", "enqueue", "jobs", "job"))])
def test_a_database_that_lacks_the_last_write_is_refused(empty_site, make_database,
                                                         kind, server, write):
    database = make_database(kind).start()
    site = empty_site.up(nodes=1, **{kind: f"file:{database.folder}/url"})
    site.run("down")
    database.order("kill")
    copy(database.data, site.work / "backup")
    cache = site.dir / "names-0/cache"
    remembered = cache.read_bytes()
    database.start()
    site.run("up")
    site.run(*write)
    site.kill()
    database.order("kill")
    shutil.rmtree(database.data)
    copy(site.work / "backup", database.data)
    database.start()
    cache.write_bytes(remembered)

    assert f"{server} is an old copy" in site.refusal("up")


@pytest.mark.pinned
def test_a_server_that_is_ahead_of_the_nodes_is_refused_until_it_is_rebound(site):
    site.run("ledger", "open", "customer", 100)
    site.run("ledger", "open", "carrier")
    site.run("down", "--except", "ledger-0")
    nodes = list(site.dir.glob("node-*"))
    for node in nodes:
        shutil.copytree(node / "store", site.work / node.name)
    site.run("up")
    site.run("ledger", "transfer", "customer", "carrier", 100)
    site.run("down")
    for node in nodes:
        shutil.rmtree(node / "store")
        (site.work / node.name).rename(node / "store")

    site.run("up", "--except", "ledger-0")
    for command in (["up"], ["up"], ["server", "replicate", "ledger-0"]):
        assert "is ahead of the nodes' logs" in site.refusal(*command)

    site.run("server", "rebind", "ledger-0")
    assert site.up().run("ledger", "balance", "carrier").stdout.split()[0] == "100"
