"""`logs` with a pattern, --tail and --follow."""

import signal
import threading

from conftest import PATIENCE_S, eventually, kill_and_wait

WAIT = "import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])\n"


def finish(site, name: str, script: str) -> None:
    site.run("run", "--detach", "--name", name, "--", "sh", "-c", script)
    site.run("wait", name)


def test_a_pattern_gives_each_output_in_turn_with_its_name_on_every_line(lone):
    lone.run("run", "--detach", "--name", "w", "--count", 70, "--", "sh", "-c",
             "printf one; echo bad >&2; printf ' line\\nunended'")
    lone.run("wait", "w-*")
    finish(lone, "other", "echo other")

    logs = lone.run("logs", "w-*")

    assert logs.stdout == "".join(f"w-{n}: one line\nw-{n}: unended\n" for n in range(70))
    assert logs.stderr == "".join(f"w-{n}: bad\n" for n in range(70))
    partly = lone.run("logs", "missing", "other", check=False)
    assert (partly.returncode, partly.stdout) == (1, "other: other\n")
    assert "no process matches" in lone.refusal("logs", "x-*")


def test_tail_gives_exactly_the_last_lines_of_an_output_of_any_length(lone):
    finish(lone, "long", "seq 400000")
    finish(lone, "unended", "printf 'a\\nb\\nc'")
    finish(lone, "silent", "true")

    for count in (0, 1, 3, 2731, 150000, 400000, 400001):
        lines = range(max(1, 400001 - count), 400001)
        assert lone.run("logs", "--tail", count, "long").stdout == "".join(f"{n}\n" for n in lines)
    assert lone.run("logs", "--tail", 2, "unended").stdout == "b\nc"
    assert lone.run("logs", "--tail", 1, "*").stdout == "long: 400000\nunended: c\n"


def test_tail_has_the_start_of_a_line_that_the_other_stream_has_interrupted(lone):
    finish(lone, "job", "printf start >&2; seq 20000; echo ' end' >&2; echo last")

    shown = lone.run("logs", "--tail", 2, "job")

    assert (shown.stderr, shown.stdout) == ("start end\n", "last\n")


def test_following_gives_each_line_once_across_a_crash_and_takes_up_newcomers(lone):
    lone.run("run", "--detach", "--name", "w-0", "--", "python3", "-uc",
             WAIT + "print('old\\nlast'); signal.sigwait([signal.SIGUSR1]); print('new')")
    lone.wait_for_lines("w-0", 2)

    with lone.start("logs", "--follow", "--tail", 1, "w-*") as logs:
        try:
            assert logs.stdout.readline() == "w-0: last\n"
            kill_and_wait([lone.parts()["node-0"]["pid"]])
            lone.run("up")
            finish(lone, "w-1", "echo first; echo second")
            assert [logs.stdout.readline() for _ in range(2)] == ["w-1: first\n", "w-1: second\n"]
            lone.run("kill", "--signal", int(signal.SIGUSR1), "w-0")
            assert logs.stdout.read() == "w-0: new\n"
            assert logs.wait(PATIENCE_S) == 0
        finally:
            logs.kill()


def test_following_a_pattern_takes_up_a_name_again_after_a_restart_or_a_new_run(lone):
    lone.run("run", "--detach", "--name", "w-0", "--", "sleep", "inf")
    finish(lone, "w-1", "echo run")

    with lone.start("logs", "--follow", "w-*") as logs:
        # So that a line which never comes ends the test.
        watchdog = threading.Timer(PATIENCE_S, logs.kill)
        watchdog.start()
        try:
            assert logs.stdout.readline() == "w-1: run\n"
            lone.run("restart", "w-1")
            assert logs.stdout.readline() == "w-1: run\n"
            lone.run("wait", "w-1")
            lone.run("run", "--detach", "--replace", "--name", "w-1", "--", "echo", "another")
            assert logs.stdout.readline() == "w-1: another\n"
            lone.run("kill", "w-0")
            assert logs.stdout.read() == ""
        finally:
            watchdog.cancel()
            logs.kill()


def test_a_gap_is_told_and_the_line_that_it_cuts_off_is_left_out(lone):
    lone.run("run", "--detach", "--name", "w", "--keep-output", "1MiB", "--", "python3", "-uc",
             WAIT + "print('first'); signal.sigwait([signal.SIGUSR1])\n"
             "import os\nfor _ in range(2000): os.write(1, b'end\\n' + b'x' * 4000)\nprint('end')")
    lone.wait_for_lines("w", 1)

    with lone.start("logs", "--follow", "w*") as logs:
        try:
            assert logs.stdout.readline() == "w: first\n"
            logs.send_signal(signal.SIGSTOP)
            lone.run("kill", "--signal", int(signal.SIGUSR1), "w")
            lone.run("wait", "w")
            eventually(lambda: "is gone" in lone.run("logs", "w").stderr)
            logs.send_signal(signal.SIGCONT)
            assert all(line.endswith("end\n") for line in logs.stdout)
            assert "is gone" in logs.stderr.read()
        finally:
            logs.kill()

    assert "is gone" in lone.run("logs", "--tail", 2000, "w").stderr
    assert lone.run("logs", "--tail", 2, "w").stderr == ""
