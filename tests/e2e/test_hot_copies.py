"""Nodes' folders that were copied while the nodes ran, or after they had crashed."""

import shutil
import subprocess

import pytest
from conftest import eventually
from payments import paying


def replace_with_copies(site, pattern):
    for folder in list(site.dir.glob(pattern)):
        original = folder.rename(site.work / "original")
        subprocess.run(["cp", "-a", original, folder], check=True)
        shutil.rmtree(original)


def marks(site):
    return set(site.dir.glob("node-*/running-*"))


@pytest.mark.parametrize("nodes", [1, 2, 4, 6])
def test_a_site_of_hot_copies_waits_until_it_is_vouched_for(empty_site, nodes):
    site = empty_site.up(nodes=nodes, racks=nodes)
    if int(subprocess.check_output(["stat", "--format=%W", site.dir])) == 0:
        pytest.skip("the file system keeps no times of birth")
    with paying(site, 100):
        site.kill()
        replace_with_copies(site, "node-*")
        copied = marks(site)

        assert "perdure shard vouch" in site.refusal("up")
        assert not any(shard["owner"] for shard in site.json("shard", "list", "--all")["shards"])

        site.run("shard", "vouch", "--yes")
        eventually(lambda: not marks(site) & copied, "the copies to become originals")
        site.kill()
        site.up()


@pytest.mark.parametrize("pattern, is_hot", [("node-[01]", True), ("node-*", False)])
def test_two_hot_copies_of_four_and_a_stopped_sites_copy_need_no_operator(site, pattern, is_hot):
    with paying(site, 100):
        eventually(lambda: all(shard["state"] == "ok"
                               for shard in site.json("shard", "list")["shards"]))
        site.kill() if is_hot else site.run("down")
        replace_with_copies(site, pattern)
        site.up()
