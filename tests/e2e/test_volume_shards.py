"""A server depends only on the replicas of its volume's shard."""

import itertools
import re
import shutil

import pytest
from conftest import eventually
from payments import open_accounts, paying


def log_of(site, part):
    return (site.dir / part / "log").read_text()


@pytest.mark.pinned
def test_payments_are_made_once_through_a_crash_of_everything(empty_site):
    site = empty_site.up(nodes=4)

    with paying(site, 300):
        site.kill()
        site.up()


@pytest.mark.pinned
def test_a_server_starts_though_a_shard_of_processes_has_no_quorum(empty_site):
    site = open_accounts(empty_site.up(nodes=8))
    listing = site.json("shard", "list", "--all")
    # The ledger is on the third machine, and so is the home of its shard.
    [own] = [set(shard["members"]) for shard in listing["shards"]
             if shard["kind"] == "volumes" and shard["members"][0] == "node-2"]
    dark = next(pair for shard in listing["shards"]
                for pair in itertools.combinations(shard["members"], 2) if not set(pair) <= own)
    site.kill()

    for name in site.parts():
        if name not in dark:
            site.run("up", "--only", name, "--no-wait")

    eventually(lambda: site.parts()["ledger-0"]["state"] == "running", "the ledger")
    site.run("ledger", "transfer", "customer", "carrier", 5)
    assert site.json("status")["shards"]["owned"] < 64


@pytest.mark.pinned
def test_a_copy_that_lacks_a_transfer_is_refused_until_it_is_rebound(empty_site):
    site = open_accounts(empty_site.up(nodes=4))
    folder, copy, original = site.dir / "ledger-0", site.work / "copy", site.work / "original"
    site.run("down", "--only", "ledger-0")
    shutil.copytree(folder, copy)
    site.up()
    site.run("ledger", "transfer", "customer", "carrier", 100)
    site.kill()
    folder.rename(original)
    copy.rename(folder)

    site.refusal("up")

    assert "another incarnation 2 has served" in log_of(site, "ledger-0")
    site.run("server", "rebind", "ledger-0")
    site.up()
    assert site.run("ledger", "balance", "carrier").stdout.split()[0] == "0"

    site.run("down", "--only", "ledger-0")
    shutil.rmtree(folder)
    original.rename(folder)
    site.refusal("up")
    assert "is bound to volume" in log_of(site, "ledger-0")


def test_a_server_finds_its_shard_though_site_toml_has_the_wrong_count(lone):
    open_accounts(lone).run("down", "--only", "ledger-0")
    file = lone.dir / "site.toml"
    file.write_text(file.read_text().replace("shards = 8", "shards = 800"))

    with lone.start("serve", "ledger", "--name", "ledger-0") as server:
        try:
            assert any("registered" in line for line in server.stderr)
        finally:
            server.kill()


@pytest.mark.pinned
def test_a_rebind_draws_a_volume_whose_shard_is_at_home_on_its_machine(site):
    shards = [one for one in site.json("shard", "list", "--all")["shards"]
              if one["kind"] == "volumes"]
    home = site.parts()["ledger-0"]["machine"].replace("machine", "node")
    site.run("down", "--only", "ledger-0", "--only", "names-0", "--only", "names-1",
             "--only", "names-2")

    for _ in range(6):
        volume = re.search(r"volume (\w+)", site.run("server", "rebind", "ledger-0").stdout)[1]
        number = int.from_bytes(bytes.fromhex(volume)[8:], "little")
        assert shards[number % len(shards)]["members"][0] == home
