"""A replicated server fails over with its shard. tests/hosting has most of the faults."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from conftest import eventually, kill_and_wait
from disks import small_disks
from payments import in_use, open_accounts
from site_state import SERVERS, are_copies_whole, serving


def start_site(site, nodes):
    site.run("up", "--nodes", nodes, "--racks", nodes, "--replicated")
    eventually(lambda: are_copies_whole(site))
    return open_accounts(site)


@pytest.fixture
def site(empty_site):
    return start_site(empty_site, 4)


def test_servers_outlive_a_silent_node_and_its_disk_without_etcd(site):
    site.kill("etcd-0", "etcd-1", "etcd-2")

    with in_use(site):
        ledger = serving(site)
        node = site.parts()[ledger["replicated"]["node"]]
        for part in (node, ledger):
            os.kill(part["pid"], signal.SIGSTOP)

    kill_and_wait([node["pid"], ledger["pid"]])
    shutil.rmtree(node["dir"])
    site.run("up", "--only", node["name"])
    eventually(lambda: are_copies_whole(site))


def test_a_server_that_dies_is_started_again_whatever_site_toml_now_says(site):
    file = site.dir / "site.toml"
    text = file.read_text()

    def registrations():
        return sum(log.read_text().count("ledger-0 is registered at")
                   for log in site.dir.glob("node-*/servers.log"))

    with in_use(site):
        ledger, before = serving(site), eventually(registrations)
        file.write_text("half an edit")
        try:
            eventually(lambda: all("keeping to the earlier" in log.read_text()
                                   for log in site.dir.glob("node-*/log")))
            kill_and_wait([ledger["pid"]])
            eventually(lambda: registrations() > before)
        finally:
            file.write_text(text)


def test_a_server_fails_over_after_a_rotation_of_the_key(site):
    with in_use(site):
        for step in ("add", "use", "retire"):
            site.run("key", step)
        site.kill(serving(site)["replicated"]["node"])


def test_a_retired_node_passes_on_its_servers_and_its_copies(empty_site):
    site = start_site(empty_site, 5)
    leaver = serving(site)["replicated"]["node"]

    with in_use(site):
        site.run("node", "retire", leaver)

    eventually(lambda: not any((site.dir / leaver / "copies").iterdir()))
    eventually(lambda: are_copies_whole(site))


def test_a_drain_counts_only_whole_copies(site):
    copies = site.dir / "node-3/copies"
    site.run("down", "--only", "node-3")
    shutil.rmtree(copies)
    copies.write_text("in the way")
    site.up()
    eventually(lambda: "waits for node-3 to have a whole copy" in site.run("shard", "list").stdout)

    assert "node-3 lacks a whole copy" in site.refusal("drain", "node-0", "--timeout", 1)

    copies.unlink()
    eventually(lambda: are_copies_whole(site))
    with in_use(site):
        site.run("drain", "node-0")
    assert all(serving(site, name)["replicated"]["node"] != "node-0" for name in SERVERS)


def test_a_copy_that_is_removed_under_its_node_is_made_again(site):
    ledger = serving(site)["replicated"]
    # The primary, and one standby.
    removed = sorted(ledger["copies"], key=lambda copy: copy["node"] != ledger["node"])[:2]

    with in_use(site):
        for number, copy in enumerate(removed):
            Path(copy["dir"]).rename(site.work / str(number))

    eventually(lambda: all(Path(copy["dir"], "server.db").exists() for copy in removed))
    eventually(lambda: are_copies_whole(site))


def test_a_volume_that_fills_the_nodes_disks_is_refused_more_and_can_be_freed(empty_site):
    with small_disks(empty_site, 4, replicated=True):
        site = open_accounts(empty_site)
        (site.work / "huge").write_bytes(b"x" * (128 << 20))

        assert "storage-0 is full" in site.refusal("storage", "put", "huge")

        assert site.json("storage", "ls")["entries"] == []
        eventually(lambda: site.run("storage", "mkdir", "room", check=False).returncode == 0)
        site.run("ledger", "transfer", "customer", "carrier", 5)
        eventually(lambda: are_copies_whole(site))
