"""Standard input reaches a program whole and once, whatever becomes of the command that had it."""

import contextlib
import hashlib
import os
import pty
import signal
import subprocess

import pytest
from conftest import PATIENCE_S, eventually

TEXT = "".join(f"{number}\n" for number in range(300_000))
# It stops after its first line, until it is told to go on.
READER = ["--mount", "/m=storage-0", "--", "sh", "-c",
          "read first; echo ready; until [ -e /m/go ]; do sleep 0.05; done; "
          "(echo $first; cat) | md5sum"]


def result_for(text):
    return f"ready\n{hashlib.md5(text.encode()).hexdigest()}  -\n"


def crash(site, front, go=True):
    site.wait_for_lines("p", 1)
    front.kill()
    front.wait()
    site.kill()
    site.run("up")
    if go:
        site.run("storage", "put", "-", "go", input="")


def start_on_a_pipe(site):
    """Its command and the pipe are lost when it has had some of TEXT."""
    front = site.start("run", "--name", "p", *READER, stdin=subprocess.PIPE)
    front.stdin.write(TEXT[:1000])
    front.stdin.flush()
    crash(site, front)


@pytest.mark.parametrize("again", [["resume", "p"], ["run", "--name", "p", *READER]],
                         ids=["resume", "run"])
def test_a_file_outlives_its_command_and_is_not_repeated(lone, again):
    file = lone.work / "input"
    file.write_text(TEXT)
    with file.open() as text:
        crash(lone, lone.start("run", "--name", "p", *READER, stdin=text), go=False)
    if again[0] == "resume":
        file.write_text("changed")

    with file.open() as text, lone.start(*again, stdin=text) as front:
        assert front.stdout.readline() == "ready\n"
        lone.run("storage", "put", "-", "go", input="")
        assert "ready\n" + front.stdout.read() == result_for(TEXT)


def test_a_pipe_that_is_given_again_is_checked_and_skipped(lone):
    start_on_a_pipe(lone)

    assert "has had 1000 bytes" in lone.refusal("resume", "p")
    for wrong, cause in [("", "shorter"), (TEXT[:999], "shorter"), (TEXT[1000:], "other bytes")]:
        done = lone.run("resume", "p", input=wrong, check=False)
        assert done.returncode == 1 and cause in done.stderr

    assert lone.run("resume", "p", input=TEXT).stdout == result_for(TEXT)


def test_the_rest_of_a_pipe_follows_on_if_the_user_says_so(lone):
    start_on_a_pipe(lone)
    lone.run("feed", "--rest", "p", input=TEXT[1000:])
    assert lone.run("resume", "p").stdout == result_for(TEXT)


def test_an_empty_pipe_does_not_end_an_input_of_which_nothing_was_read(lone):
    front = lone.start("run", "--name", "p", "--", "sh", "-c", "echo ready; cat",
                       stdin=subprocess.PIPE)
    crash(lone, front)

    assert lone.run("resume", "p", input="", check=False).returncode == 1
    assert lone.run("resume", "--rest", "p").stdout == "ready\n"


def test_what_is_typed_after_a_resume_follows_on(lone):
    keys, terminal = pty.openpty()
    front = lone.start("run", "--name", "p", *READER, stdin=terminal)
    os.write(keys, b"one\n")
    crash(lone, front)
    lone.refusal("resume", "p")

    os.write(keys, b"two\n\x04")
    assert lone.run("resume", "p", stdin=terminal).stdout == result_for("one\ntwo\n")
    os.close(keys)
    os.close(terminal)


def test_detached_processes_each_get_a_file_from_where_it_stood(site):
    (site.work / "input").write_text("skipped\n" + TEXT)
    with (site.work / "input").open("rb", buffering=0) as text:
        text.seek(8)
        site.run("run", "--detach", "--name", "p", "--count", 2, *READER, stdin=text)
        assert text.tell() == 8
    (site.work / "input").unlink()
    site.kill()
    site.run("up")
    site.run("storage", "put", "-", "go", input="")

    site.run("wait", "p-*")
    assert [site.run("logs", name).stdout for name in ("p-0", "p-1")] == [result_for(TEXT)] * 2


@pytest.mark.parametrize("personal", [False, True])
def test_a_detached_process_gets_a_slow_pipe_across_a_crash(empty_site, personal):
    site = empty_site if personal else empty_site.up(nodes=1)
    reader = [word.replace("=storage-0", f"=storage-0:{site.work}") if personal else word
              for word in READER]
    with site.start("run", "--detach", "--name", "p", *reader, stdin=subprocess.PIPE) as front:
        assert (front.stdout.read(), front.wait()) == ("p\n", 0)
        front.stdin.write(TEXT[:1000])
        front.stdin.flush()
        site.wait_for_lines("p", 1)
        site.kill()
        site.run("up")
        ((site.work if personal else site.dir / "storage-0/files") / "go").touch()
        front.stdin.write(TEXT[1000:])

    site.run("wait", "p")
    assert site.run("logs", "p").stdout == result_for(TEXT)


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGINT])
def test_a_signal_to_the_pipeline_does_not_end_a_detached_input(lone, number):
    pipeline = '(echo one; exec sleep 1000) | "$0" run --detach --name p -- cat'
    with subprocess.Popen(["env", "--default-signal", "sh", "-c", pipeline, *lone.command],
                          env=lone.env, cwd=lone.work, stdout=subprocess.PIPE,
                          start_new_session=True) as job:
        assert job.stdout.readline() == b"p\n"
        lone.wait_for_lines("p", 1)
        os.killpg(job.pid, number)

    assert lone.run("resume", "p", input="one\ntwo\n").stdout == "one\ntwo\n"


def test_nor_does_it_take_the_rest_of_an_input_whose_writer_had_finished(lone):
    script = 'seq 20000 | "$0" run --detach --name p "$@"; kill -HUP 0'
    subprocess.run(["env", "--default-signal", "sh", "-c", script, *lone.command, *READER],
                   env=lone.env, cwd=lone.work, start_new_session=True, timeout=PATIENCE_S)
    lone.run("storage", "put", "-", "go", input="")

    text = "".join(f"{number}\n" for number in range(1, 20001))
    eventually(lambda: lone.run("logs", "p").stdout == result_for(text))


def test_an_input_is_used_up_only_by_a_program_that_reads_it(lone):
    reading, writing = os.pipe()
    os.write(writing, b"list\n")
    os.close(writing)
    lone.run("run", "--detach", "--name", "p", "--", "cat", stdin=reading)
    eventually(lambda: lone.run("logs", "p").stdout == "list\n")
    lone.run("run", "--", "true", stdin=reading)

    assert lone.run("run", "--", "cat", stdin=reading).stdout == "list\n"
    assert os.read(reading, 10) == b""
    os.close(reading)


LOADER = ["--mount", "/m=storage-0", "--", "sh", "-c",
          "cat; echo read; until [ -e /m/go ]; do sleep 0.05; done"]


@contextlib.contextmanager
def open_pipe(text):
    """A pipe that holds `text` and is not finished, so that `run` cannot store it."""
    reading, writing = os.pipe()
    os.write(writing, text.encode())
    with open(reading) as reader, open(writing, "w") as writer:
        yield reader, writer


def load_from_a_pipe(site, *options):
    with open_pipe("monday\n") as (reader, writer):
        site.run("run", "--detach", "--name", "p", *options, *LOADER, stdin=reader)
        writer.close()
    eventually(lambda: site.run("logs", "p").stdout == "monday\nread\n")


def test_a_repeated_run_is_refused_another_input_than_the_one_that_has_ended(lone):
    load_from_a_pipe(lone)
    again = ["run", "--detach", "--name", "p", *LOADER]

    with open_pipe("tuesday\n") as (reader, _):
        assert "another standard input" in lone.refusal(*again, stdin=reader)
    for text in ("sunday\n", "monday\nand more\n", "mon"):
        assert "another standard input" in lone.refusal(*again, input=text)
    lone.run(*again, input="monday\n")


def test_a_pipe_is_compared_with_a_stored_input(lone):
    again = ["run", "--detach", "--name", "p", *LOADER]
    (lone.work / "input").write_text("monday\n")
    with (lone.work / "input").open() as file:
        lone.run(*again, stdin=file)

    with open_pipe("sunday\n") as (reader, _):
        assert "another standard input" in lone.refusal(*again, stdin=reader)


def test_no_later_command_gives_0_for_an_input_that_was_not_taken(lone):
    load_from_a_pipe(lone)
    lone.run("storage", "put", "-", "go", input="")

    assert "another standard input" in lone.refusal("feed", "p", input="sunday\n")
    for command in ("resume", "feed"):
        assert "nothing can follow" in lone.refusal(command, "--rest", "p", input="tuesday\n")
    lone.run("feed", "p", input="monday\n")
    with open_pipe("") as (reader, _):
        lone.run("feed", "p", stdin=reader)


def test_resume_checks_an_input_that_its_process_never_asks_for(lone):
    load_from_a_pipe(lone)
    lone.run("storage", "put", "-", "go", input="")

    with open_pipe("the list of a loop\n") as (reader, _):
        assert "`< /dev/null`" in lone.refusal("resume", "p", stdin=reader)
    lone.run("resume", "p", input="monday\n")
    lone.run("resume", "p")


def test_a_detached_repeat_checks_what_was_had_and_feeds_the_rest(lone):
    start_on_a_pipe(lone)
    again = ["run", "--detach", "--name", "p", *READER]

    assert "another standard input" in lone.refusal(*again, input=TEXT[1000:5000])
    lone.run(*again, input=TEXT)

    lone.run("wait", "p")
    assert lone.run("logs", "p").stdout == result_for(TEXT)


def test_a_repeat_does_not_feed_beside_the_first_command(lone):
    again = ["run", "--detach", "--name", "p", *LOADER]
    with open_pipe("header\n") as (reader, _):
        lone.run(*again, stdin=reader)
        lone.wait_for_lines("p", 1)
        assert "another command feeds" in lone.refusal(*again, input="header\ntuesday\n")


def test_a_repeated_run_with_another_file_is_refused(lone):
    for text, status in [("one\n", 0), ("two\n", 1)]:
        (lone.work / "input").write_text(text)
        with (lone.work / "input").open() as file:
            done = lone.run("run", "--detach", "--name", "p", *READER, stdin=file, check=False)
        assert done.returncode == status
    assert "input" in done.stderr
