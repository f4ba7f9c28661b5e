"""`status`, `ps --stuck`, the dashboard and the alerts' metrics give one judgement of health."""

import os
import re
import signal
import subprocess

import pytest
from conftest import PROGRAMS, eventually
from health import pairs


@pytest.mark.pinned
def test_frozen_and_dead_parts_are_problems_until_they_are_back(site, expect):
    ledger = site.parts()["ledger-0"]["pid"]
    os.kill(ledger, signal.SIGSTOP)
    site.kill("etcd-1", "names-2")

    expect(("server-down", "ledger-0"), ("etcd-down", "etcd-1"), ("names-down", "names-2"))
    assert "ledger-0: it is frozen" in site.run("status").stdout
    assert "Nothing is stuck" not in site.run("ps", "--stuck").stderr

    os.kill(ledger, signal.SIGCONT)
    site.run("up")
    expect()


@pytest.mark.pinned
def test_a_lost_quorum_is_no_recovery_and_a_drain_is_no_loss(site, expect):
    site.run("drain", "node-3")
    expect()
    site.run("down", "--only", "node-3")
    expect(("drained-node-off", "node-3"), ("replicas-away", ""))

    site.kill("node-2")
    expect(("drained-node-off", "node-3"), ("node-down", "node-2"), ("no-quorum", ""))


def test_a_retired_server_is_not_down(site, expect):
    site.run("down", "--only", "queue-0")
    expect(("server-down", "queue-0"))
    site.run("server", "retire", "queue-0", "--yes")
    expect()


def test_a_names_replica_without_its_table_does_not_hide_a_stopped_server(lone):
    lone.kill("ledger-0", "names-0", "node-0")
    for table in ("names-0/cache", "node-0/names"):
        (lone.dir / table).unlink(missing_ok=True)
    (lone.dir / "control/bindings/ledger-0.item").write_text("junk")
    lone.run("up", "--only", "names-0", "--only", "node-0")

    assert ("names-down", "names-0") in pairs(lone.json("status")["problems"])


def test_a_restart_without_the_control_store_still_tells_which_servers_run(lone):
    lone.run("down")
    (lone.dir / "control/bindings/ledger-0.item").write_text("junk")

    lone.run("up", "--except", "queue-0")

    problems = pairs(lone.json("status")["problems"])
    assert ("server-down", "queue-0") in problems and ("names-down", "names-0") not in problems


def test_a_job_that_is_set_aside_is_a_problem_until_it_is_dealt_with(site, expect):
    site.run("queue", "enqueue", "jobs", "bad")
    site.refusal("run", "--grant", "queue-0", PROGRAMS / "quitter", "/perdure/journal/j")
    expect(("set-aside", "queue-0"))
    site.run("queue", "discard", "jobs", 1)
    expect()


def test_a_server_that_answers_while_its_disk_hangs_is_a_problem(empty_site, image):
    lone = empty_site
    folder = lone.dir / "storage-0/files"
    folder.mkdir(parents=True)
    if subprocess.run(["mount", *image, folder], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a file system")
    try:
        lone.up(nodes=1)
        # Small batches would run on the loop, and stop that too.
        with lone.start("run", "--mount", "/m=storage-0", "sh", "-c",
                        "exec 3>/m/file; echo open; read go; dd if=/dev/zero bs=1M count=1 >&3",
                        stdin=subprocess.PIPE) as writer:
            assert writer.stdout.readline() == "open\n"
            subprocess.run(["/sbin/fsfreeze", "--freeze", folder], check=True)
            try:
                print("go", file=writer.stdin, flush=True)
                eventually(lambda: "1 server hung" in lone.run("status").stdout)
            finally:
                subprocess.run(["/sbin/fsfreeze", "--unfreeze", folder], check=True)
            assert writer.wait() == 0
        assert "server hung" not in lone.run("status").stdout
    finally:
        lone.kill()
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_a_command_that_waits_says_what_for(lone):
    lone.run("run", "--detach", "--name", "writer", "--mount", "/m=storage-0", "--",
             "sh", "-c", "until [ -e /m/stop ]; do sleep 0.1; done")
    storage = lone.parts()["storage-0"]["pid"]
    os.kill(storage, signal.SIGSTOP)
    with lone.start("wait", "writer") as wait, lone.start("storage", "ls") as listing:
        try:
            assert "waiting for storage-0" in listing.stderr.readline()
            assert re.match("perdure: writer: waits for storage-0", wait.stderr.readline())
        finally:
            wait.kill()
            listing.kill()


def test_a_process_that_keeps_being_lost_is_stuck(lone):
    lone.run("run", "--detach", "--name", "victim", "--", "sleep", "inf")
    killed = set()
    while len(killed) < 3:
        pid = lone.wait_for("victim", lambda one: one["pid"] and one["pid"] not in killed)["pid"]
        killed.add(pid)
        os.kill(pid, signal.SIGKILL)

    eventually(lambda: "lost 3 times in a row" in lone.run("ps", "--stuck").stdout)


def test_a_process_whose_input_has_lost_its_command_is_stuck(lone):
    with (lone.start("run", "--name", "fed", "cat", stdin=subprocess.PIPE),
          lone.start("run", "--name", "unfed", "cat", stdin=subprocess.PIPE) as lost):
        print("first", file=lost.stdin, flush=True)
        assert lost.stdout.readline() == "first\n"
        lost.kill()

        [stuck] = eventually(lambda: lone.json("ps", "--stuck")["processes"])
        assert (stuck["name"], stuck["stuck"]["cause"]) == ("unfed", "input")
        eventually(lambda: ("stuck", "node-0") in pairs(lone.json("status")["problems"]))


def test_a_command_that_waits_for_etcd_says_so(site):
    site.kill("etcd-0", "etcd-1", "etcd-2")
    with site.start("undrain", "node-0") as undrain:
        assert "waiting for the control store" in undrain.stderr.readline()
        undrain.kill()


def test_a_command_with_no_terminal_says_that_it_waits_for_a_quorum(site):
    site.run("run", "--detach", "--name", "p", "--", "sleep", "inf")
    site.kill("node-1", "node-2")
    with site.start("logs", "p") as logs:
        assert "waiting for the site" in logs.stderr.readline()
        logs.kill()


def test_a_retired_node_is_not_down(empty_site):
    site = empty_site.up(nodes=5, racks=5)
    site.run("node", "retire", "node-4")
    site.run("down", "--only", "node-4")

    eventually(lambda: ("node-down", "node-4") not in pairs(site.json("status")["problems"]))


def test_a_dead_server_is_a_problem_though_it_is_not_in_the_site_file(empty_site):
    site = empty_site.up(nodes=1, ledger=2)
    site.kill("ledger-1")
    file = site.dir / "site.toml"
    file.write_text(file.read_text().replace(', "ledger-1"', ""))

    assert "ledger-1" not in file.read_text()
    eventually(lambda: {("server-down", "ledger-1"), ("unlisted", "ledger-1")}
               <= pairs(site.json("status")["problems"]))
