"""What a newer release has written is refused by name, and is left as it is.

The formats behind checksums have their refusals in the unit tests. docs/formats.md lists them all.
"""

import contextlib
import re
import sqlite3
import subprocess

import pytest
from conftest import ROOT, eventually
from payments import PAYER, assert_paid_once, open_accounts


def contents(folder):
    """All that is stored there, with each database as its rows."""
    found = {}
    for path in folder.rglob("*"):
        if path.name == "server.db":
            with contextlib.closing(sqlite3.connect(path)) as database:
                found[path] = list(database.iterdump())
        elif path.is_file() and not re.fullmatch(r"log|part\.json|server\.db-...", path.name):
            found[path] = path.read_bytes()
    return found


def used(site):
    open_accounts(site).run("run", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 5)
    site.run("down")
    return site


def assert_refused(site, part, words):
    before = contents(site.dir / part)
    refusal = site.refusal("up")
    assert part in refusal and words in refusal
    site.kill()
    assert contents(site.dir / part) == before


def test_no_kind_of_part_touches_a_newer_folder(site):
    """With four nodes, one that took its store for damaged would have it refilled."""
    used(site)
    log = next((site.dir / "node-1/store").glob("log-*"))
    ours = log.read_bytes()
    log.write_bytes(b"Nothing like a log of today" * 100)
    for part in ["node-1", "names-0", "etcd-0", "coordinator-0", "storage-0", "queue-0",
                 "ledger-0"]:
        assert (site.dir / part / "format-1").exists()
        (site.dir / part / "format-2").touch()
        before = contents(site.dir / part)
        words = "is in format 2, and this Perdure reads format 1; upgrade it"
        kind = part.split("-")[0]
        command = ["serve", kind] if kind in ("storage", "queue", "ledger") else [kind]
        assert words in site.refusal(*command, "--name", part)
        assert contents(site.dir / part) == before
    assert words in site.refusal("server", "rebind", "ledger-0", "--yes")
    assert words in site.refusal("up")
    site.kill()

    log.write_bytes(ours)
    for mark in site.dir.glob("*/format-2"):
        mark.unlink()
    site.run("up")
    assert_paid_once(site, "pay", 5)


@pytest.mark.parametrize("name", ["blobs-2.index", "blobs-2.data"])
def test_newer_blobs_are_refused(lone, name):
    (used(lone).dir / "node-0/store" / name).write_bytes(b"new")
    assert_refused(lone, "node-0", f"{name} is of another format")


def test_newer_tables_of_each_owner_are_refused(lone):
    used(lone)

    def shift(server, owner, step):
        with contextlib.closing(sqlite3.connect(lone.dir / server / "server.db")) as database:
            with database:
                assert database.execute("UPDATE versions SET version = version + ? WHERE owner = ?",
                                        (step, owner)).rowcount == 1
            database.execute("VACUUM")  # It drops the pages' checksums, which are stale now.

    for server in ("storage-0", "queue-0", "ledger-0"):
        for owner, in lone.query(server, "SELECT owner FROM versions"):
            shift(server, owner, 1)
            assert_refused(lone, server, f"holds {owner} data in format")
            shift(server, owner, -1)
    lone.run("up")
    assert_paid_once(lone, "pay", 5)


def test_a_newer_database_is_refused_and_its_server_not_fenced(empty_site, postgres, redis):
    site = open_accounts(empty_site.up(postgres=postgres.url, redis=redis.url))

    def ask_redis(*words):
        return subprocess.run(["redis-cli", "-h", "127.0.0.1", "-p", redis.address.split(":")[1],
                               "-a", redis.password, *words],
                              check=True, capture_output=True).stdout

    def shift(owner, step):
        postgres.sql(f"UPDATE ledger_0.versions SET version = version + {step} "
                     f"WHERE owner = '{owner or 'ledger'}'")
        ask_redis("HINCRBY", "perdure:{queue-0}:versions", owner or "queue", str(step))

    def owners():
        return (postgres.sql("SELECT epoch, holder FROM ledger_0.kit_owner"),
                ask_redis("HVALS", "perdure:{queue-0}:kit").split()[:2])

    before = owners()
    assert all(before)
    for owner in ("kit", None):
        shift(owner, 1)
        for kind, option, database in [("ledger", "--postgres", postgres),
                                       ("queue", "--redis", redis)]:
            refusal = site.refusal("serve", kind, "--name", f"{kind}-0", option, database.url)
            newer = {"kit": 2, "ledger": 5, "queue": 8}[owner or kind]
            assert f"format {newer} of the {owner or kind} data" in refusal
        assert owners() == before
        shift(owner, -1)
    site.run("ledger", "transfer", "customer", "carrier", 1)
    site.run("queue", "enqueue", "jobs", "still served")


@pytest.mark.parametrize("item, part, outer, inner", [
    ("shards", "coordinator-0", "shards.item is in format 9",
     "the plan of the shards is in format 9"),
    ("bindings/ledger-0", "names-0", "ledger-0.item is in format 9",
     "bindings/ledger-0 in the control store is in format 9")])
def test_newer_items_of_the_control_store_are_named_and_kept(lone, item, part, outer, inner):
    """An item starts with its version, in field 1, and so does the value in its field 3."""
    file = used(lone).dir / "control" / f"{item}.item"
    ours = file.read_bytes()
    for place, words in [(1, outer), (ours.index(b"\x08", 5) + 1, inner)]:
        newer = ours[:place] + b"\x09" + ours[place + 1:]
        file.write_bytes(newer)
        # No restart waits for the control store.
        lone.run("up")
        eventually(lambda: words in (lone.dir / part / "log").read_text(), words)
        assert_paid_once(lone, "pay", 5)
        lone.run("down")
        assert file.read_bytes() == newer


@pytest.mark.parametrize("name, newer, words", [
    ("key", lambda text: "version 2\n" + text, "is in format 2, and this Perdure reads format 1"),
    ("site.toml", lambda text: text.replace("version = 1", "novelty = true\nversion = 2"),
     "site.toml:{line}: this Perdure reads version 1, not 2")])
def test_a_newer_key_or_site_file_is_refused(lone, name, newer, words):
    file = used(lone).dir / name
    ours = file.read_text()
    file.write_text(newer(ours))
    line = newer(ours).split("version")[0].count("\n") + 1
    for command in (["up"], ["ps"], ["key", "add"]):
        assert words.format(line=line) in lone.refusal(*command)
    assert file.read_text() == newer(ours)
    file.write_text("version 1\n" + ours if name == "key" else ours)
    lone.run("up")


def test_a_newer_event_is_not_shown_and_is_kept(lone):
    file = used(lone).dir / "node-0/events/processes"
    newer = re.sub("(?m)^1\t", "2\t", file.read_text())
    assert "\tpay\t" in newer
    file.write_text(newer)
    lone.run("up")
    lone.run("run", "--name", "later", "--", "true")
    eventually(lambda: "later" in file.read_text())
    assert "pay" not in lone.run("events").stdout and file.read_text().startswith(newer)


def test_the_page_of_formats_has_every_version_as_the_sources_do():
    page = (ROOT / "docs/formats.md").read_text()
    versions, services = set(), set()
    for source in (ROOT / "src").rglob("*"):
        if source.suffix not in (".cc", ".h"):
            continue
        code = re.sub("//.*", "", source.read_text())
        services.update(re.findall(r'"([a-z.]+/\d+)"', code))
        for name, value in re.findall(r"constexpr \S+ (\w*(?:version|format)) = (\d+);", code):
            # That one is libpq's word for how values are sent.
            if name != "binary_format":
                versions.add((value, str(source.relative_to(ROOT / "src")), name))
    assert set(re.findall(r"\| (\d+) \|[^|]*\| `(\S+)` `(\w+)` \|", page)) == versions
    assert set(re.findall(r"`([a-z.]+/\d+)`", page)) == services
