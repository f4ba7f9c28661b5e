"""`server rebind` and `server retire` wait for the site, and report only what has happened."""

import contextlib
import os
import shutil
import signal

import pytest
from conftest import PATIENCE_S, eventually
from site_state import assert_waits

SPARE_MACHINE = """
[[machine]]
name = "spare"
rack = "spare"
host = "127.0.0.1"
port = 1
dir = "spare"
parts = ["ledger-0"]
"""


@contextlib.contextmanager
def frozen(site, kind):
    pids = [part["pid"] for name, part in site.parts().items() if name.startswith(kind)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_a_rebind_from_another_folder_does_not_displace_a_running_server(lone):
    lone.run("ledger", "open", "firm", 100)
    moved = lone.dir / "moved.toml"
    text = (lone.dir / "site.toml").read_text()
    moved.write_text(text.replace(', "ledger-0"', "") + SPARE_MACHINE)

    assert "ledger-0 is running at" in lone.refusal("server", "rebind", "ledger-0", "--site", moved)
    assert lone.run("ledger", "balance", "firm").stdout == "100\n"

    lone.run("down", "--only", "ledger-0")
    eventually(lambda: lone.run("server", "rebind", "ledger-0", "--site", moved,
                                check=False).returncode == 0)


def test_a_retirement_is_not_reported_while_the_server_can_still_pay(lone):
    with frozen(lone, "names"):
        retire = lone.start("server", "retire", "ledger-0", "--yes")
        assert_waits(retire, 3)

    with retire:
        assert "is retired" in retire.communicate(timeout=PATIENCE_S)[0]
    assert "retired" in lone.refusal("ledger", "open", "firm", 100)


@pytest.mark.parametrize("command", ["rebind", "retire"])
def test_nothing_is_changed_or_reported_until_the_nodes_can_be_fenced(lone, command):
    lone.run("down", "--only", "ledger-0")
    binding = lone.dir / "control/bindings/ledger-0.item"
    before = binding.read_bytes()

    with frozen(lone, "node"):
        change = lone.start("server", command, "ledger-0", "--yes")
        assert_waits(change, 2)
        assert binding.read_bytes() == before

    with change:
        assert change.wait(PATIENCE_S) == 0


def test_a_repeated_retirement_fences_what_the_first_only_saved(lone):
    lone.run("down")
    tables = [lone.dir / "names-0/cache", lone.dir / "control/bindings/ledger-0.item"]
    saved = {table: table.read_bytes() for table in tables}
    lone.run("server", "retire", "ledger-0", "--yes")
    lone.run("up", "--only", "node-0", "--only", "names-0")

    lone.run("server", "retire", "ledger-0", "--yes")

    lone.kill()
    for table, content in saved.items():
        table.write_bytes(content)
    assert "has been retired, or replaced by a rebind" in lone.refusal("up")


def test_a_server_that_was_retired_in_a_stopped_site_is_not_admitted_by_a_saved_table(lone):
    lone.run("down")
    lone.run("server", "retire", "ledger-0", "--yes")
    (lone.dir / "control/bindings/ledger-0.item").write_text("unreadable")

    lone.run("up", "--no-wait")

    eventually(lambda: "ledger-0 waits" in (log := (lone.dir / "names-0/log").read_text())
               and "ledger-0.item" in log)


def test_a_site_that_is_switched_off_can_rebind_and_retire(lone):
    lone.run("down")

    lone.run("server", "rebind", "queue-0")
    lone.run("server", "retire", "ledger-0", "--yes")

    lone.run("up", "--except", "ledger-0")
    assert "has been retired" in lone.refusal("up")


def test_a_rebind_waits_for_an_etcd_that_is_still_starting(site):
    eventually(lambda: len(list(site.dir.glob("etcd-*/data/member/wal"))) == 3)
    site.run("down", *(f"--only={name}" for name in ("etcd-0", "etcd-1", "etcd-2", "queue-0")))

    with site.start("server", "rebind", "queue-0") as rebind:
        assert_waits(rebind, 1)
        site.run("up", "--except", "queue-0")
        assert "is now bound" in rebind.communicate(timeout=PATIENCE_S)[0]


def test_an_only_node_is_refused_as_an_old_copy_until_the_loss_is_accepted(lone):
    def write(text):
        lone.run("run", "--name", "job", "--replace", "--mount", "/m=storage-0", "--",
                 "sh", "-c", f"echo {text} > /m/result")

    node, backup = lone.dir / "node-0", lone.work / "backup"
    (lone.dir / "storage-0/files").chmod(0o777)
    lone.run("down")
    shutil.copytree(node, backup)
    for _ in range(2):
        lone.run("up")
        write("lost")
        lone.run("down")
    shutil.rmtree(node)
    backup.rename(node)

    assert "old copy: it has seen 1 of the node's 3 starts" in lone.refusal("up")

    lone.run("down")
    lone.run("server", "rebind", "storage-0")
    (lone.dir / "control/node-0/starts-3").unlink()
    lone.run("up")
    write("restored")
    assert lone.run("storage", "cat", "result").stdout == "restored\n"


def test_an_only_node_that_is_empty_waits_for_its_disk_or_an_accepted_loss(lone):
    def start_empty():
        lone.run("up", "--no-wait")
        eventually(lambda: "are lost" in lone.run("shard", "accept-loss", check=False).stdout)
        assert lone.json("status")["shards"]["owned"] == 0

    node, disk = lone.dir / "node-0", lone.work / "disk"
    lone.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    lone.run("down")
    node.rename(disk)
    for _ in range(2):
        start_empty()
        lone.run("down")
    shutil.rmtree(node)
    disk.rename(node)
    lone.run("up")
    assert lone.run("journal", "job", "notes").stdout == "kept\n"

    lone.run("down")
    shutil.rmtree(node)
    start_empty()
    lone.run("shard", "accept-loss", "--yes")
    lone.run("down")
    lone.run("up")
    assert lone.json("ps")["processes"] == []


def test_an_only_node_is_refused_with_another_sites_folder(lone, make_site):
    other = make_site()
    for _ in range(2):
        other.up(nodes=1).run("down")
    lone.run("down")
    node, disk = lone.dir / "node-0", lone.work / "disk"
    node.rename(disk)
    shutil.copytree(other.dir / "node-0", node)

    assert "another site's" in lone.refusal("up")

    lone.run("down")
    shutil.rmtree(node)
    disk.rename(node)
    lone.run("up")


def test_an_old_copy_is_refused_though_it_is_unpacked_over_a_folder_that_has_started(lone):
    node, backup = lone.dir / "node-0", lone.work / "backup"
    lone.run("down")
    shutil.copytree(node, backup)
    lone.run("up")
    lone.run("down")
    shutil.rmtree(node)
    lone.run("up", "--no-wait", "--only", "node-0")
    eventually((node / "store").exists)
    lone.run("down")

    shutil.copytree(backup, node, dirs_exist_ok=True)

    assert "old copy: it has seen 1 of the node's 2 starts" in lone.refusal("up")
