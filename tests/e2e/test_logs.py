"""`logs` with a pattern, --tail and --follow."""

import signal

from conftest import PATIENCE_S, kill_and_wait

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
