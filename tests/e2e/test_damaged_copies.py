"""Damage in every copy of a replicated server costs only what none of them has."""

import contextlib
import shutil
import sqlite3
import struct
from pathlib import Path

import pytest
from conftest import eventually


@pytest.fixture
def site(empty_site):
    site = empty_site.up(nodes=4, queue=0, ledger=0, replicated=True)
    for name in "ab":
        site.run("storage", "put", "-", name, input=name * 100_000)
    return site


def current_folders(site):
    def current_copies():
        server = site.parts()["storage-0"]["replicated"]
        states = [(copy["state"], copy["records"]) for copy in server["copies"]]
        return states == [("whole", server["records"])] * 4 and server["copies"]
    return sorted(Path(copy["dir"]) for copy in eventually(current_copies))


def rot(folders):
    """In one block of `a`, and in another block of `b` for each folder."""
    for place, folder in enumerate(folders, 1):
        for path in (folder / "objects").iterdir():
            with path.open("r+b") as file:
                file.seek(4096 if file.read(1) == b"a" else 4096 * place)
                file.write(b"rotten")


def assert_only_a_is_lost(site):
    assert "no other copy has it" in site.refusal("storage", "cat", "a")
    assert site.run("storage", "cat", "b").stdout == "b" * 100_000


def test_a_block_that_every_copy_has_lost_fails_only_its_file(site):
    folders = current_folders(site)
    site.run("down")
    rot(folders)
    site.up()

    assert_only_a_is_lost(site)
    eventually(lambda: "damaged in every copy" in site.run("status").stdout)


def test_a_back_up_mends_what_it_can_and_a_lost_block_bars_no_rebind_or_backup(site):
    site.run("down", "--only", "storage-0")
    rot(current_folders(site))

    said = site.run("server", "back-up", "storage-0", "saved").stdout
    assert "4 KiB of its files are damaged" in said
    shutil.copytree(site.work / "saved", site.dir / "storage-0", dirs_exist_ok=True)
    site.run("server", "rebind", "storage-0")

    assert_only_a_is_lost(site.up())
    site.run("backup", "whole")


def test_no_backup_replaces_one_that_has_a_file_which_is_now_lost(site):
    site.run("backup", "nightly")
    site.run("down", "--only", "storage-0")
    rot(current_folders(site))
    site.run("server", "back-up", "storage-0", "saved")
    assert_only_a_is_lost(site.up())
    manifest = (site.work / "nightly/manifest").read_bytes()

    assert "what storage-0 has lost" in site.refusal("backup", "nightly")

    assert (site.work / "nightly/manifest").read_bytes() == manifest
    assert "lacks" not in site.run("backup", "--verify", "nightly").stdout
    for _ in range(2):
        assert "lacks what storage-0 had lost" in site.run("backup", "other").stdout
    site.run("storage", "put", "-", "a", input="a" * 100_000)
    eventually(lambda: site.run("backup", "nightly", check=False).returncode == 0)


def test_a_rebind_takes_a_last_copy_that_is_behind_the_log_and_has_bad_blocks(site):
    site.run("storage", "put", "-", "small", input="kept")
    folders = current_folders(site)
    site.run("down")
    shutil.copytree(folders[0], site.work / "old")
    site.up().run("storage", "put", "-", "large", input="x" * (80 << 20))  # More than a log keeps.
    site.run("down", "--only", "storage-0")
    site.run("down")
    for folder in folders:
        shutil.rmtree(folder)
    shutil.copytree(site.work / "old", folders[0])
    rot(folders[:1])
    site.run("up", "--except", "storage-0")

    assert "lacks the last" in site.run("server", "rebind", "storage-0").stdout

    assert site.up().run("storage", "cat", "small").stdout == "kept"
    assert "no other copy has it" in site.refusal("storage", "cat", "a")


def test_a_rebind_takes_no_old_copy_while_a_node_is_away_that_may_have_all(empty_site):
    site = empty_site.up(nodes=5, queue=0, ledger=0, replicated=True)
    site.run("storage", "put", "-", "early", input="kept")
    folders = current_folders(site)
    members = {copy["node"] for copy in site.parts()["storage-0"]["replicated"]["copies"]}
    (away,) = {f"node-{number}" for number in range(5)} - members
    site.run("down")
    shutil.copytree(folders[0], site.work / "old")
    site.up().run("storage", "put", "-", "large", input="x" * (80 << 20))  # More than a log keeps.
    site.run("down", "--only", "storage-0")
    current_folders(site)
    site.run("down")
    shutil.copytree(folders[0], site.dir / away / "copies" / folders[0].name)
    for folder in folders:
        shutil.rmtree(folder)
    shutil.copytree(site.work / "old", folders[0])
    site.run("up", "--except", "storage-0")
    site.run("down", "--only", away)

    assert away in site.refusal("server", "rebind", "storage-0")

    site.run("up", "--only", away)
    assert "lacks" not in site.run("server", "rebind", "storage-0").stdout
    assert "large" in site.up().run("storage", "ls", "/").stdout


def test_a_rebind_combines_databases_that_are_all_damaged(site):
    texts = [f"<{number}>" * 2000 for number in range(4)]
    for number, text in enumerate(texts):
        site.run("storage", "put", "-", number, input=text)
        site.run("storage", "put", "-", f"after-{number}", input="." * 20_000)
    site.run("down", "--only", "storage-0")
    folders = current_folders(site)
    site.run("down")
    for folder, text in zip(folders, texts):
        database = folder / "server.db"
        with contextlib.closing(sqlite3.connect(database)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        sound, part = database.read_bytes(), text[:300].encode()
        assert part in sound
        database.write_bytes(sound.replace(part, b"rot" * 100))
    site.run("up", "--except", "storage-0")

    assert "lacks" not in site.run("server", "rebind", "storage-0").stdout

    site.up()
    assert [site.run("storage", "cat", number).stdout for number in range(4)] == texts
    assert site.run("storage", "cat", "a").stdout == "a" * 100_000


def records_in(spool: Path) -> dict[int, int]:
    """The offset of each record's hash, by its index."""
    data, offsets, at = spool.read_bytes(), {}, 0
    while at + 20 <= len(data):
        size, _, index = struct.unpack_from("<IQQ", data, at)
        offsets[index] = at + 4
        at += 4 + size
    return offsets


def test_a_rebind_uses_the_sound_records_of_every_spool(site):
    confirmed = []

    def shared_records():
        with contextlib.suppress(FileNotFoundError):
            spools = [set(records_in(path)) for path in site.dir.glob("*/copies/*/copy-spool")]
            return sorted(set.intersection(*spools)) if len(spools) >= 2 else []

    def has_crashed_with_spools():
        confirmed.append(f"note-{len(confirmed)}")
        site.run("storage", "put", "-", confirmed[-1], input="paid")
        if len(shared_records() or []) < 4:
            return False
        site.kill()
        return len(shared_records()) >= 4 or not site.up()

    eventually(has_crashed_with_spools)
    rotten = shared_records()
    for folder in site.dir.glob("*/copies/*"):
        if not (folder / "copy-spool").exists():
            shutil.rmtree(folder)
            continue
        with (folder / "copy-spool").open("r+b") as file:
            file.seek(records_in(folder / "copy-spool")[rotten.pop(0)])
            file.write(b"rotten")
        # As a full disk leaves it, so that the copies do not mend each other.
        (folder / "copy-unsound").touch()
    site.run("up", "--except", "storage-0")

    assert "lacks" not in site.run("server", "rebind", "storage-0").stdout

    assert set(confirmed) <= set(site.up().run("storage", "ls", "/").stdout.split())
