"""What `kill` and `run --replace` leave behind, and how a repeat is told from another `run`."""

import os
import shutil
import signal

import pytest
from conftest import PATIENCE_S, eventually
from loopback_servers import faulty_link
from upgrades import printed, start

NOTE = ["sh", "-c", "echo paid >> /perdure/journal/notes; echo noted; exec sleep 1000"]


def test_an_interrupted_replace_can_be_repeated_and_a_finished_one_replaces(lone):
    run = ["run", "--detach", "--replace", "--name", "job"]
    commands = []

    def interrupt_once_started(_):
        if "job" not in lone.processes():
            return False
        eventually(lambda: commands)[0].kill()
        return True

    with faulty_link(lone, loses_reply=interrupt_once_started) as (options, _):
        with lone.start(*run, *options, "--", *NOTE) as command:
            commands.append(command)
            assert command.wait(PATIENCE_S) == -signal.SIGKILL
    lone.wait_for_lines("job", 1)
    lone.kill()
    lone.run("up")

    for notes in ("paid\n", "paid\npaid\n"):
        lone.run(*run, "--", *NOTE)
        lone.wait_for_lines("job", 1)
        assert lone.run("journal", "job", "notes").stdout == notes


def test_a_repeat_joins_a_replace_that_was_cut_off_in_the_foreground(lone):
    for _ in range(2):
        with lone.start("run", "--replace", "--name", "job", "--", *NOTE) as command:
            assert command.stdout.readline() == "noted\n"
            command.kill()
    assert lone.run("journal", "job", "notes").stdout == "paid\n"


def test_a_detached_replace_is_no_repeat_of_one_in_the_foreground(lone):
    with lone.start("run", "--replace", "--name", "job", "--", *NOTE) as command:
        assert command.stdout.readline() == "noted\n"
        command.kill()

    lone.run("run", "--replace", "--detach", "--name", "job", "--", *NOTE)

    lone.wait_for_lines("job", 1)
    assert lone.run("journal", "job", "notes").stdout == "paid\npaid\n"


def test_a_replace_whose_end_nobody_saw_can_be_repeated(lone):
    run = ["run", "--replace", "--name", "job", "--mount", "/m=storage-0", "--", "sh", "-c",
           "echo paid >> /perdure/journal/notes; echo noted; until [ -e /m/go ]; do sleep .1; done"]
    with lone.start(*run) as command:
        assert command.stdout.readline() == "noted\n"
        command.kill()
    (lone.dir / "storage-0/files/go").touch()
    lone.run("wait", "job")

    for notes in ("paid\n", "paid\npaid\n"):
        assert lone.run(*run).stdout == "noted\n"
        assert lone.run("journal", "job", "notes").stdout == notes


@pytest.mark.parametrize("state", ["running", "crashed", "exited", "paused"])
def test_a_repeat_is_refused_if_a_module_has_changed_or_cannot_be_checked(lone, state):
    run = ["run", "--replace", "--name", "job", "--mount", "/m=storage-0", "--", "sh", "-c",
           "M=rates; . /m/$M.sh; echo $CENTS >> /perdure/journal/notes; echo $CENTS;"
           "until [ -e /m/go ]; do sleep .1; done"]
    lone.run("storage", "put", "-", "rates.sh", input="CENTS=12")
    with lone.start(*run) as command:
        assert command.stdout.readline() == "12\n"
        command.kill()
    if state == "exited":
        lone.run("storage", "put", "-", "go", input="")
        lone.run("wait", "job")
    elif state == "paused":
        lone.run("pause", "job")
    lone.run("storage", "put", "-", "rates.sh", input="CENTS=1500")
    if state == "crashed":
        lone.kill()
        lone.run("up")

    said = lone.refusal(*run)

    assert ("cannot be checked" if state == "paused" else "has changed since") in said
    advice = "rm" if state == "exited" else "kill"
    assert f"`perdure {advice} job`" in said
    lone.run(advice, "job")
    lone.run("storage", "put", "-", "go", input="")
    assert lone.run(*run).stdout == "1500\n"
    assert lone.run("journal", "job", "notes").stdout == "12\n1500\n"


def test_a_repeat_is_not_refused_for_code_that_the_job_itself_has_removed(lone):
    run = ["run", "--replace", "--name", "job", "--mount", "/m=storage-0", "--", "sh", "-c",
           "mkdir /m/a /m/b; for d in a b; do (cd /m/$d; echo : > $d.sh; . ./$d.sh); done;"
           "rm -r /m/a; mv /m/b /m/c; echo ran; until [ -e /m/go ]; do sleep .1; done"]
    with lone.start(*run) as command:
        assert command.stdout.readline() == "ran\n"
        command.kill()
    lone.run("storage", "put", "-", "go", input="")
    lone.run("wait", "job")

    repeat = lone.run(*run)

    assert repeat.stdout == "ran\n" and "mkdir" not in repeat.stderr


def test_a_smaller_count_names_the_processes_that_it_leaves(lone):
    def fleet(count):
        return lone.run("run", "--detach", "--name", "w", "--count", count, "--", "sleep", "1d")

    lone.run("run", "--detach", "--name", "w-7-night", "--", "sleep", "1d")
    assert fleet(6).stderr == ""
    lone.run("kill", "w-3")

    assert "w-4 and 1 more, up to w-5, are still there" in fleet(3).stderr


def test_a_replacement_keeps_the_limits_that_it_does_not_set(lone):
    def limits():
        shown = lone.json("retain", "job")["processes"][0]
        return [shown[key] for key in ("keep_output_bytes", "keep_journal_s", "disk_bytes")]

    lone.run("run", "--name", "job", "--keep-output", "1MiB", "--", "true")
    lone.run("retain", "job", "--keep-journals-for", "1h", "--disk", "20GiB")
    lone.run("run", "--replace", "--name", "job", "--", "true")
    assert limits() == [1 << 20, 3600, 20 << 30]
    lone.run("run", "--replace", "--name", "job", "--keep-output", "all", "--disk", "1GiB", "true")
    assert limits() == [None, 3600, 1 << 30]


def test_a_run_that_leaves_out_a_variable_is_no_repeat(lone):
    run = ["run", "--detach", "--name", "job"]
    for _ in range(2):
        lone.run(*run, "--env", "DEPOT=north", "--", "sleep", 1000)
    assert "--replace" in lone.refusal(*run, "--", "sleep", 1000)


def test_kill_does_not_succeed_while_a_write_may_yet_take_effect(lone):
    lone.run("run", "--detach", "--name", "job", "--mount", "/d=storage-0", "--", "bash", "-c",
             "exec 3>/d/file; while echo >&3; do echo wrote; done")
    lone.wait_for_lines("job", 1)
    storage = lone.parts()["storage-0"]["pid"]
    os.kill(storage, signal.SIGSTOP)
    try:
        lone.wait_for("job", lambda process: process["waiting_for"])
        assert "job has ended, but storage-0 does not answer" in lone.refusal("kill", "job")
    finally:
        os.kill(storage, signal.SIGCONT)
    lone.run("kill", "job")


def test_kill_sets_aside_the_job_of_a_process_that_was_lost_with_its_disk(lone):
    lone.run("queue", "enqueue", "jobs", "route 7")
    start(lone, "job = perdure.Queue.open('queue-0', 'jobs').take()\n"
                "print('took')\ntime.sleep(1000)")
    printed(lone, "took")
    lone.kill("node-0")
    shutil.rmtree(lone.dir / "node-0")
    lone.run("up", "--no-wait")
    eventually(lambda: lone.run("shard", "accept-loss", "--yes", check=False).returncode == 0)

    assert "no process is named p" in lone.refusal("kill", "p")
    assert lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0, "set_aside": 1}
