"""Replicated servers that are stopped, have no quorum, or meet an old etcd."""

import shutil
from collections.abc import Callable

from bank import assert_nothing_lost, start_bank
from conftest import Site, eventually
from disks import MIB
from large_files import MAP
from site_files import wipe
from site_state import ETCD, NAMES

SERVERS = ("ledger-0", "queue-0", "storage-0")
TOUCH_ON_A_SIGNAL = MAP + """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("mapped"); signal.sigwait([signal.SIGUSR1]); print(view[-1:])"""


def test_every_view_tells_of_a_lost_quorum_and_of_its_return(
        site: Site, expect: Callable[..., None]) -> None:
    site.run("drain", "node-3")
    expect()
    site.run("down", "--only", "node-3")
    expect(("drained-node-off", "node-3"), ("replicas-away", ""))

    site.kill("node-2")
    expect(("drained-node-off", "node-3"), ("node-down", "node-2"), ("no-quorum", ""),
           *(("server-down", server) for server in SERVERS))

    site.run("up")
    expect()


def test_a_mapped_page_waits_for_a_stopped_server_and_comes_from_its_successor(site: Site) -> None:
    site.run("storage", "put", "-", "matrix", input="m" * MIB)
    site.run("run", "--detach", "--name", "read", "--mount", "/data=storage-0",
             "--", "/usr/bin/python3", "-Suc", TOUCH_ON_A_SIGNAL)
    site.wait_for_lines("read", 1)
    primary = eventually(lambda: site.parts()["storage-0"]["replicated"]["node"])
    site.run("down", "--only", "storage-0")
    site.run("kill", "--signal", "USR1", "read")
    site.wait_for("read", lambda process: process["waiting_for"] == "storage-0, for a mapped file")

    site.kill(primary)
    site.run("up", "--only", "storage-0")

    site.run("wait", "read")
    assert site.run("logs", "read").stdout == "mapped\nb'm'\n"


def test_an_etcd_from_a_backup_undoes_no_rebind_of_a_replicated_server(empty_site: Site) -> None:
    site = start_bank(empty_site, 4)
    eventually(lambda: len(list(site.dir.glob("etcd-*/data/member/wal"))) == 3)
    site.run("down")
    for name in ETCD:
        shutil.copytree(site.dir / name, site.work / name)
    site.up().run("down", "--only", "queue-0")
    site.run("server", "rebind", "queue-0")
    site.up().run("queue", "enqueue", "jobs", "only on the new volume")
    site.run("down")

    for name in ETCD:
        shutil.rmtree(site.dir / name)
        (site.work / name).rename(site.dir / name)
    site.up()
    assert site.json("queue", "length", "jobs")["waiting"] == 1

    wipe(site, *NAMES)
    site.up()
    assert "only on the new volume" in site.run("queue", "dequeue", "jobs").stdout
    assert_nothing_lost(site)
