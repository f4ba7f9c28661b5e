"""Commands that end, or must not act, while their process runs on."""

import signal
import subprocess

from conftest import PATIENCE_S

CLOSED_PIPE = 128 + signal.SIGPIPE


def leave_after_one_line(command):
    with command:
        try:
            command.stdout.readline()
            command.stdout.close()
            return command.wait(PATIENCE_S), command.stderr.read()
        finally:
            command.kill()


def test_to_stop_looking_at_old_output_sends_no_signal(lone):
    lone.run("run", "-d", "--name", "p", "--", "sh", "-c", "seq 200000; exec sleep 1d")
    lone.wait_for_lines("p", 200000)

    assert leave_after_one_line(lone.start("resume", "p"))[0] == CLOSED_PIPE
    assert lone.processes()["p"]["state"] == "running"


def test_run_ends_at_a_closed_pipe_though_its_program_ignores_that(lone):
    status, said = leave_after_one_line(lone.start(
        "run", "--name", "p", "--", "sh", "-c", "trap '' PIPE; while sleep 0.05; do echo; done"))
    assert status == CLOSED_PIPE and "p runs on" in said


def test_feed_refuses_to_add_to_an_input_that_has_ended(lone):
    lone.run("run", "-d", "--name", "p", "--", "sleep", "1d")
    (lone.work / "more").write_text("order\n")
    with open(lone.work / "more") as more:
        assert "had ended" in lone.refusal("feed", "--rest", "p", stdin=more)


def test_resume_refuses_input_that_was_never_asked_for(lone):
    with lone.start("run", "--name", "p", "--", "head", "-n1", stdin=subprocess.PIPE) as first:
        first.communicate("monday\n", timeout=PATIENCE_S)
    (lone.work / "more").write_text("tuesday\n")
    with open(lone.work / "more") as more:
        assert "another standard input" in lone.refusal("resume", "p", stdin=more)


def test_a_signals_number_may_follow_the_names(lone):
    lone.run("run", "-d", "--name", "p", "--", "sleep", "1d")
    lone.refusal("kill", "--yes", "p", "-15", "-9")
    lone.run("kill", "p", "-15")
    assert lone.run("wait", "p", check=False).returncode == 128 + signal.SIGTERM


def test_a_new_disk_limit_for_several_processes_needs_consent(lone):
    lone.run("run", "-d", "--name", "p", "--count", 2, "--", "sleep", "1d")
    assert "--yes" in lone.refusal("retain", "p-*", "--disk", "1KiB")
