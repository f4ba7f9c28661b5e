"""Servers whose disks are full start, answer, and can be freed by commands. They need root."""

import ctypes
import errno
import shutil
import struct

import pytest
from conftest import eventually
from disks import fill, mounted
from payments import open_accounts

MIB = 1 << 20


@pytest.fixture
def disk(empty_site):
    with mounted(empty_site, "-t", "tmpfs", "-o", "size=128m", "tmpfs") as path:
        empty_site.up(nodes=1)
        yield path


def free_bytes(disk):
    return shutil.disk_usage(disk).free


@pytest.mark.parametrize("stop", ["down", "kill"])
def test_every_part_starts_with_no_byte_free_and_a_removal_frees_the_disk(empty_site, disk, stop):
    site = open_accounts(empty_site)
    (site.work / "large").write_bytes(bytes(30 * MIB))
    site.run("storage", "put", "large", "/")
    site.run("queue", "enqueue", "jobs", "first")
    site.run("down") if stop == "down" else site.kill()
    fill(disk)
    assert free_bytes(disk) == 0

    site.run("up")

    assert {part["state"] for part in site.parts().values()} == {"running"}
    assert "large" in site.run("storage", "ls").stdout
    assert site.run("ledger", "balance", "carrier").stdout.split()[-1] == "0"
    assert site.run("queue", "dequeue", "jobs").stdout.strip() == "first"
    assert "storage-0 is full" in site.refusal("storage", "put", "large", "/second")
    assert "its disk is full" in site.run("status", check=False).stdout
    fill(disk)  # The start may have freed more than the put took.
    site.run("storage", "rm", "/large")
    site.run("ledger", "transfer", "customer", "carrier", 5)
    site.run("queue", "enqueue", "jobs", "second")
    eventually(lambda: free_bytes(disk) > 20 * MIB, "the space")


def test_a_storage_server_says_that_its_disk_is_full_before_any_commit_has_failed(empty_site, disk):
    site = empty_site
    for name in "first", "second":
        site.run("storage", "mkdir", name)
    site.run("down", "--only", "storage-0")  # Its log is then reused, and needs no new room.
    site.run("up")
    fill(disk)

    assert "storage-0 is full" in site.refusal("storage", "mkdir", "third")


def test_a_storage_server_that_has_filled_its_disk_removes_a_file(empty_site, disk):
    site = empty_site
    (site.work / "piece").write_bytes(bytes(3 * MIB))
    count = 0
    while site.run("storage", "put", "piece", f"/piece-{count}", check=False).returncode == 0:
        count += 1
    fill(disk)

    for index in range(count):
        site.run("storage", "rm", f"/piece-{index}")

    eventually(lambda: site.run("storage", "put", "piece", "/", check=False).returncode == 0)
    assert site.run("storage", "ls").stdout.count("piece") == 1


def test_a_full_queue_is_drained_past_a_waiting_enqueue_and_gives_its_space_back(empty_site, disk):
    site = empty_site
    bodies = [f"{index:03}" * 30_000 for index in range(120)]
    for body in bodies:
        site.run("queue", "enqueue", "jobs", body)
    site.run("down")
    fill(disk)
    site.run("up")

    with site.start("queue", "enqueue", "late", "x" * 120_000) as waiting:
        for body in bodies:
            assert site.run("queue", "dequeue", "jobs").stdout.strip() == body
        assert waiting.wait() == 0

    assert site.run("queue", "length", "late").stdout.split()[0] == "1"
    eventually(lambda: (site.dir / "queue-0/server.db").stat().st_size < 5 * MIB, "a smaller file")


def test_etcd_waits_for_room_and_then_serves_unaided(empty_site):
    site = empty_site
    with mounted(site, "-t", "tmpfs", "-o", "size=1g", "tmpfs") as disk:
        site.up(nodes=3).run("down")
        fill(disk)
        site.run("up")
        eventually(lambda: "etcd member" in site.run("status", check=False).stdout)
        # A member that finds room, and loses it to another part, dies and is launched again.
        eventually(lambda: all(part["pid"] for part in site.parts().values()), "every part")

        (disk / "ballast").unlink()

        eventually(lambda: "etcd member" not in site.run("status", check=False).stdout)


@pytest.mark.parametrize("why", ["no space left on device", "disk quota exceeded"])
def test_etcd_that_dies_for_want_of_room_returns_though_its_death_freed_some(empty_site, why):
    site = empty_site.up(nodes=3)
    site.run("down")
    (site.work / "etcd").write_text(f"""#!/bin/sh
mkdir {site.work}/died 2>/dev/null || exec {shutil.which("etcd")} "$@"
until [ -e {site.work}/go ]; do sleep 0.01; done
echo '{{"level":"fatal","msg":"failed to read WAL","error":"{why}"}}' >&2
exit 1
""")
    (site.work / "etcd").chmod(0o755)
    site.run("up", env={**site.env, "PATH": f"{site.work}:{site.env['PATH']}"})
    eventually(lambda: "etcd member" in site.run("status", check=False).stdout)

    (site.work / "go").touch()

    eventually(lambda: "etcd member" not in site.run("status", check=False).stdout, "its return")


def refuse_fallocate():
    """As a quota does that has room for small files. Not every kernel has quotas."""
    load_number, if_equal, give, fallocate = 0x20, 0x15, 0x06, 285
    rules = ctypes.create_string_buffer(struct.pack(
        "HBBI" * 4, load_number, 0, 0, 0, if_equal, 0, 1, fallocate,
        give, 0, 0, 0x50000 | errno.EDQUOT, give, 0, 0, 0x7fff0000))
    set_seccomp, as_filter = 22, 2
    program = struct.pack("HP", 4, ctypes.addressof(rules))
    assert ctypes.CDLL(None).prctl(set_seccomp, as_filter, program) == 0


def test_etcd_waits_while_a_quota_has_no_room_for_its_log(empty_site):
    site = empty_site.up(nodes=3)
    site.await_etcd()
    eventually(lambda: list(site.dir.glob("etcd-0/data/member/wal/*.wal")), "its log")
    site.kill("etcd-0")
    for spare in site.dir.glob("etcd-0/data/member/wal/*.tmp"):
        spare.unlink()

    site.run("up", "--no-wait", "--only", "etcd-0", preexec_fn=refuse_fallocate)

    log = site.dir / "etcd-0/log"
    eventually(lambda: "waiting until" in log.read_text() or "quota exceeded" in log.read_text())
    assert "quota exceeded" not in log.read_text()


def test_etcd_waits_for_a_free_inode_too(empty_site):
    site = empty_site
    with mounted(site, "-t", "tmpfs", "-o", "size=1g,nr_inodes=1000", "tmpfs") as disk:
        site.up(nodes=3).run("down")
        (disk / "ballast").mkdir()
        with pytest.raises(OSError, match="No space"):
            for number in range(1000):
                (disk / "ballast" / str(number)).touch()
        site.run("up", "--no-wait", "--only", "etcd-0")
        eventually(lambda: "waiting until" in (site.dir / "etcd-0/log").read_text(), "its wait")

        shutil.rmtree(disk / "ballast")
        site.run("up")

        eventually(lambda: "etcd member" not in site.run("status", check=False).stdout)
