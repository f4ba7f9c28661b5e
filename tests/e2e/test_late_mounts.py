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
def test_no_path_of_etcd_leads_to_a_disk_that_is_mounted_inside_its_folder(empty_site):
    site = empty_site.up(nodes=3, storage=0, queue=0, ledger=0)
    site.await_etcd()
    disk = site.work / "disk"
    disk.mkdir()
    # The descriptor outlasts the member, which its keeper will end.
    folder = os.open(f"/proc/{site.parts()['etcd-0']['pid']}/cwd", os.O_PATH)
    try:
        with mounted(disk, site.dir / "etcd-0/data"):
            assert os.listdir(f"/proc/self/fd/{folder}/data") == ["member"]
    finally:
        os.close(folder)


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
def test_a_shared_note_of_a_disk_holds_only_for_its_own_place_and_from_a_user_with_a_say(
        empty_site):
    site, disk = empty_site, empty_site.work / "disk"
    point = site.work / "mnt/data"
    disk.mkdir()
    point.mkdir(parents=True)
    mine, other = ({**site.env, "XDG_STATE_HOME": str(site.work / name)} for name in "ab")

    def note_disk():
        with mounted(disk, point):
            site.run("up", "--dir", point, "--only", "names-0", env=mine)
            site.run("down", "--dir", point)

    def refusal():
        return site.run("ps", "--dir", point, check=False, env=other).stderr

    note_disk()
    note = re.search(r"not mounted .* remove the link (\S+)", refusal())[1]
    try:
        os.lchown(note, 65534, 65534)
        assert "there is no site" in refusal()
        os.lchown(note, 0, 0)

        next(site.work.glob("a/perdure-disks/*")).unlink()
        assert "there is no site" in refusal()

        note_disk()
        assert "not mounted" in refusal()
        shutil.rmtree(point.parent)
        point.mkdir(parents=True)
        assert "there is no site" in refusal()
    finally:
        os.unlink(note)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_any_users_note_of_a_disk_holds_while_its_mount_point_is_empty(empty_site):
    site, disk, point = empty_site, empty_site.work / "disk", empty_site.work / "point"
    disk.mkdir()
    point.mkdir()
    theirs, mine = ({**site.env, "XDG_STATE_HOME": str(site.work / name)} for name in "ab")
    up = ("up", "--dir", point / "site", "--only", "names-0")
    with mounted(disk, point):
        site.run(*up, env=theirs)
        site.run("down", "--dir", point / "site")
    roots = re.search(r"remove the link (\S+)", site.run(*up, check=False, env=mine).stderr)[1]
    note = Path(roots).rename(roots.replace("perdure-disk-0-", "perdure-disk-65534-"))
    os.lchown(note, 65534, 65534)
    try:
        refused = site.run(*up, check=False, env=mine)
        assert refused.returncode == 1 and "put any file into that empty folder" in refused.stderr

        (point / "any").touch()
        site.run(*up, env=mine)
    finally:
        site.run("down", "--dir", point / "site", check=False)
        note.unlink()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
@pytest.mark.parametrize("on_disk", ["node-0", "."])
def test_a_lone_node_on_its_own_disk_passes_a_crash_and_needs_a_word_for_a_snapshot(
        empty_site, on_disk):
    site, disk, old = empty_site, empty_site.work / "disk", empty_site.work / "old"
    folder = site.dir / on_disk
    folder.mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", disk, "1G"], check=True)

    @contextlib.contextmanager
    def running_from(image):
        subprocess.run(["mount", "-o", "loop", image, folder], check=True)
        try:
            yield
        finally:
            site.kill()
            subprocess.run(["umount", "--lazy", folder], check=True)

    with running_from(disk):
        site.up(nodes=1, storage=0, queue=0, ledger=0).run("run", "--name", "kept", "--", "true")
        site.kill()
        site.run("up")
        subprocess.run(["fsfreeze", "--freeze", folder], check=True)
        subprocess.run(["cp", disk, old], check=False)
        subprocess.run(["fsfreeze", "--unfreeze", folder], check=True)
        site.run("run", "--name", "lost", "--", "true")

    with running_from(old):
        assert "its log lacks records" in site.refusal("up")
        Path(re.search(r"and remove (\S+)\. ", site.refusal("up"))[1]).unlink()
        site.run("up")
        site.kill()
        site.run("up")
        assert [one["name"] for one in site.json("ps")["processes"]] == ["kept"]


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


@pytest.mark.parametrize("have_missed_their_own", [False, True])
def test_the_starts_of_a_site_that_was_founded_in_their_absence_make_no_disks_old(
        empty_site, have_missed_their_own):
    site, real = empty_site, empty_site.work / "real"
    site.up(nodes=4, racks=4, storage=0, queue=0, ledger=0)
    site.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    site.run("down")
    real.mkdir()
    folders = list(site.dir.glob("*-[0-9]"))
    subprocess.run(["cp", "-a", *folders, real], check=True)
    if have_missed_their_own:
        site.up().run("down")
    for folder in folders:
        shutil.rmtree(folder)
    site.run("up", check=False)
    site.run("down")
    site.up().run("down")
    site.up().run("down")

    for folder in folders:
        shutil.rmtree(folder)
        (real / folder.name).rename(folder)

    if have_missed_their_own:
        assert "may lack confirmed work" in site.refusal("up")
    else:
        assert site.up().run("journal", "job", "notes").stdout == "kept\n"
