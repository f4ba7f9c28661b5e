"""`perdure backup` and `perdure restore`."""

import json
import random
import re
import shutil
import subprocess

import pytest
from conftest import eventually
from disks import MIB
from injection import Kills, run_with_fault
from large_files import Readers, put
from payments import PAYER, assert_paid_once, open_accounts
from site_files import edit


def pieces_of(backup):
    return sorted(backup.glob("pieces/*/*"), key=lambda piece: piece.stat().st_size)


def balance(site, account):
    return int(site.run("ledger", "balance", account).stdout.split()[0])


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


@pytest.fixture
def backed_up(site, backup):
    """A running site, whose backup has a sleeping process and one transfer."""
    open_accounts(site).run("ledger", "transfer", "customer", "carrier", 7)
    site.run("run", "--detach", "--name", "sleeper", "--", "sleep", 1000)
    site.run("backup", backup)
    return site


def test_each_payment_is_made_once_in_the_first_site_and_in_the_restored(site, make_site, backup):
    open_accounts(site).run("run", "--detach", "--name", "pay", "--count", 8, "--grant", "ledger-0",
                            "--checkpoint-every", 0.5, "--", PAYER, 400)
    site.wait_for_lines("pay-0", 50)

    assert site.json("backup", backup)["not_covered"] == {}
    restored = make_site()
    restored.run("restore", backup)

    for one in (restored.up(), site):
        for index in range(8):
            assert_paid_once(one, f"pay-{index}", 400)


def test_a_restored_server_can_be_held_back(backed_up, make_site, backup):
    restored = make_site()
    restored.run("restore", backup)

    restored.run("up", "--except", "ledger-0")

    assert restored.parts()["ledger-0"]["state"] == "stopped"
    assert balance(restored.up(), "carrier") == 7


def test_a_server_that_is_held_back_does_not_run_for_a_moment(empty_site):
    def starts():
        logs = "".join(log.read_text() for log in empty_site.dir.glob("node-*/log"))
        return logs.count("ledger-0 runs here as incarnation")
    empty_site.up(nodes=3, storage=0, queue=0, replicated=True).run("down")
    before = starts()
    # Each lookup in the server's folder delays the command's stop.
    plain = empty_site.command
    empty_site.command = ["strace", "-E", "LSAN_OPTIONS=detect_leaks=0", "--output=/dev/null",
                          f"--trace-path={empty_site.dir}/ledger-0/stopped",
                          "--inject=openat:delay_enter=1s", *plain]

    empty_site.run("up", "--except", "ledger-0")

    empty_site.command = plain
    assert starts() == before > 0
    assert empty_site.up().parts()["ledger-0"]["state"] == "running"


def test_a_backup_copies_only_what_is_new_and_needs_no_dead_node(site, make_site, backup):
    data = random.Random(1).randbytes(12 * MIB)
    (site.work / "data").write_bytes(data)
    (site.work / "other").write_bytes(data[::-1])
    site.run("storage", "put", "data", "/kept")
    site.run("storage", "put", "other", "/removed")
    first = site.json("backup", backup)
    site.run("storage", "rm", "/removed")
    site.kill(site.parts()["storage-0"]["replicated"]["node"])

    second = site.json("backup", backup)

    assert first["new_bytes"] >= 24 * MIB > second["new_bytes"]
    assert sum(piece.stat().st_size - 16 for piece in pieces_of(backup)) == second["bytes"]
    restored = make_site()
    restored.run("restore", backup)
    restored.up().run("storage", "get", "/kept", "got")
    assert (restored.work / "got").read_bytes() == data
    assert "removed" not in restored.run("storage", "ls", "/").stdout


@pytest.mark.parametrize("is_bundled", [False, True])
def test_a_restored_process_reads_the_rest_of_a_file_that_it_had_mapped(site, make_site, backup,
                                                                        is_bundled):
    old = random.Random(2).randbytes(20 * MIB)
    put(site, old)
    place = (site.work / "matrix", "--bundle", site.work) if is_bundled else ("/data/matrix",)
    readers = Readers(site, place[0], old, *place[1:])
    put(site, bytes(MIB))
    site.run("backup", backup)
    site.kill()

    readers.site = make_site()
    readers.site.run("restore", backup)
    readers.site.up()

    readers.read(19)


def test_machines_that_are_restored_one_by_one_make_one_site(backed_up, make_site, backup):
    text = re.sub(r"\nid = .*", "", (backed_up.dir / "site.toml").read_text())
    machines = [make_site() for _ in range(4)]
    for machine in machines:
        machine.dir.mkdir()
        (machine.dir / "site.toml").write_text(text)
    assert "is in use" in machines[0].refusal("restore", backup, "--machine", "machine-0")
    backed_up.kill()

    for number, machine in enumerate(machines):
        machine.run("restore", backup, "--machine", f"machine-{number}")
    for number, machine in enumerate(machines):
        machine.run("up", "--machine", f"machine-{number}")

    machines[0].wait_for_state("sleeper", "running")
    assert balance(machines[3], "carrier") == 7


def test_two_such_restores_at_the_same_addresses_do_not_mix(backed_up, make_site, backup):
    text = re.sub(r"\nid = .*", "", (backed_up.dir / "site.toml").read_text())
    backed_up.kill()
    drill, real = make_site(), make_site()
    for site in (drill, real):
        site.dir.mkdir()
        (site.dir / "site.toml").write_text(text)
        for number in range(4):
            site.run("restore", backup, "--machine", f"machine-{number}")
    drill.up().run("ledger", "transfer", "customer", "carrier", 700)
    eventually(lambda: len(list(drill.dir.glob("node-0/store/birth-*"))) == 4)
    drill.run("down")
    shutil.rmtree(real.dir / "node-0")
    (drill.dir / "node-0").rename(real.dir / "node-0")
    shutil.rmtree(drill.dir)

    eventually(lambda: "node-0 holds a store from another" in real.run("up", check=False).stderr)

    assert eventually(lambda: real.run("ledger", "balance", "carrier", check=False).stdout) == "7\n"


def test_a_restored_site_never_mixes_with_the_first(backed_up, make_site, backup):
    assert "a site is running there" in backed_up.refusal("restore", backup)
    backed_up.run("down")
    assert "is not empty" in backed_up.refusal("restore", backup)
    assert "is not running" in backed_up.refusal("backup", backup)
    restored = make_site()
    restored.run("restore", backup)

    assert (restored.dir / "key").read_text() != (backed_up.dir / "key").read_text()
    shutil.rmtree(restored.dir / "node-1")
    shutil.copytree(backed_up.dir / "node-1", restored.dir / "node-1")
    assert "is another site's" in restored.refusal("up", "--only", "node-1")
    assert balance(backed_up.up(), "carrier") == 7


def test_a_damaged_backup_is_refused_and_the_next_mends_it(backed_up, make_site, backup):
    restored = make_site()

    def assert_refused(cause):
        assert cause in restored.refusal("backup", "--verify", backup)
        assert cause in restored.refusal("restore", backup)
        assert not list(restored.dir.glob("*"))

    pieces = pieces_of(backup)
    for file in (backup / "manifest", pieces[0], pieces[len(pieces) // 2], pieces[-1]):
        sound = file.read_bytes()
        for damaged in (sound[:len(sound) // 2], bytes([sound[0] ^ 1]) + sound[1:]):
            file.write_bytes(damaged)
            assert_refused("fails its checksum")
        file.unlink()
        assert_refused("not finished" if file.name == "manifest" else "is missing")
        file.write_bytes(sound)

    for piece in pieces:
        piece.write_bytes(b"")
    backed_up.run("backup", backup)
    assert "is whole" in restored.run("backup", "--verify", backup).stdout


def test_a_blob_that_is_lost_is_named_and_the_rest_is_restored(lone, make_site, backup, tmp_path):
    lone.run("run", "--name", "old", "--", "sh", "-c",
             "head -c 1M /dev/urandom >> /perdure/journal/j")
    # Its journal is short enough to be in the log. It shares the blobs of its program.
    lone.run("run", "--name", "new", "--", "sh", "-c", "echo kept >> /perdure/journal/j")
    lone.run("backup", tmp_path / "whole")
    lone.run("down")
    subprocess.run(["shred", "--exact", "-n1", lone.dir / "node-0/store/blobs-1.data"], check=True)
    lone.run("up")

    assert "damaged" not in lone.json("backup", tmp_path / "whole")
    for _ in range(2):
        assert "the process old" in lone.json("backup", backup)["damaged"]
    restored = make_site()
    restored.run("restore", backup)
    restored.run("up", *[f"--except={name}" for name in lone.json("backup", backup)["not_covered"]])

    assert restored.run("journal", "new", "j").stdout == "kept\n"
    assert "old" in restored.refusal("journal", "old", "j")
    restored.run("rm", "--purge", "old")


def test_a_lost_blob_does_not_cost_a_backup_that_has_an_earlier_state(lone, backup):
    lone.run("backup", backup)
    lone.run("run", "--name", "old", "--", "sh", "-c",
             "head -c 1M /dev/urandom >> /perdure/journal/j")
    lone.run("down")
    subprocess.run(["shred", "--exact", "-n1", lone.dir / "node-0/store/blobs-1.data"], check=True)
    lone.run("up")

    assert "name another folder" in lone.refusal("backup", backup)


def test_a_blob_that_its_owner_has_lost_comes_from_another_replica(site, make_site, backup):
    site.run("run", "--name", "old", "--", "sh", "-c", "seq 200000 >> /perdure/journal/j")
    owner = site.processes()["old"]["node"]
    site.run("down")
    subprocess.run(["shred", "--exact", "-n1", site.dir / owner / "store/blobs-1.data"], check=True)
    site.run("up")

    assert "damaged" not in site.json("backup", backup)

    restored = make_site()
    restored.run("restore", backup)
    assert restored.up().run("journal", "old", "j").stdout.split()[-1] == "200000"


def test_a_backup_that_is_killed_leaves_the_last_one_whole(backed_up, backup):
    before = set(pieces_of(backup))
    backed_up.run("ledger", "transfer", "customer", "carrier", 1)

    with backed_up.start("backup", backup, stdout=subprocess.DEVNULL) as command:
        eventually(lambda: set(backup.glob("pieces/??/*")) - before, "a new piece")
        command.kill()

    backed_up.run("backup", "--verify", backup)
    backed_up.run("ledger", "transfer", "customer", "carrier", 1)


def test_a_site_that_was_founded_afresh_leaves_the_lost_ones_backup_alone(backed_up, backup):
    before = pieces_of(backup), (backup / "manifest").read_bytes()
    backed_up.run("down")
    shutil.rmtree(backed_up.dir)

    assert "of another site" in backed_up.up(nodes=1).refusal("backup", backup)

    assert (pieces_of(backup), (backup / "manifest").read_bytes()) == before


def test_a_backup_that_lacks_a_server_does_not_replace_one_that_has_it(backed_up, make_site,
                                                                       backup):
    backed_up.run("down", "--only", "ledger-0")
    edit(backed_up, "\nshards =", '\npinned = ["ledger-0"]\nshards =')
    backed_up.run("server", "rebind", "ledger-0")
    backed_up.up()

    assert "has ledger-0, and a new one would not" in backed_up.refusal("backup", backup)

    restored = make_site()
    restored.run("restore", backup)
    assert balance(restored.up(), "carrier") == 7


@pytest.mark.parametrize("cause", ["had its loss accepted", "went back"])
def test_a_site_that_has_lost_work_leaves_the_backup_that_has_it_alone(lone, backup, cause):
    lone.run("down")
    earlier = shutil.copytree(lone.dir, lone.work / "earlier", symlinks=True)
    lone.up().run("run", "--mount", "/data=storage-0", "--", "sh", "-c",
                  "for n in $(seq 100); do echo $n >> /data/notes; done")
    lone.run("backup", backup)
    before = (backup / "manifest").read_bytes()
    lone.run("down")
    if cause == "went back":
        shutil.rmtree(lone.dir)
        earlier.rename(lone.dir)
    else:
        shutil.rmtree(lone.dir / "node-0")
        lone.run("up", "--no-wait")
        eventually(lambda: lone.run("shard", "accept-loss", "--yes", check=False).returncode == 0)

    assert cause in lone.up().refusal("backup", backup)

    assert (backup / "manifest").read_bytes() == before
    lone.run("backup", "--verify", backup)
    lone.run("backup", lone.work / "another")


def test_a_site_that_went_back_is_refused_however_long_its_logs_have_grown(lone, backup):
    lone.run("down")
    earlier = shutil.copytree(lone.dir, lone.work / "earlier", symlinks=True)
    open_accounts(lone.up()).run("backup", backup)
    lone.run("down")
    shutil.rmtree(lone.dir)
    earlier.rename(lone.dir)
    for _ in range(3):
        lone.up().run("down")
    open_accounts(lone.up())

    assert "the site went back" in lone.refusal("backup", backup)


@pytest.mark.parametrize("command", ["rebind", "retire"])
def test_the_backup_of_data_that_was_given_up_is_left_alone(backed_up, backup, command):
    before = pieces_of(backup)
    backed_up.run("down", "--only", "ledger-0")
    backed_up.run("server", command, "ledger-0", "--yes")

    assert "has given that data up" in backed_up.refusal("backup", backup)

    assert set(pieces_of(backup)) == set(before)


def test_a_disk_that_fails_for_a_while_costs_no_backup(backed_up, backup):
    manifest = backup / "manifest"
    before = manifest.read_bytes()
    unread = run_with_fault(backed_up, "read", "error=EIO", "backup", backup, paths=(manifest,))
    assert "Input/output error" in unread.stderr and manifest.read_bytes() == before

    failed = run_with_fault(backed_up, "read,write", "error=EIO", "backup", backup,
                            paths=tuple(pieces_of(backup)))

    assert "Input/output error" in failed.stderr
    backed_up.run("backup", "--verify", backup)


def test_pieces_whose_sync_has_failed_are_written_again(site, backup):
    (site.work / "data").write_bytes(random.Random(3).randbytes(4 * MIB))
    site.run("storage", "put", "data", "/kept")
    failed = run_with_fault(site, "syncfs", "error=EIO", "backup", backup, paths=(backup,))
    assert "cannot sync" in failed.stderr

    repeat = site.json("backup", backup)

    assert repeat["new_bytes"] >= repeat["bytes"]


def test_a_restore_asks_for_the_id_to_be_added_to_a_read_only_site_file(backed_up, backup):
    file = backed_up.dir / "site.toml"
    text = re.sub(r"\nid = .*", "", file.read_text())
    backed_up.kill()
    shutil.rmtree(backed_up.dir)
    backed_up.dir.mkdir()
    file.write_text(text)
    file.chmod(0o444)

    assert "add this line" in backed_up.run("restore", backup).stdout

    assert balance(backed_up.up(), "carrier") == 7


@pytest.mark.parametrize("is_still_full", [False, True])
def test_a_full_disk_is_rid_of_what_failed_backups_left(backed_up, backup, is_still_full):
    leftover = backup / "pieces/00" / ("0" * 32)
    leftover.parent.mkdir(exist_ok=True)
    leftover.write_text("of a backup that was killed")

    done = run_with_fault(backed_up, "syncfs", "error=ENOSPC:when=1" + "+" * is_still_full,
                          "backup", backup, paths=(backup,))

    assert (done.returncode != 0) == is_still_full and not leftover.exists()
    backed_up.run("backup", "--verify", backup)


@pytest.mark.parametrize("call", ["rename", "fsync", "syncfs"])
def test_a_restore_that_is_killed_starts_nothing_until_a_repeat(lone, make_site, backup, call):
    lone.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    omitted = lone.json("backup", backup)["not_covered"]
    lone.run("down")
    site = make_site()
    for _ in (kills := Kills(call)):
        kills.run(site, "restore", backup)

        if any(site.dir.glob("*/*.intent")):
            for command in ("up", "status"):
                assert "`perdure restore` has not finished" in site.refusal(command)
            site.run("restore", backup)
        elif not (site.dir / "site.toml").exists():
            assert not any(site.dir.glob("*-0"))
            site.run("restore", backup)

        site.run("up", "--except", *omitted)
        assert site.run("journal", "job", "notes").stdout == "kept\n"
        site.kill()
        shutil.rmtree(site.dir)


def test_a_folder_with_other_files_is_left_alone(lone):
    (lone.work / "manifest").write_text("mine")

    assert "something other than a backup" in lone.refusal("backup", lone.work)
    assert [file.read_text() for file in lone.work.iterdir()] == ["mine"]


def test_pinned_servers_are_named_and_wait_for_a_rebind(lone, make_site, backup):
    open_accounts(lone).run("run", "--detach", "--name", "sleeper", "--", "sleep", 1000)
    assert "It does not cover ledger-0: it is pinned" in lone.run("backup", backup).stdout
    lone.run("ledger", "transfer", "customer", "carrier", 7)
    lone.run("down")
    restored = make_site()
    omitted = json.loads(restored.run("backup", "--verify", "--json", backup).stdout)["not_covered"]
    assert sorted(omitted) == ["ledger-0", "queue-0", "storage-0"]

    advice = re.findall(r"(?m)^  perdure (.*)", restored.run("restore", backup).stdout)
    assert [line.replace(" --except", "").split() for line in advice] == [
        ["up", *omitted], *(["server", "rebind", server] for server in omitted), ["up"]]
    shutil.copytree(lone.dir / "ledger-0", restored.dir / "ledger-0", dirs_exist_ok=True)

    restored.run("up", "--except", *omitted)
    restored.wait_for_state("sleeper", "running")
    for server in omitted:
        assert f"perdure server rebind {server}" in restored.refusal("up", "--only", server)
        restored.run("server", "rebind", server)
    assert balance(restored.up(), "carrier") == 7


def test_a_rebind_takes_effect_before_a_restored_site_has_started(lone, make_site, backup):
    omitted = open_accounts(lone).json("backup", backup)["not_covered"]
    lone.run("down")
    restored = make_site()
    restored.run("restore", backup)
    shutil.copytree(lone.dir / "ledger-0", restored.dir / "ledger-0", dirs_exist_ok=True)

    for server in omitted:
        restored.run("server", "rebind", server)

    assert balance(restored.up(), "carrier") == 0


def test_a_rebound_folder_does_not_make_the_restored_node_look_old(lone, make_site, backup):
    lone.run("down")
    omitted = open_accounts(lone.up()).json("backup", backup)["not_covered"]
    lone.run("down")
    restored = make_site()
    restored.run("restore", backup)
    restored.run("up", "--except", *omitted)
    for server in omitted:
        shutil.copytree(lone.dir / server, restored.dir / server, dirs_exist_ok=True)
        restored.run("server", "rebind", server)

    restored.run("down")

    assert balance(restored.up(), "carrier") == 0
