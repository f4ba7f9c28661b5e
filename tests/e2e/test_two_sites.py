"""A site leaves another's data alone, until an operator says that the other is gone."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from caller import Caller
from conftest import eventually

KINDS = [("postgres", "ledger-0"), ("redis", "queue-0")]


def write(site, server, name):
    words = ("ledger", "open") if server == "ledger-0" else ("queue", "enqueue")
    site.run(*words, name, 1)


def read(site, server, name):
    words = ("ledger", "balance") if server == "ledger-0" else ("queue", "length")
    return site.run(*words, name).stdout.split()[0]


@pytest.mark.parametrize("kind, server", KINDS)
def test_a_second_site_does_not_take_over_a_database(make_site, make_database, kind, server):
    database = f"--{kind}=file:{make_database(kind).start().folder}/url"
    first, second = make_site(), make_site()
    first.run("up", "--nodes=1", database)
    pid = first.parts()[server]["pid"]

    assert "belongs to another site" in second.refusal("up", "--nodes=1", database)

    write(first, server, "one")
    assert first.parts()[server]["pid"] == pid
    first.run("down")
    assert "belongs to another site" in second.refusal("up")

    second.run("server", "rebind", server)
    second.run("up")
    assert read(second, server, "one") == "1"
    assert "belongs to another site" in first.refusal("up")


@pytest.mark.parametrize("kind, server", KINDS)
def test_a_drill_leaves_the_running_originals_database_alone(make_site, make_database,
                                                             kind, server):
    original, drill = make_site(), make_site()
    url = f"file:{make_database(kind).start().folder}/url"
    original.run("up", "--nodes=1", f"--{kind}={url}")
    pid = original.parts()[server]["pid"]
    omitted = original.json("backup", original.work / "backup")["not_covered"]
    drill.run("restore", original.work / "backup")
    drill.run("up", "--except", *omitted)
    for command in (["server", "rebind", server], ["up", "--only", server]):
        assert f'in place of "?" under [{kind}]' in drill.refusal(*command)
    file = drill.dir / "site.toml"
    file.write_text(file.read_text().replace('"?"', f'"{url}"'))

    assert "another server is serving" in drill.refusal("server", "rebind", server)
    shutil.rmtree(drill.dir / server)
    assert "another server is serving" in drill.refusal("up", "--only", server)

    write(original, server, "one")
    assert original.parts()[server]["pid"] == pid
    original.run("down")
    eventually(lambda: drill.run("server", "rebind", server, check=False).returncode == 0)
    drill.run("up", "--only", server)
    assert read(drill, server, "one") == "1"


def copy_site(original, copy):
    """The copy gets ports of its own. A running original may remove a file meanwhile."""
    def copy_if_present(source, target):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy2(source, target)

    shutil.rmtree(copy.dir, ignore_errors=True)
    copy.up(nodes=1).run("down")
    port = re.search(r"port = \d+", (copy.dir / "site.toml").read_text())[0]
    shutil.rmtree(copy.dir)
    # As with a snapshot, its node cannot tell that it is a copy.
    shutil.copytree(original.dir, copy.dir, symlinks=True, copy_function=copy_if_present,
                    ignore=shutil.ignore_patterns("running-*"))
    file = copy.dir / "site.toml"
    file.write_text(re.sub(r"port = \d+", port, file.read_text()))


@pytest.mark.parametrize("kind, server", KINDS)
def test_a_site_and_its_copy_never_share_a_database(make_site, make_database, kind, server):
    original, copy = make_site(), make_site()
    original.run("up", "--nodes=1", f"--{kind}=file:{make_database(kind).start().folder}/url")
    write(original, server, "one")
    pid = original.parts()[server]["pid"]
    copy_site(original, copy)

    assert f"this site is a copy of {original.dir}" in copy.refusal("up")
    write(original, server, "two")
    assert original.parts()[server]["pid"] == pid

    # As if the copy were on another machine, where only the operator can call it a move. The first
    # would be refused anyway, since the database is ahead of its logs.
    original.run("down")
    copy = make_site()  # The first one's log may be torn.
    copy_site(original, copy)
    token = original.dir / server / "token"
    aside = token.rename(original.work / "token")
    word = copy.dir / server / "not-a-copy"
    for command in (["up"], ["server", "rebind", server]):
        assert f"`touch {word}`" in copy.refusal(*command)
    word.touch()
    copy.run("up")
    write(copy, server, "three")
    aside.rename(token)

    assert "belongs to another copy of this site" in original.refusal("up")
    assert read(copy, server, "two") == "1"


@contextlib.contextmanager
def running_from(site, disk):
    site.dir.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", disk, site.dir], check=True)
    try:
        yield
    finally:
        site.run("down", check=False)
        subprocess.run(["sync", "--file-system", site.dir], check=True)
        subprocess.run(["umount", "--lazy", site.dir], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_an_image_of_a_sites_disk_gets_the_database_only_on_the_operators_word(
        empty_site, make_database):
    site, disk, image = empty_site, empty_site.work / "disk", empty_site.work / "image"
    subprocess.run(["mkfs.ext4", "-q", disk, "2G"], check=True)
    with running_from(site, disk):
        site.up(nodes=1, redis=f"file:{make_database('redis').start().folder}/url")
        write(site, "queue-0", "one")
    subprocess.run(["cp", "--sparse=always", disk, image], check=True)

    with running_from(site, image):
        word = Path(re.search("`touch (.*)`", site.refusal("up"))[1])
    with running_from(site, disk):
        site.run("up")

    with running_from(site, image):
        word.touch()
        site.run("up", "--no-wait")
        eventually(lambda: not word.exists(), "the take-over, which uses the word up")


def stop_as_the_first_release_did(site, database, server):
    site.run("down")
    (site.dir / server / "token").unlink()
    if database.kind == "postgres":
        database.sql("DELETE FROM ledger_0.versions WHERE owner = 'site'")
    else:
        url = f"redis://default:{database.password}@{database.address}"
        subprocess.run(["redis-cli", "-u", url, "-e", "HDEL", "perdure:{queue-0}:versions", "site"],
                       check=True)


def old_site(site, database, server):
    site.run("up", "--nodes=1", f"--{database.kind}=file:{database.folder}/url")
    write(site, server, "one")
    stop_as_the_first_release_did(site, database, server)
    return site


@pytest.mark.parametrize("kind, server", KINDS)
@pytest.mark.parametrize("since", ["stopped", "run-since", "upgraded"])
def test_a_copy_of_a_site_of_the_first_release_leaves_its_database_alone(
        make_site, make_database, kind, server, since):
    database = make_database(kind).start()
    original, copy = old_site(make_site(), database, server), make_site()
    copy_site(original, copy)
    if since == "run-since":
        original.run("up")
        stop_as_the_first_release_did(original, database, server)
    if since == "upgraded":
        original.run("up")
        original.run("down")

    assert "may be a copy" in copy.refusal("up")

    move(original)
    original.run("up")
    assert read(original, server, "one") == "1"


def test_such_a_site_moves_to_another_disk_on_its_operators_word(make_site, make_database):
    original, moved = old_site(make_site(), make_database("redis").start(), "queue-0"), make_site()
    copy_site(original, moved)

    Path(re.search("`touch (.*)`", moved.refusal("up"))[1]).touch()

    moved.run("up")
    assert read(moved, "queue-0", "one") == "1"


def test_a_site_keeps_its_database_through_a_new_key(empty_site, make_database):
    site = empty_site.up(nodes=1, redis=f"file:{make_database('redis').start().folder}/url")
    write(site, "queue-0", "one")
    for step in ("add", "use", "retire"):
        site.run("key", step)
    site.kill()

    site.run("up")

    assert read(site, "queue-0", "one") == "1"


def test_a_folder_of_another_site_serves_only_after_a_rebind(make_site):
    first, second = make_site().up(nodes=1), make_site()
    # Each start raises the ballot that the ledger will take for the lowest that may call it.
    for _ in range(3):
        first.kill()
        first.run("up")
    with Caller(first, "opener", "--grant", "ledger-0") as opener:
        opener.must(opener.ask("attach", "ledger-0"), "open_account", 1, "one")
    first.run("down")
    shutil.copytree(first.dir / "ledger-0", second.dir / "ledger-0")

    assert "has served another site" in second.refusal("up", "--nodes=1")

    eventually(lambda: second.run("server", "rebind", "ledger-0", check=False).returncode == 0)
    second.run("up")
    with Caller(second, "opener", "--grant", "ledger-0") as opener:
        opener.must(opener.ask("attach", "ledger-0"), "open_account", 1, "two")
    assert read(second, "ledger-0", "one") == "1"


def site_with_foreign_names(make_site, has_same_key=False):
    first, second = make_site().up(nodes=1), make_site().up(nodes=1)
    write(second, "ledger-0", "one")
    second.run("down")
    first.run("server", "retire", "ledger-0", "--yes")
    eventually(lambda: (first.dir / "names-0/cache").exists(), "the saving of the table")
    first.run("down")
    shutil.rmtree(second.dir / "names-0")
    shutil.copytree(first.dir / "names-0", second.dir / "names-0")
    if has_same_key:
        shutil.copy(first.dir / "key", second.dir)
    return second


@pytest.mark.parametrize("kind", ["stamped", "no-manifest", "same-key"])
def test_another_sites_table_of_names_is_not_believed(make_site, kind):
    site = site_with_foreign_names(make_site, has_same_key=kind == "same-key")
    if kind == "no-manifest":
        (site.dir / "names-0/manifest").unlink()

    site.run("up")

    assert read(site, "ledger-0", "one") == "1"


def test_nor_while_the_control_store_cannot_be_read(make_site):
    site = site_with_foreign_names(make_site)
    binding = site.dir / "control/bindings/queue-0.item"
    sound = binding.read_bytes()
    binding.write_text("junk")
    site.run("up", "--only", "names-0", "--only", "node-0", "--no-wait")
    eventually(lambda: "is another site's table" in (site.dir / "names-0/log").read_text())

    binding.write_bytes(sound)
    site.run("up")

    assert read(site, "ledger-0", "one") == "1"


def await_table(site, node):
    eventually(lambda: (table := site.dir / node / "names").exists()
               and b"ledger-0" in table.read_bytes(), "the saving of the table")


@pytest.mark.parametrize("part, loss", [("names-0", "empty"), ("node-0", "empty"),
                                        ("names-0", "away")])
def test_nor_if_only_the_other_parts_know_better(make_site, part, loss):
    other, site = make_site().up(nodes=1), make_site().up(nodes=1)
    write(site, "ledger-0", "one")
    for one in (other, site):
        await_table(one, "node-0")
        one.run("down")
    table = "cache" if part == "names-0" else "names"
    for file in (table, "manifest"):
        shutil.copy(other.dir / part / file, site.dir / part)
    if loss == "empty":
        shutil.rmtree(site.dir / "control/bindings")
    else:
        (site.dir / part / "manifest").unlink()
        (site.dir / "control/bindings/queue-0.item").write_text("junk")

    site.run("up", "--no-wait")

    eventually(lambda: "is another site's table" in (site.dir / part / "log").read_text())
    assert read(site, "ledger-0", "one") == "1"


def move(site):
    site.dir = site.dir.rename(site.dir.with_name("moved"))
    site.env["PERDURE_DIR"] = str(site.dir)


def test_a_site_that_has_moved_starts_before_its_etcd(empty_site):
    site = empty_site.up(nodes=3)
    write(site, "ledger-0", "one")
    site.run("down")
    move(site)

    site.run("up", "--only", "names-*")
    site.run("up")

    assert read(site, "ledger-0", "one") == "1"


def test_a_node_that_has_moved_keeps_a_table_that_it_cannot_check(lone):
    write(lone, "ledger-0", "one")
    await_table(lone, "node-0")
    lone.run("down")
    move(lone)
    shutil.rmtree(lone.dir / "names-0")
    (lone.dir / "control/bindings/queue-0.item").write_text("junk")
    lone.run("up", "--only", "node-0")

    shutil.rmtree(lone.dir / "control/bindings")
    lone.run("up", "--only", "names-0", "--only", "ledger-0")

    assert read(lone, "ledger-0", "one") == "1"


def test_a_part_that_was_stopped_during_a_rotation_does_not_doubt_its_names(empty_site):
    site = empty_site.up(nodes=3)
    write(site, "ledger-0", "one")
    site.run("down")
    for step in ("add", "use", "retire"):
        site.run("key", step)

    site.run("up", "--except", "etcd-0", "--except", "etcd-1")

    assert read(site, "ledger-0", "one") == "1"
    assert "table" not in (site.dir / "names-0/log").read_text()
