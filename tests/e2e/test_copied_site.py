"""A copy of a running site has its addresses and its key, and must leave it alone."""

import shutil
import subprocess

import pytest
from conftest import eventually
from etcd_members import await_one_cluster, place_members


@pytest.fixture
def copy(lone):
    lone.run("ledger", "open", "firm", 100)
    lone.run("ledger", "open", "carrier")
    lone.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    lone.run("down")
    subprocess.run(["cp", "-a", lone.dir, lone.work / "copy"], check=True)
    lone.run("up")
    yield lone.work / "copy"
    lone.run("down", "--dir", lone.work / "copy", check=False)


@pytest.mark.parametrize("left_out", [[], ["node-0", "names-0"]], ids=["whole", "servers"])
def test_no_part_of_a_copy_starts_beside_the_original(lone, copy, left_out):
    for name in left_out:
        shutil.rmtree(copy / name)
    logs = {log: log.read_bytes() for log in copy.glob("*/log")}

    for command in (["up"], ["up", "--only", "ledger-0"], ["serve", "ledger"]):
        assert "copy of a running site" in lone.refusal(*command, "--dir", copy)

    assert logs == {log: log.read_bytes() for log in copy.glob("*/log")}


def test_a_command_for_a_copy_leaves_the_original_alone(lone, copy):
    for command in (["rm", "--purge", "job"], ["ledger", "transfer", "firm", "carrier", 5],
                    ["resume", "job"], ["status"]):
        assert "copy of a running site" in lone.refusal(*command, "--dir", copy)

    assert lone.run("journal", "job", "notes").stdout == "kept\n"
    assert lone.run("ledger", "balance", "carrier").stdout == "0\n"


def test_another_machine_starts_from_its_own_site_file_on_the_same_host(empty_site):
    site, second = empty_site, empty_site.work / "second"
    site.run("up", "--nodes", 2, "--only", "names-0")
    site.run("up", "--machine", "machine-0", "--no-wait")
    eventually((site.dir / "node-0/part.json").exists)
    second.mkdir()
    subprocess.run(["cp", "-a", site.dir / "site.toml", site.dir / "key", second], check=True)
    try:
        site.run("up", "--dir", second, "--only", "node-1", "--no-wait")
        eventually((second / "node-1/part.json").exists)
    finally:
        site.run("down", "--dir", second, "--only", "node-1")


def test_a_copy_with_other_ports_stays_out_of_the_originals_etcd(site, make_site):
    eventually(lambda: len(list(site.dir.glob("etcd-*/data/member/wal"))) == 3)
    site.run("down")
    copy = make_site()
    copy.run("up", "--nodes", 4, "--only", "names-0")
    copy.run("down")
    subprocess.run(["cp", "-a", site.dir / "etcd-0", site.dir / "key", copy.dir], check=True)
    site.run("up")
    eventually(lambda: site.run("status", check=False).returncode == 0)

    assert "is a copy" in copy.refusal("etcd", "--name", "etcd-0")


def await_a_write_to_etcd(site):
    eventually(lambda: site.run("node", "retire", "node-0", "--undo", check=False).returncode == 0)


@pytest.fixture
def stopped(site):
    """Its members of etcd have their data."""
    eventually(lambda: len(list(site.dir.glob("etcd-*/data/member/wal"))) == 3)
    site.run("down")
    return site


def test_a_copy_with_other_ports_founds_an_etcd_of_its_own(stopped, make_site):
    copy = make_site()
    # The original's ports must not pass for free.
    stopped.run("up", "--only", "node-*")
    copy.run("up", "--nodes", 4, "--only", "names-0")
    copy.run("down")
    stopped.run("down")
    subprocess.run(["cp", "-a", *stopped.dir.glob("etcd-*"), stopped.dir / "key", copy.dir],
                   check=True)
    (copy.dir / "etcd-0/address").unlink()  # As release 0.1.0 left it.

    copy.run("up", "--only", "etcd-*")

    eventually(lambda: len(list(copy.dir.glob("etcd-*/data.old"))) == 3)
    copy.run("up")
    await_a_write_to_etcd(copy)


def test_a_copy_that_keeps_one_members_address_leaves_the_originals_cluster(empty_site):
    copy = empty_site.up(nodes=5, racks=4, storage=0, queue=0, ledger=0)
    await_one_cluster(copy)
    copy.run("down")
    place_members(copy, [0, 3, 4])

    for member in ("etcd-0", "etcd-1"):
        copy.run("up", "--only", member)
        eventually((copy.dir / member / "data.old").exists)
        copy.run("down")


def test_etcd_keeps_its_data_when_a_host_is_spelled_otherwise(stopped):
    file = stopped.dir / "site.toml"
    file.write_text(file.read_text().replace("127.0.0.1", "localhost"))

    stopped.run("up")

    await_a_write_to_etcd(stopped)
    assert not list(stopped.dir.glob("etcd-*/data.old"))

    stopped.kill("etcd-2")
    shutil.rmtree(stopped.dir / "etcd-2")
    stopped.run("up")
    eventually((stopped.dir / "etcd-2/data/member/wal").exists, "the emptied member to join")


def test_the_site_file_and_key_alone_still_reach_the_site(lone):
    remote = lone.work / "remote"
    remote.mkdir()
    subprocess.run(["cp", "-a", lone.dir / "site.toml", lone.dir / "key", remote], check=True)
    lone.run("run", "--dir", remote, "--", "true")
