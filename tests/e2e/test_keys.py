"""`perdure key add`, `use` and `retire`, on one host and on several."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest
from bank import assert_nothing_lost, expect_payments, start_bank
from conftest import BUILD, PERDURE, PROGRAMS, eventually
from etcd_members import read_etcd
from hosts import Hosts
from payments import open_accounts


def rotate(site, *options):
    for step in ("add", "use", "retire"):
        site.run("key", step, *options)


def held(site):
    return {(part["in_use"], part["new"], part["old"])
            for part in site.json("key", "list")["parts"]}


def copy_of(site, make_site):
    """Another machine's view: it has the site's file, and the key as it is now."""
    other = make_site()
    other.dir.mkdir()
    for name in ("site.toml", "key"):
        shutil.copy(site.dir / name, other.dir)
    return other


def test_a_rotation_disturbs_nothing_and_the_old_key_then_gets_nowhere(empty_site, make_site):
    site = start_bank(empty_site, 4)
    site.run("pause", "pay-5")
    thief = copy_of(site, make_site)
    eventually(lambda: (site.dir / "etcd-0/key.pem").exists())
    shutil.copytree(site.dir / "etcd-0", thief.work / "etcd-0", ignore=lambda _, names: [
        name for name in names if not name.endswith(".pem")])
    old_key = (site.dir / "key").read_text().strip()
    pids = {name: part["pid"] for name, part in site.parts().items() if part["kind"] != "etcd"}

    with site.start("logs", "-f", "pay-0") as own, thief.start("logs", "-f", "pay-0") as stolen:
        try:
            assert own.stdout.readline() and stolen.stdout.readline()
            rotate(site)
            lines = site.run("logs", "pay-0").stdout.count("\n")
            assert all(own.stdout.readline().startswith(f"{n} ") for n in range(1, lines + 20))
            for command in (("ps",), ("ledger", "balance", "carrier"), ("key", "add")):
                assert "key" in thief.refusal(*command)
            assert "key" in stolen.communicate(timeout=60)[1] and stolen.returncode > 0
        finally:
            own.kill()
            stolen.kill()

    assert len(held(site)) == 1 and old_key not in (site.dir / "key").read_text()
    assert pids.items() <= {name: part["pid"] for name, part in site.parts().items()}.items()
    assert read_etcd(site).status == 200
    for name in ("cert.pem", "key.pem"):
        shutil.copy(thief.work / "etcd-0" / name, site.work)
    with pytest.raises(OSError):
        read_etcd(site, certificates=site.work)
    assert site.run("run", "--", "cat", site.dir / "key", check=False).stdout == ""

    site.kill()
    site.up()
    site.run("resume", "--detach", "pay-5")
    assert_nothing_lost(site)


def test_steps_out_of_order_are_refused_and_each_can_be_repeated(lone):
    (first,) = held(lone)
    assert "`perdure key add` makes one" in lone.refusal("key", "use")
    assert "'rack-9' is no machine" in lone.refusal("key", "add", "--without", "rack-9")
    lone.run("key", "add")
    assert "`perdure key use` first" in lone.refusal("key", "retire")
    lone.run("key", "add", "--undo")
    assert held(lone) == {first}

    for step in ("add", "use", "retire"):
        lone.run("key", step)
        (after,) = held(lone)
        lone.run("key", step)
        assert held(lone) == {after}
        if step == "use":
            assert after[2] == first[0] and "unfinished" in lone.refusal("key", "add")


def test_a_frozen_part_holds_a_rotation_up_and_a_stopped_site_does_not(lone):
    lone.run("key", "add")
    os.kill(lone.parts()["ledger-0"]["pid"], signal.SIGSTOP)
    assert "ledger-0" in lone.refusal("key", "use")
    lone.run("down")

    rotate(lone)

    assert len(held(lone.up())) == 1


def test_a_server_that_the_sites_file_lacks_gets_the_key_too(lone):
    command = [BUILD / "bin/docks-server", "--name", "docks-0"]
    with subprocess.Popen(command, env=lone.env, stderr=subprocess.PIPE, text=True) as server:
        try:
            assert "registered" in server.stderr.readline()

            rotate(lone)

            assert "docks-0" in lone.run("key", "list").stdout and len(held(lone)) == 1
            lone.run("run", "--grant", "docks-0", "--", BUILD / "bin/docks-book", "red", 9)
        finally:
            server.kill()


def test_a_thief_who_poses_as_a_part_never_gets_the_new_key(lone, make_site):
    thief = copy_of(lone, make_site)
    stolen = (thief.dir / "key").read_text()
    command = [BUILD / "bin/docks-server", "--name", "docks-0"]
    with subprocess.Popen(command, env=thief.env, stderr=subprocess.PIPE, text=True) as server:
        try:
            assert "registered" in server.stderr.readline()

            assert "docks-0" in lone.run("key", "add").stderr
            assert "docks-0" in lone.refusal("key", "use")
            for step in ("use", "retire"):
                lone.run("key", step, "--without", "docks-0")

            assert (thief.dir / "key").read_text() == stolen and "key" in thief.refusal("ps")
        finally:
            server.kill()


def test_a_crash_in_the_middle_of_each_step_loses_nothing(empty_site):
    site = start_bank(empty_site, 3)
    for step in ("add", "use", "retire"):
        before = (site.dir / "key").read_text().split()
        with site.start("key", step) as command:
            while (site.dir / "key").read_text().split() == before:
                assert command.poll() is None, command.stderr.read()
            command.kill()
        if step == "use":
            site.kill()
            site.up()
        expect_payments(site)
        if step != "add":
            site.run("key", step)

    assert [keys[1:] for keys in held(site)] == [(None, None)]
    assert_nothing_lost(site)


@contextlib.contextmanager
def machines_with(extras, tmp_path, make_site):
    """Each has its own network stack, folder and key file, and those parts beside its node."""
    if os.geteuid() != 0:
        pytest.skip("needs root")
    with Hosts(tmp_path, len(extras)) as hosts, contextlib.ExitStack() as running:
        text = "version = 1\nshards = 8\n" + "".join(
            f'[[machine]]\nname = "m{n}"\nrack = "r{n}"\nhost = "{host}"\nport = 11000\n'
            f'parts = ["node-{n}", {extras[n]}]\n' for n, host in enumerate(hosts.addresses))
        sites = [make_site() for _ in hosts.addresses]
        for number, site in enumerate(sites):
            site.dir.mkdir()
            (site.dir / "site.toml").write_text(text)
            shutil.copy(tmp_path / "key", site.dir)
            site.command = hosts.on(hosts.addresses[number], PERDURE)
            # While its namespace lasts. Nothing may dial these addresses from outside it.
            running.callback(shutil.rmtree, site.dir)
            running.callback(site.tear_down)
            site.run("up", "--machine", f"m{number}")
        eventually(lambda: all(part["state"] == "running" for part in sites[0].parts().values()))
        yield sites


@pytest.fixture
def machines(tmp_path, make_site):
    extras = ['"ledger-0", "names-0", "etcd-0"', '"coordinator-0", "etcd-1"', '"names-1"',
              '"queue-0", "etcd-2", "coordinator-1"']
    with machines_with(extras, tmp_path, make_site) as sites:
        yield sites


def test_a_server_that_has_moved_does_not_answer_for_its_old_machine(tmp_path, make_site):
    extras = ['"names-0", "etcd-0", "coordinator-0"', '"queue-0"']
    with machines_with(extras, tmp_path, make_site) as (site, away):
        site.run("queue", "enqueue", "jobs", "one")
        away.run("down", "--machine", "m1")
        (away.dir / "queue-0").rename(site.dir / "queue-0")
        moved = site.dir / "moved.toml"
        text = (site.dir / "site.toml").read_text().replace(', "queue-0"', "")
        moved.write_text(text.replace('"node-0"', '"node-0", "queue-0"'))
        with site.start("serve", "queue", "--name", "queue-0", "--site", moved) as server:
            try:
                eventually(lambda: server.poll() is not None or any(
                    part["name"] == "queue-0" and part["in_use"]
                    for part in site.json("key", "list")["parts"]))
                assert server.poll() is None, server.stderr.read()
                site.run("key", "add")

                assert "m1: none of its parts answers" in site.refusal("key", "use")
            finally:
                server.kill()


def test_machines_get_the_key_and_one_that_was_off_is_told_the_way_back(machines):
    site, away = machines[0], machines[3]
    open_accounts(site).run("run", "--detach", "--name", "pay", "--count", 6, "--grant",
                            "ledger-0", "--", PROGRAMS / "payer", 10**6)
    expect_payments(site)
    assert all(part["version"] and part["state"] == "running" for part in site.parts().values())

    away.run("down", "--machine", "m3")
    assert "m3: none of its parts answers" in site.run("key", "add").stderr
    assert "lacks key" in site.refusal("key", "use", "--without", "r3")
    for other in machines[1:3]:
        shutil.copy(site.dir / "key", other.dir)
    assert "m3: none of its parts answers" in machines[1].refusal("key", "use")
    machines[1].run("key", "use", "--without", "r3")
    assert "m3" in machines[2].refusal("key", "retire")
    assert "Copy" in machines[2].run("key", "retire", "--without", "m3").stderr
    expect_payments(site)
    assert len({(one.dir / "key").read_text().strip() for one in machines[:3]}) == 1

    assert "copy the key file of m0" in away.refusal("up", "--machine", "m3")
    assert site.parts()["node-3"]["state"] == "locked-out"
    assert "copy of another's key file" in away.refusal("key", "add")
    shutil.copy(site.dir / "key", away.dir)
    eventually(lambda: len(held(site)) == 1)

    machines[1].kill()
    # Now etcd and every shard need the machine that was off.
    eventually(lambda: site.run("undrain", "r0", check=False).returncode == 0)
    assert_nothing_lost(site)


def test_a_machine_that_missed_two_steps_is_caught_up_by_the_last(machines):
    site, away = machines[0], machines[2]
    away.run("down", "--machine", "m2")
    site.run("key", "add")
    after_add = (site.dir / "key").read_text()
    for other in (machines[1], machines[3]):
        (other.dir / "key").write_text(after_add)
    site.run("key", "use", "--without", "m2")
    assert "the parts have started, but" in away.refusal("up", "--machine", "m2")
    (away.dir / "key").write_text(after_add)

    site.run("key", "retire")

    assert len(held(site)) == 1
    assert len({(one.dir / "key").read_text().strip() for one in machines}) == 1

    # One that had the new key, and missed the rest, can be called but cannot call.
    away.run("down", "--machine", "m2")
    (away.dir / "key").write_text(after_add)
    assert "copy the key file" in away.refusal("up", "--machine", "m2")
    assert site.parts()["node-2"]["state"] == "locked-out"
    site.run("key", "retire")
    assert len(held(site)) == 1


def test_a_key_that_is_dropped_leaves_the_files_that_it_was_copied_to(machines):
    site = machines[0]
    before = (site.dir / "key").read_text().strip()
    site.run("key", "add")
    for other in machines[1:]:
        (other.dir / "key").write_text((site.dir / "key").read_text())

    site.run("key", "add", "--undo")

    assert {(one.dir / "key").read_text().strip() for one in machines} == {before}
