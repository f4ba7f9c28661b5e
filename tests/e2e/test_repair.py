"""Nodes that are lost, added or retired, and a control plane that is down or has lost its data."""

import collections
import re
import shutil
import socket
import time

import pytest
from bank import PAYERS, assert_nothing_lost, expect_payments, start_bank
from conftest import PATIENCE_S, PROGRAMS, eventually
from site_files import wipe
from site_state import ETCD, NAMES, is_in_order, shards


@pytest.fixture
def bank(empty_site):
    return start_bank(empty_site, 4)


def replicas(site):
    return collections.Counter(node for shard in shards(site) for node in shard["members"])


def test_a_returned_node_gets_its_processes_back_and_nobody_sees_an_error(bank):
    homes = {name: one["node"] for name, one in bank.processes().items()}
    with bank.start("wait", "pay-0") as waiter:
        bank.kill(homes["pay-0"])
        eventually(lambda: "there is no spare rack" in bank.run("status").stdout)
        expect_payments(bank)

        bank.up()

        eventually(lambda: is_in_order(bank))
        assert_nothing_lost(bank)
        assert {name: one["node"] for name, one in bank.processes().items()} == homes
        assert waiter.poll() is None
        waiter.kill()


def test_a_lost_node_is_replaced_so_that_another_can_be_lost(empty_site):
    site = start_bank(empty_site, 5, racks=5)

    wipe(site, "node-4")
    eventually(lambda: replicas(site)["node-4"] == 0 and is_in_order(site, gone="node-4"))
    wipe(site, "node-3")

    assert_nothing_lost(site)


def test_a_shard_is_not_ok_until_its_former_member_is_back_or_out_of_the_site(empty_site):
    site = start_bank(empty_site, 5, racks=5)
    wipe(site, "node-4")
    eventually(lambda: replicas(site)["node-4"] == 0 and is_in_order(site, gone="node-4"))
    assert "former member not heard from: node-4; start it" in site.run("shard", "list").stdout

    smaller = site.dir / "smaller.toml"
    smaller.write_text(re.sub('"node-4",? ?', "", (site.dir / "site.toml").read_text()))
    assert "former member" not in site.run("shard", "list", "--site", smaller).stdout

    site.up()
    eventually(lambda: is_in_order(site))


def test_a_node_that_is_added_takes_replicas_and_another_can_retire(bank):
    assert "no spare rack" in bank.refusal("node", "retire", "node-3")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with (bank.dir / "site.toml").open("a") as described:
        described.write('[[machine]]\nname = "new"\nrack = "rack-3"\nhost = "127.0.0.1"\n'
                        f'port = {port}\nparts = ["node-4"]\n')
    assert "start that first" in bank.refusal("node", "retire", "node-3")
    bank.up()
    eventually(lambda: replicas(bank)["node-4"] > 0)

    bank.run("node", "retire", "node-3")

    assert replicas(bank)["node-3"] == 0
    wipe(bank, "node-3", "node-0")
    assert_nothing_lost(bank)


def test_retiring_never_breaks_a_quorum(empty_site):
    site = start_bank(empty_site, 3)
    assert "no node" in site.refusal("node", "retire", "node-9")
    site.kill("node-1")
    expect_payments(site)
    eventually(lambda: all(shard["owner"] for shard in shards(site)))

    assert "without a quorum" in site.refusal("node", "retire", "node-2", "--yes")

    site.run("node", "retire", "node-1", "--yes")
    assert set(replicas(site)) == {"node-0", "node-2"}
    site.up().run("node", "retire", "node-1", "--undo")
    eventually(lambda: is_in_order(site, members=3))
    assert_nothing_lost(site)


@pytest.mark.pinned
def test_shards_without_a_quorum_wait_until_their_loss_is_accepted(bank):
    assert "nothing is lost" in bank.refusal("shard", "accept-loss", "--yes")
    bank.run("down")
    for name in ("node-0", "node-1", "node-2"):
        shutil.rmtree(bank.dir / name)
    bank.run("up", "--no-wait")
    eventually(lambda: "\n8 have no quorum" in bank.run("status").stdout)
    eventually(lambda: "of the 2 other replicas needed" in bank.run("status").stdout)

    listed = bank.run("shard", "accept-loss", check=False)
    assert listed.returncode == 1 and "--yes" in listed.stderr
    # One of them is the volume shard.
    assert listed.stdout.count(", at entry") == 9
    assert not any(shard["owner"] for shard in shards(bank))
    bank.run("shard", "accept-loss", "--yes")

    eventually(lambda: is_in_order(bank))
    wipe(bank, "node-3")
    assert_nothing_lost(bank)


def test_calls_to_a_retired_server_end_and_its_handles_stay_stale(bank):
    bank.run("down", "--only", "ledger-0")
    bank.wait_for("pay-0", lambda one: (one["waiting_for"] or "").startswith("ledger-0"))
    assert "--yes" in bank.refusal("server", "retire", "ledger-0")
    assert "no server" in bank.refusal("server", "retire", "ledger-9", "--yes")

    bank.run("server", "retire", "ledger-0", "--yes")

    for name in PAYERS:
        assert bank.run("wait", name, check=False).returncode != 0
    assert "has been retired" in bank.refusal("up")
    bank.kill()
    bank.run("up", "--except", "ledger-0")
    late = bank.run("run", "--grant", "ledger-0", "--", PROGRAMS / "payer", 1, check=False)
    assert late.stdout == "cannot attach: Stale file handle\n"


@pytest.mark.parametrize("silenced", [ETCD, NAMES, ETCD + NAMES], ids=["etcd", "names", "both"])
def test_calls_and_failovers_carry_on_while_the_control_plane_is_down(bank, silenced):
    bank.kill(*silenced)
    expect_payments(bank)

    bank.kill(bank.processes()["pay-0"]["node"])

    assert_nothing_lost(bank)


def has_restored_all(site, _refusal):
    return any("are back in the control store" in (site.dir / name / "log").read_text()
               for name in NAMES)


def has_stored_the_bound_volume(site, refusal):
    """The impostor's own arrival may put its binding back, and no log tells of that."""
    volume = bytes.fromhex(refusal.split("is bound to volume ")[1][:32])
    return any(volume in file.read_bytes() for file in site.dir.glob("etcd-*/data/member/snap/db"))


def assert_control_store_is_rebuilt(site, impostor, is_rebuilt=has_restored_all):
    """`impostor` is a server whose folder is not the one that its name is bound to."""
    site.run("up", "--except", impostor)
    refusal = site.refusal("up")
    assert f"perdure server rebind {impostor}" in refusal
    eventually(lambda: is_in_order(site))
    expect_payments(site)

    # This needs the plan to be back in etcd.
    eventually(lambda: site.run("node", "retire", "node-0", "--undo", check=False).returncode == 0)
    eventually(lambda: is_rebuilt(site, refusal))
    wipe(site, *NAMES)
    assert f"perdure server rebind {impostor}" in site.refusal("up")
    assert_nothing_lost(site)


@pytest.mark.pinned
def test_a_wiped_etcd_is_rebuilt_and_nothing_starts_afresh(bank):
    bank.run("down")
    for name in (*ETCD, "names-0", "node-0", "queue-0"):
        shutil.rmtree(bank.dir / name)

    assert_control_store_is_rebuilt(bank, "queue-0")


@pytest.mark.pinned
def test_an_empty_folder_gets_no_name_when_etcd_and_every_names_cache_are_lost(bank):
    eventually(lambda: len(list(bank.dir.glob("node-*/names"))) == 4)
    bank.run("down")
    for name in (*ETCD, *NAMES, "node-0"):
        shutil.rmtree(bank.dir / name)
    (bank.dir / "ledger-0").rename(bank.work / "ledger-0")

    assert "perdure server rebind ledger-0" in bank.refusal("up")

    shutil.rmtree(bank.dir / "ledger-0")
    (bank.work / "ledger-0").rename(bank.dir / "ledger-0")
    assert_nothing_lost(bank.up())


def test_a_node_can_retire_straight_after_etcd_was_wiped(bank):
    wipe(bank, *ETCD, *(f"coordinator-{index}" for index in range(3)))
    bank.run("up", "--except", "coordinator-*")

    with bank.start("node", "retire", "node-3", "--yes") as retiring:
        time.sleep(2)  # So that it looks for the plan before there is one.
        bank.up()
        assert retiring.wait(PATIENCE_S) == 0, retiring.stderr.read()


@pytest.mark.pinned
def test_with_etcd_wiped_a_shard_that_lost_its_disks_is_not_created_again(bank):
    bank.run("down")
    for name in (*ETCD, "node-0", "node-1", "node-2"):
        shutil.rmtree(bank.dir / name)

    bank.run("up", "--no-wait", "--except", "node-3")
    eventually(lambda: any("node-3 has not" in log.read_text()
                           for log in bank.dir.glob("coordinator-*/log")))
    bank.run("up", "--no-wait")
    eventually(lambda: any("has lost the plan" in log.read_text()
                           for log in bank.dir.glob("coordinator-*/log")))

    assert not any(shard["owner"] for shard in shards(bank))
    bank.run("shard", "accept-loss", "--yes")
    assert_nothing_lost(bank)


@pytest.mark.pinned
def test_an_etcd_from_a_backup_undoes_no_rebind(bank):
    eventually(lambda: len(list(bank.dir.glob("etcd-*/data/member/wal"))) == 3)
    bank.run("down")
    for name in (*ETCD, "queue-0"):
        shutil.copytree(bank.dir / name, bank.work / name)
    bank.up().kill("queue-0")
    bank.run("server", "rebind", "queue-0")
    bank.up().run("down")

    for name in (*ETCD, "queue-0"):
        shutil.rmtree(bank.dir / name)
        (bank.work / name).rename(bank.dir / name)

    assert_control_store_is_rebuilt(bank, "queue-0", has_stored_the_bound_volume)
