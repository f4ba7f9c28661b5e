"""A site of six racks loses two at once."""

from bank import assert_nothing_lost, expect_payments, start_bank
from conftest import eventually


def all_shards(site):
    return site.json("shard", "list", "--all")["shards"]


def is_in_order(site):
    return all(shard["state"] == "ok" and len(shard["spares"]) == 2 for shard in all_shards(site))


def test_two_lost_racks_heal_unaided_but_after_a_restart_need_an_operators_word(empty_site):
    site = start_bank(empty_site, 6, racks=6)
    eventually(lambda: is_in_order(site))
    site.kill(*(name for name in site.parts() if name.startswith(("etcd", "coordinator"))))
    nodes = [f"node-{number}" for number in range(6)]
    home = site.processes()["pay-0"]["node"]
    lost = next(shard["members"] for shard in all_shards(site) if shard["owner"] == home)[:2]

    site.kill(*lost)
    eventually(lambda: all(shard["owner"] for shard in all_shards(site)))
    expect_payments(site)
    assert "its spares stand in" in site.run("shard", "list").stdout
    assert "has a quorum" in site.refusal("shard", "vouch", "--yes")

    site.kill(*nodes)
    site.run("up", "--no-wait", *(f"--only={node}" for node in nodes if node not in lost))
    eventually(lambda: "perdure shard vouch" in site.run("status").stdout)
    listed = site.run("shard", "vouch", check=False)
    assert listed.returncode == 1 and "--yes" in listed.stderr
    assert not all(shard["owner"] for shard in all_shards(site))
    site.run("shard", "vouch", "--yes")
    expect_payments(site)

    site.run("up")
    eventually(lambda: is_in_order(site))
    assert_nothing_lost(site)
