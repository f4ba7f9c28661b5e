"""A part says why it ends, and shows its threads when asked."""

import os
import signal

import pytest
from conftest import PATIENCE_S, eventually
from injection import with_fault

PARTS = ["node-0", "names-0", "coordinator-0", "storage-0", "queue-0", "ledger-0"]


def log_of(site, part):
    return (site.dir / part / "log").read_text()


def signal_all(site, number):
    parts = site.parts()
    for name in PARTS:
        os.kill(parts[name]["pid"], number)


def endings_once_stopped(site):
    def look():
        parts = site.parts()
        return all(parts[name]["state"] == "stopped" for name in PARTS) and parts
    return {part["ending"] for part in eventually(look, "every part to end").values()}


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGUSR2, signal.SIGALRM])
def test_a_part_logs_the_signal_that_ends_it_and_who_sent_it(lone, number):
    signal_all(lone, number)

    assert endings_once_stopped(lone) == {"failed, and its log says why"}
    for name in PARTS:
        assert f"is ended by signal {number:d}" in log_of(lone, name)
        assert f"Process {os.getpid()} of user" in log_of(lone, name)


def test_status_and_the_next_start_tell_of_a_kill_but_not_of_a_stop(lone):
    lone.kill("storage-0")
    assert "storage-0 was killed by SIGKILL" in lone.run("status").stdout
    lone.up()
    assert log_of(lone, "storage-0").count("the last run of storage-0 was killed") == 1

    signal_all(lone, signal.SIGTERM)

    assert endings_once_stopped(lone) == {None}
    lone.up()
    assert log_of(lone, "storage-0").count("the last run of") == 1
    assert "has stopped, as it was told to" in log_of(lone, "storage-0")


@pytest.mark.parametrize("command", ["node", "names", "coordinator", "serve ledger"])
def test_a_part_records_an_orderly_ending_before_it_frees_its_lock(lone, command):
    """A kill at the very call that frees the lock keeps what `status` could see at that moment."""
    name = f"{command.split()[-1]}-0"
    lone.kill(name)
    with with_fault(lone, "close", "signal=KILL", (lone.dir / name / "lock",)):
        tracer = lone.start(*command.split(), "--name", name)
    eventually(lambda: lone.parts()[name]["state"] == "running", f"{name} to run")

    os.kill(lone.parts()[name]["pid"], signal.SIGTERM)

    tracer.communicate(timeout=PATIENCE_S)
    assert tracer.returncode == -signal.SIGKILL
    part = lone.parts()[name]
    assert (part["state"], part["ending"]) == ("stopped", None)


def test_every_part_logs_its_stacks_when_asked_and_works_on(lone):
    lone.run("run", "--detach", "--name", "nap", "--", "sleep", "1000")
    before = {name: part["pid"] for name, part in lone.parts().items()}

    signal_all(lone, signal.SIGUSR1)

    eventually(lambda: all("  thread " in log_of(lone, name) for name in PARTS), "the stacks")
    lone.run("queue", "enqueue", "jobs", "one")
    assert lone.run("run", "--", "echo", "alive").stdout == "alive\n"
    assert {name: part["pid"] for name, part in lone.parts().items()} == before
