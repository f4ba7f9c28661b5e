"""A rebind or a restore that follows the printed advice gives up no data that it need not."""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from conftest import Site, children_of, eventually, kill_and_wait
from payments import balance, open_accounts, pay
from site_state import copies


def test_a_new_folder_in_a_site_with_too_few_racks_hides_no_replicated_data(
        empty_site: Site) -> None:
    site = open_accounts(empty_site.up(nodes=3, storage=0, queue=0))
    pay(site, 7)
    eventually(lambda: list(copies(site).values()) == ["whole"] * 3)
    site.run("down")
    file = site.dir / "site.toml"
    file.write_text(file.read_text().replace('rack = "rack-2"', 'rack = "rack-1"'))
    shutil.rmtree(site.dir / "ledger-0")

    site.run("up")

    assert balance(site) == 7
    assert not (site.dir / "ledger-0/server.db").exists()
    site.run("down", "--only", "ledger-0")
    assert "now pinned" in site.run("server", "rebind", "ledger-0").stdout
    assert balance(site.up()) == 7


def test_a_server_is_stopped_though_its_folder_holds_a_back_up(empty_site: Site) -> None:
    site = open_accounts(empty_site.up(nodes=3, storage=0, queue=0))
    pay(site, 5)
    site.run("down", "--only", "ledger-0")
    site.run("server", "back-up", "ledger-0", "saved")
    pay(site.up(), 2)
    shutil.rmtree(site.dir / "ledger-0")
    (site.work / "saved").rename(site.dir / "ledger-0")

    assert "Stopped 1 " in site.run("down", "--only", "ledger-0").stdout

    site.run("server", "rebind", "ledger-0")
    assert balance(site.up()) == 5


def test_a_restore_is_refused_while_another_is_alive(lone: Site, make_site, tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    lone.run("backup", backup)
    new = make_site()
    plain = new.command
    new.command = ["strace", "-o", "/dev/null", "--trace=syncfs",
                   "--inject=syncfs:delay_enter=1000s", *plain]
    with new.start("restore", backup) as stalled:
        new.command = plain
        try:
            eventually(lambda: list(new.dir.glob("*/restoring")))
            assert "another restore is under way" in new.refusal("restore", backup)
        finally:
            kill_and_wait([*children_of(stalled.pid), stalled.pid])

    new.run("restore", backup)
    new.run("up", "--except", "storage-0", "queue-0", "ledger-0")


def test_another_kinds_data_is_refused(lone: Site) -> None:
    pay(open_accounts(lone), 7)
    lone.run("down", "--only", "ledger-0", "queue-0")
    folder = lone.dir / "ledger-0"
    folder.rename(lone.work / "ledger")
    shutil.copytree(lone.dir / "queue-0", folder)

    assert "data of a queue server" in lone.refusal("server", "rebind", "ledger-0")

    shutil.rmtree(folder)
    (lone.work / "ledger").rename(folder)
    assert balance(lone.up()) == 7


def serving_a_root(site: Site, root: Path) -> Site:
    root.mkdir()
    site.up(nodes=1, storage=0, queue=0, ledger=0)
    file = site.dir / "site.toml"
    file.write_text(file.read_text().replace('"node-0"', '"node-0", "storage-0"')
                    + f'[roots]\nstorage-0 = "{root}"\n')
    site.up().run("storage", "put", "-", "plan", input="real")
    return site


def test_a_drill_has_no_root_until_one_is_named(
        empty_site: Site, make_site, tmp_path: Path) -> None:
    root, own = tmp_path / "exports", tmp_path / "own"
    original = serving_a_root(empty_site, root)
    original.run("backup", tmp_path / "backup")
    folder = os.open(root, os.O_RDONLY)
    found = fcntl.fcntl(folder, fcntl.F_GETLK, struct.pack("h30x", fcntl.F_WRLCK))
    os.close(folder)
    assert struct.unpack("h30x", found) == (fcntl.F_UNLCK,)
    drill = make_site()
    advice = 'in place of "?" under [roots]'
    assert advice in drill.run("restore", tmp_path / "backup").stdout
    drill.run("up", "--except", "storage-0")

    assert advice in drill.refusal("server", "rebind", "storage-0")
    original.run("down")
    assert advice in drill.refusal("server", "rebind", "storage-0")
    assert advice in drill.refusal("up")

    own.mkdir()
    file = drill.dir / "site.toml"
    file.write_text(file.read_text().replace('"?"', f'"{own}"'))
    drill.run("server", "rebind", "storage-0")
    drill.up().run("storage", "put", "-", "plan", input="new")
    assert [(place / "plan").read_text() for place in (root, own)] == ["real", "new"]


@pytest.mark.parametrize("kind", ["plain", "through a link", "with no origin"])
def test_a_copy_of_a_stopped_site_serves_its_root_only_at_the_operators_word(
        empty_site: Site, make_site, tmp_path: Path, kind: str) -> None:
    root = tmp_path / "exports"
    original = serving_a_root(empty_site, root)
    original.run("down")
    if kind == "through a link":
        (original.dir / "data").symlink_to(root)
        file = original.dir / "site.toml"
        file.write_text(file.read_text().replace(str(root), "data"))
        original.up().run("down")
    elif kind == "with no origin":
        # As release 0.3.1 left it. The original needs no word.
        (original.dir / "storage-0/origin").unlink()
        original.up().run("down")
        (original.dir / "storage-0/origin").unlink()
    copy = make_site()
    subprocess.run(["cp", "-aT", original.dir, copy.dir], check=True)
    word = copy.dir / "storage-0/not-a-copy"

    assert f"`touch {word}`" in copy.refusal("up")

    word.touch()
    assert copy.up().run("storage", "cat", "plan").stdout == "real"
    assert not word.exists()
    copy.run("down")
    copy.up()


@pytest.mark.parametrize("folder", ["original", "moved earlier", "copy"])
def test_an_accepted_loss_admits_only_the_folder_that_last_served(lone: Site, folder: str) -> None:
    def replace_by_copy() -> None:
        (lone.dir / "ledger-0").rename(lone.work / "old")
        subprocess.run(["cp", "-a", lone.work / "old", lone.dir / "ledger-0"], check=True)

    pay(open_accounts(lone), 7)
    lone.run("down")
    if folder == "moved earlier":
        replace_by_copy()
        lone.up().run("down")
    if folder == "copy":
        replace_by_copy()
    shutil.rmtree(lone.dir / "node-0")
    lone.run("up", "--no-wait", "--except", "ledger-0")
    eventually(lambda: lone.run("shard", "accept-loss", "--yes", check=False).returncode == 0)

    if folder == "copy":
        for _ in range(2):
            assert "is a copy, which may lack confirmed writes" in lone.refusal("up")
        lone.run("server", "rebind", "ledger-0")

    assert balance(lone.up()) == 7
