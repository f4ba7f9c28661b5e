"""A disk that is mounted under running parts is left as it is."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import eventually


def is_alive(pid):
    try:
        return "\nState:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_parts_end_rather_than_write_to_a_disk_that_is_mounted_over_their_folders(lone):
    lone.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    lone.run("down")
    names = ["node-0", "names-0", "ledger-0", "queue-0", "storage-0"]
    disks = lone.work / "disks"
    disks.mkdir()
    for name in names:
        (lone.dir / name).rename(disks / name)
    (lone.dir / "control").rename(lone.work / "control")
    before = contents(disks)
    lone.run("up")
    early = [lone.parts()[name]["pid"] for name in names]

    done = []
    try:
        for name in names:
            subprocess.run(["mount", "--bind", disks / name, lone.dir / name], check=True)
            done.append(lone.dir / name)
        eventually(lambda: not any(map(is_alive, early)))
        assert contents(disks) == before
        lone.run("down")
        shutil.rmtree(lone.dir / "control")
        (lone.work / "control").rename(lone.dir / "control")
        lone.run("up")
        assert lone.run("journal", "job", "notes").stdout == "kept\n"
    finally:
        lone.run("down", check=False)
        for folder in done:
            subprocess.run(["umount", "--lazy", folder], check=True)


@contextlib.contextmanager
def mounted(disk, folder, *options):
    subprocess.run(["mount", "--bind", *options, disk, folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_etcd_ends_too_when_a_disk_is_mounted_over_its_folder(empty_site):
    site = empty_site.up(nodes=3, storage=0, queue=0, ledger=0)
    site.await_etcd()
    disk = site.work / "disk"
    # Without these, etcd soon ends by itself.
    for name in "wal", "snap":
        (disk / "data/member" / name).mkdir(parents=True)
    early = site.parts()["etcd-0"]["pid"]

    with mounted(disk, site.dir / "etcd-0"):
        eventually(lambda: not is_alive(early))

    assert not contents(disk)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_no_new_site_takes_the_place_of_one_whose_disk_is_not_mounted(empty_site):
    site, disk = empty_site, empty_site.work / "disk"
    disk.mkdir()
    site.dir.mkdir()
    job = ("run", "--name", "job", "--", "true")
    with mounted(disk, site.dir):
        site.run(*job)
        site.run("down")

    for command in (job, ["up"], ["ps"]):
        assert "not mounted" in site.refusal(*command)
    assert not list(site.dir.iterdir())

    with mounted(disk, site.dir):
        assert "has already run" in site.refusal(*job)
        site.run("down")
        subprocess.run(["find", disk, "-mindepth", "1", "-delete"], check=True)
        site.run(*job)
        site.run("down")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_starts_are_counted_though_the_folder_of_the_site_file_cannot_be_written(lone):
    lone.run("down")
    etc, file = lone.work / "etc", lone.dir / "site.toml"
    etc.mkdir()
    text = re.sub(r"(?m)^dir = .*", f'dir = "{lone.dir}"', file.read_text())
    (etc / "site.toml").write_text(re.sub(r"(?m)^key = .*", f'key = "{lone.dir}/key"', text))
    shutil.rmtree(lone.dir / "control")
    node = ("--only", "node-0", "--dir", etc)

    with mounted(etc, etc, "--read-only"):
        shutil.copytree(lone.dir / "node-0", lone.work / "old")
        lone.run("up", *node)
        lone.run("down", *node)
        shutil.rmtree(lone.dir / "node-0")
        (lone.work / "old").rename(lone.dir / "node-0")

        assert "is an old copy" in lone.refusal("up", *node)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.parametrize("part, folder", [("names-0", "control"), ("node-0", "node-0/store")])
def test_a_part_ends_when_a_disk_is_mounted_over_some_of_its_files(lone, part, folder):
    disk = lone.work / "disk"
    disk.mkdir()
    early = lone.parts()[part]["pid"]

    with mounted(disk, lone.dir / folder):
        eventually(lambda: not is_alive(early))

    assert "a mount has changed" in (lone.dir / part / "log").read_text()
