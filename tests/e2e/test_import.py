"""The first start of an earlier release's site gives it volume shards, with its servers' positions.

In the site of tests/stored_sites/make_copies.py, only the node's log knows of the ledger's last
transfer. Only its fences know that storage-0 has restarted, and that queue-0 was rebound.
"""

import os
import shutil
import subprocess

import pytest
from conftest import ROOT, Site, eventually
from stored_fleets import ARCHIVES, SiteApart

COPIES = ROOT / "tests/stored_sites/copies/0.2.0.tar.xz"
# Later releases have volume shards, and so nothing to import.
IMPORTED = [each for each in ARCHIVES if each.name in ("0.1.0.tar.xz", "0.2.0.tar.xz")]
as_this_user = pytest.mark.parametrize("unpack", [Site], indirect=True)


def put_copy_in(site, server):
    (site.dir / server).rename(site.work / server)
    (site.dir / "copies" / server).rename(site.dir / server)


def start_without_servers(site):
    site.run("up", *(f"--except={name}" for name in ("ledger-0", "queue-0", "storage-0")))


@as_this_user
def test_old_copies_are_refused_across_the_upgrade_and_the_originals_serve(unpack):
    site = unpack(COPIES)
    start_without_servers(site)

    for server, reason in [("ledger-0", "its shard has seen position"),
                           ("storage-0", "another incarnation 2 has served"),
                           ("queue-0", "replaced by a rebind")]:
        put_copy_in(site, server)
        assert reason in site.refusal("serve", server[:-2], "--name", server)

    for server in ("ledger-0", "storage-0"):
        shutil.rmtree(site.dir / server)
        (site.work / server).rename(site.dir / server)
    site.run("up", "--except", "queue-0")
    assert site.run("ledger", "balance", "carrier").stdout == "100\n"


@as_this_user
def test_a_position_outlasts_trims_and_a_crash_before_the_import(unpack):
    site = unpack(COPIES)
    put_copy_in(site, "ledger-0")
    site.run("up", "--only", "node-0", "--no-wait")
    eventually(lambda: "adds volume shards, which needs a coordinator" in site.run("status").stdout)
    # A purge erases all earlier records of its shard from the disk.
    site.run("run", "--detach", "--name", "other", "--count", 8, "--", "true")
    site.run("wait", "other-*")
    site.run("rm", "--purge", "--yes", "other-*")
    site.kill()

    start_without_servers(site)

    assert "its shard has seen position" in site.refusal("serve", "ledger", "--name", "ledger-0")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("archive", IMPORTED, ids=lambda archive: archive.name)
def test_the_import_waits_for_a_missing_node_until_it_is_retired(tmp_path, archive):
    with SiteApart(tmp_path) as site:
        subprocess.run(["tar", "-xf", archive, "crashed"], cwd=tmp_path, check=True)
        (tmp_path / "crashed").rename(site.dir)
        site.run("up", "--no-wait", "--except", "node-3", "--except", "storage-0")
        eventually(lambda: "volume shards, which needs node-3" in site.run("status").stdout)

        site.run("node", "retire", "node-3", "--yes")

        eventually(lambda: "registered" in (site.dir / "ledger-0/log").read_text())
        site.run("ledger", "open", "newcomer")
