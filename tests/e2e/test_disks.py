"""A site on a small file system of its own, which fills up or loses power. They need root."""

import contextlib
import fcntl
import os
import subprocess
import time
from pathlib import Path

import pytest
from conftest import eventually
from disks import SHUT_DOWN, WITHOUT_FLUSH, fill, kill_users, mounted, new_loop_device
from payments import paid_by, paying


@contextlib.contextmanager
def powered(site, image):
    with new_loop_device(image[-1]) as device, mounted(site, device) as disk:
        yield disk


# A replicated server leaves more of its disk free than a pinned one does.
@pytest.mark.parametrize("nodes, room_mib", [
    (1, 64), pytest.param(4, 64, marks=pytest.mark.pinned), (4, 384)])
def test_a_full_disk_is_reported_and_work_resumes_unaided_once_there_is_room(
        empty_site, nodes, room_mib):
    site = empty_site

    def is_reported():
        fill(disk)
        return "No space left" in site.run("status").stdout

    with mounted(site, "-t", "tmpfs", "-o", "size=1g", "tmpfs") as disk:
        site.up(nodes=nodes)
        size = used_bytes(disk) + (room_mib << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        # A node whose disk is full hands its replicated servers on.
        pids = {name: part["pid"] for name, part in site.parts().items()
                if "etcd" not in name and not part["replicated"]}
        with paying(site, 400, "--checkpoint-every", 0.1):
            eventually(is_reported, "a report of the full disk")
            time.sleep(1)
            assert len(paid_by(site, "pay-0")) < 400
            (disk / "ballast").unlink()
        assert pids.items() <= {name: part["pid"] for name, part in site.parts().items()}.items()


def used_bytes(disk):
    space = os.statvfs(disk)
    return (space.f_blocks - space.f_bfree) * space.f_frsize


def cut_power(disk):
    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)


@pytest.mark.parametrize("nodes, milestone", [
    (1, "."), (1, "site.toml"), (1, "key"), (1, "ledger-0/server.db"), (1, "node-0/*/log-*"),
    (1, "control/*"), (3, "etcd-0/*.pem"), (3, "etcd-1/*/member"), (3, "node-2/*/log-*")])
def test_a_site_whose_first_start_lost_power_starts_and_works(empty_site, image, nodes, milestone):
    site = empty_site
    with powered(site, image) as disk, site.start("up", "--nodes", nodes) as up:
        while up.poll() is None and not any(disk.glob(f"site/{milestone}")):
            pass
        # A commit of the journal keeps new names, without the bytes that nobody has synced.
        with open(disk / "other", "w") as other:
            os.fsync(other.fileno())
        cut_power(disk)
        up.kill()

    with powered(site, image), paying(site.up(nodes=nodes), 3):
        pass


def test_power_cuts_during_checkpoints_and_journal_writes_lose_nothing(empty_site, image):
    site = empty_site
    with contextlib.ExitStack() as power:
        disk = power.enter_context(powered(site, image))
        with paying(site.up(nodes=1), 200, "--checkpoint-every", 0.01):
            for turn in range(1, 6):
                site.wait_for_lines("pay-0", turn * 30)
                cut_power(disk)
                power.close()
                power.enter_context(powered(site, image))
                site.run("up")


def test_each_commit_flushes_the_devices_cache(empty_site, image):
    """A direct write outlasts `cut_power` even if it was never synced, so flushes are counted."""
    site, node, payments = empty_site, empty_site.dir / "node-0", 100
    site.run("up", "--nodes", 1, "--pinned", "--only", "names-0")
    node.mkdir()

    with new_loop_device(image[-1]) as device:
        def flushes():
            return int(Path("/sys/block", Path(device).name, "stat").read_text().split()[15])

        subprocess.run(["mount", device, node], check=True)
        try:
            site.up()
            before = flushes()
            with paying(site, payments):
                pass

            assert flushes() - before >= payments
        finally:
            kill_users(site.dir.parent)
            eventually(lambda: subprocess.run(["umount", node]).returncode == 0, "the unmount")


def test_a_node_whose_disk_has_failed_is_replaced_and_still_reported(empty_site, image):
    site, node = empty_site, empty_site.dir / "node-4"
    site.run("up", "--nodes", 5, "--racks", 5, "--only", "names-0")
    described = site.dir / "site.toml"
    described.write_text("repair_after_s = 2\n" + described.read_text())
    node.mkdir()

    def shards_with_it():
        return [shard for shard in site.json("shard", "list")["shards"]
                if "node-4" in shard["members"] or shard["state"] != "ok"]

    with new_loop_device(image[-1]) as device:
        subprocess.run(["mount", device, node], check=True)
        try:
            site.up()
            eventually(lambda: all(shard["state"] == "ok" for shard in shards_with_it()))
            cut_power(node)
            site.run("run", "--detach", "--name", "idle", "--count", 20, "--", "sleep", 1000)
            eventually(lambda: not shards_with_it(), "its replicas to be rebuilt")

            assert "disk full or failing" in site.run("status").stdout
        finally:
            kill_users(site.dir.parent)
            eventually(lambda: subprocess.run(["umount", node]).returncode == 0, "the unmount")
