"""How much output and journal a process keeps, and what readers are told of the rest."""

import pytest
from conftest import PATIENCE_S, eventually
from health import problems
from journal_writers import LINE_BYTES, writer
from site_state import limits


def assert_is_the_end(text, lines, kept):
    numbers = [int(line) for line in text.splitlines()]
    assert len(text) == len(numbers) * LINE_BYTES
    assert numbers == list(range(lines - len(numbers), lines))
    assert kept <= len(text) * 1.04 and len(text) < lines * LINE_BYTES


def test_by_default_all_is_kept_and_readers_are_told_nothing(lone):
    lone.run("run", "--name", "w", "--", *writer(3000))
    for reader in (["logs", "w"], ["journal", "w"]):
        read = lone.run(*reader)
        assert (len(read.stdout), read.stderr) == (3000 * LINE_BYTES, "")
    assert limits(lone) == {
        "name": "w", "output_bytes": 3000 * (LINE_BYTES + 4), "journal_bytes": 3000 * LINE_BYTES,
        "disk_bytes": 8 << 30, "keep_output_bytes": None, "keep_output_s": None,
        "keep_journal_bytes": None, "keep_journal_s": None}


@pytest.mark.parametrize("options", [[], ["--parallel=2"]])
def test_a_size_keeps_whole_writes_at_the_end_across_a_crash(lone, options):
    lone.run("run", "--detach", "--name", "w", "--keep-output", "64KiB", "--keep-journals",
             "128KiB", "--checkpoint-every", 1000, *options, "--", *writer(10_000, "sleep"))
    eventually(lambda: lone.run("journal", "w", check=False).stdout.endswith("9999\n"))
    eventually(lambda: limits(lone)["output_bytes"] <= 128 << 10
               and limits(lone)["journal_bytes"] <= 200 << 10)
    # A change makes any last cut at once. A parallel process saves that in a checkpoint.
    lone.run("retain", "w", "--disk", "1GiB")
    if options:
        lone.run("checkpoint", "w")
    before = lone.run("logs", "w").stdout, lone.run("journal", "w").stdout
    lone.kill()
    lone.run("up")
    lone.wait_for("w", lambda one: one["state"] == "running" and one["resumes"] == 1)

    logs, journal = lone.run("logs", "w"), lone.run("journal", "w")
    assert (logs.stdout, journal.stdout) == before
    assert_is_the_end(logs.stdout, 10_000, 64 << 10)
    assert_is_the_end(journal.stdout, 10_000, 128 << 10)
    assert "its earlier output is gone" in logs.stderr
    gone = 10_000 * LINE_BYTES - len(journal.stdout)
    assert f"the first {gone} bytes of journal notes are gone" in journal.stderr


def test_an_age_empties_the_output_of_an_exited_process_and_spares_its_journal(lone):
    lone.run("run", "--name", "w", "--", *writer(100))
    lone.run("retain", "w", "--keep-output-for", "1h")
    assert len(lone.run("logs", "w").stdout) == 100 * LINE_BYTES
    lone.run("retain", "w", "--keep-output-for", "1s")
    eventually(lambda: limits(lone)["output_bytes"] == 0)
    logs = lone.run("logs", "-f", "w")
    assert logs.stdout == "" and "its earlier output is gone" in logs.stderr
    assert len(lone.run("journal", "w").stdout) == 100 * LINE_BYTES

    lone.run("rm", "w")
    lone.run("retain", "w", "--keep-journals-for", "1s")
    eventually(lambda: "the first 10000 bytes" in lone.run("journal", "w").stderr)


def test_a_full_process_writes_again_once_it_may_and_its_replay_agrees(lone):
    script = """
import os, time
for number in range(30):
    while True:
        try:
            os.write(1, b"%099999d\\n" % number)
            break
        except OSError:
            time.sleep(0.01)
time.sleep(1e6)"""
    lone.run("run", "--detach", "--name", "w", "--disk", "1MiB", "--checkpoint-every", 1000, "--",
             "/usr/bin/python3", "-c", script)
    eventually(lambda: "`perdure retain`" in lone.run("logs", "w").stderr)
    assert lone.run("logs", "w").stdout.count("\n") == 10
    lone.run("retain", "w", "--disk", "2MiB")
    lone.wait_for_lines("w", 20)
    lone.run("retain", "w", "--keep-output", "1MiB")
    eventually(lambda: lone.run("logs", "w").stdout.endswith("29\n"))
    lone.kill()
    lone.run("up")
    assert lone.wait_for("w", lambda one: one["state"] != "resuming")["state"] == "running"
    assert lone.run("logs", "w").stdout.endswith("29\n")


@pytest.mark.parametrize("options", [[], ["--parallel=2"]])
def test_a_fast_writer_drops_old_bytes_before_it_is_refused_and_its_replay_agrees(lone, options):
    script = """
import os, time
journal = os.open("/perdure/journal/notes", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for number in range(500):
    for target in 1, journal: os.write(target, b"%09999d\\n" % number)
print("done", flush=True)
time.sleep(1e6)"""
    lone.run("run", "--detach", "--name", "w", "--disk", "1MiB", "--keep-output", "128KiB",
             "--keep-journals", "128KiB", "--checkpoint-every", 1000, *options, "--",
             "/usr/bin/python3", "-c", script)
    eventually(lambda: lone.run("logs", "w").stdout.endswith("499\ndone\n"))

    lone.kill()
    lone.run("up")

    assert lone.wait_for("w", lambda one: one["state"] != "resuming")["state"] == "running"
    assert lone.run("journal", "w").stdout.endswith("499\n")


def test_a_limit_that_is_raised_in_a_pause_holds_for_the_next_write(lone):
    script = """
import os
resumed = os.open("/perdure/resumed", os.O_RDONLY)
os.write(1, b"ready\\n" * 170_000)
os.read(resumed, 64)
os.write(1, b"again\\n" * 170_000)"""
    lone.run("run", "--detach", "--name", "w", "--disk", "1MiB", "--",
             "/usr/bin/python3", "-c", script)
    lone.wait_for_lines("w", 170_000)
    lone.run("pause", "w")

    lone.run("retain", "w", "--disk", "1GiB")
    lone.run("resume", "--detach", "w")

    lone.run("wait", "w")
    assert lone.run("logs", "w").stdout.count("again") == 170_000


def test_limits_apply_in_a_pause_whose_checkpoint_was_written_while_timers_rang(lone):
    script = """
import os, threading, time
def beat(period):
    while True: time.sleep(period)
heap = os.urandom(100 << 20)
for n in range(100): threading.Thread(target=beat, args=[0.02 * (n + 1)]).start()
for _ in range(100): print("x" * 999, flush=True)"""
    lone.run("run", "--detach", "--name", "w", "--checkpoint-every", 1000, "--",
             "/usr/bin/python3", "-c", script)
    lone.wait_for_lines("w", 100)
    lone.run("pause", "w")

    lone.run("retain", "w", "--keep-output", "8KiB")

    eventually(lambda: limits(lone)["output_bytes"] <= 16 << 10)
    lone.run("resume", "--detach", "w")
    assert lone.wait_for("w", lambda one: one["state"] != "resuming")["state"] == "running"


def test_a_process_near_its_limit_is_a_problem_until_it_has_room(lone):
    def is_filling():
        return "output-filling" in dict(problems(lone))

    lone.run("run", "--detach", "--name", "w", "--disk", "1MiB", "--", "sh", "-c",
             "head -c 1000000 /dev/zero; sleep 1000")
    eventually(is_filling)
    assert "process w" in lone.run("status", check=False).stdout

    lone.run("retain", "w", "--disk", "2MiB")
    eventually(lambda: not is_filling())
    lone.run("retain", "w", "--disk", "1MiB")
    eventually(is_filling)
    lone.run("kill", "w")
    eventually(lambda: not is_filling())


def test_a_follower_that_falls_behind_is_told_and_reads_on(lone):
    """Its pipe is not read, so it stands still inside the first part of the output."""
    lone.run("run", "--name", "w", "--", "/usr/bin/python3", "-c",
             "import os\nfor n in range(150): os.write(1, b'%099999d\\n' % n)")
    with lone.start("logs", "w") as reader:
        first = reader.stdout.readline()
        lone.run("retain", "w", "--keep-output", "1MiB")
        rest, told = reader.stdout.read(), reader.stderr.read()
        assert reader.wait(PATIENCE_S) == 0
    numbers = [int(line[-3:]) for line in (first + rest).splitlines()]
    assert len(first + rest) == len(numbers) * 100_000
    assert numbers == sorted(set(numbers)) and numbers[-11:] == list(range(139, 150))
    assert len(numbers) < 150 and "some of its output is gone" in told


def test_limits_are_changed_one_by_one_and_dropping_for_many_needs_consent(lone):
    lone.run("run", "--detach", "--name", "w", "--count", 2, "--keep-output-for", "7d", "--",
             "sleep", 1000)
    lone.run("pause", "w-1")
    assert "--yes" in lone.refusal("retain", "w-*", "--keep-journals", "1GiB")
    lone.run("retain", "--yes", "w-*", "--keep-journals", "1GiB")
    assert lone.run("retain", "w-1").stdout.split()[-4:] == ["all", "7d", "1GiB", "all"]
    lone.run("retain", "w-*", "--keep-output-for", "ALL")
    assert (limits(lone, "w-1")["keep_output_s"], limits(lone, "w-1")["keep_journal_bytes"]) == (
        None, 1 << 30)
    for option, value in [("--keep-output-for", "7"), ("--keep-output", "-1"),
                          ("--keep-journals-for", "99999999999999999d"), ("--keep-output", "lots")]:
        assert f"'{value}' is not" in lone.refusal("retain", "w-0", f"{option}={value}")
