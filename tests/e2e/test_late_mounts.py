"""A disk that is mounted under running parts is left as it is."""

import os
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

    mounted = []
    try:
        for name in names:
            subprocess.run(["mount", "--bind", disks / name, lone.dir / name], check=True)
            mounted.append(lone.dir / name)
        eventually(lambda: not any(map(is_alive, early)))
        assert contents(disks) == before
        lone.run("down")
        shutil.rmtree(lone.dir / "control")
        (lone.work / "control").rename(lone.dir / "control")
        lone.run("up")
        assert lone.run("journal", "job", "notes").stdout == "kept\n"
    finally:
        lone.run("down", check=False)
        for folder in mounted:
            subprocess.run(["umount", "--lazy", folder], check=True)
