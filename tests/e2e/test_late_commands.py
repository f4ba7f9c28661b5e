"""A command acts once, and on the process that it meant, however late a copy of it arrives."""

import contextlib
import itertools
import shutil
import socket

from conftest import BUILD, PATIENCE_S, eventually
from loopback_servers import faulty_link


def noting(word):
    return ["sh", "-c", f"echo {word} >> /perdure/journal/notes"]


def deliver(link):
    """Returns once the node has read what was kept."""
    for node, data in link.seen:
        with node, contextlib.suppress(ConnectionError):
            node.settimeout(PATIENCE_S)
            node.sendall(data)
            node.shutdown(socket.SHUT_WR)
            while node.recv(1 << 20):
                pass


def at_each_burst(trial):
    """`trial` says whether its link broke. The first burst only opens the connection."""
    broken = list(itertools.takewhile(trial, itertools.count(2)))
    assert broken


def test_a_late_purge_spares_the_next_process(lone):
    def trial(burst):
        name = f"job-{burst}"
        lone.run("run", "--name", name, "--", *noting("monday"))
        with faulty_link(lone, burst) as (options, link):
            lone.run("rm", *options, "--purge", name)
            lone.run("run", "--name", name, "--", *noting("tuesday"))
            deliver(link)
        assert lone.run("journal", name, "notes").stdout == "tuesday\n"
        return link.seen

    at_each_burst(trial)


def test_a_late_pause_does_not_undo_a_resume(lone):
    lone.run("run", "--detach", "--name", "job", "--", "sleep", 1000)

    def trial(burst):
        with faulty_link(lone, burst) as (options, link):
            lone.run("pause", *options, "job")
            lone.run("resume", "--detach", "job")
            deliver(link)
        assert lone.run("checkpoint", "job").stderr == ""
        assert lone.processes()["job"]["state"] != "paused"
        return link.seen

    at_each_burst(trial)


def test_a_late_run_starts_nothing(lone):
    lone.run("run", "--", *noting("uploaded"))

    def trial(burst):
        name = f"job-{burst}"
        with faulty_link(lone, burst) as (options, link):
            lone.run("run", *options, "--detach", "--name", name, "--", *noting("paid"))
            lone.run("wait", name)
            lone.run("rm", name)
            deliver(link)
        assert lone.run("journal", name, "notes").stdout == "paid\n"
        assert name not in lone.processes()
        return link.seen

    at_each_burst(trial)


def test_a_run_that_asks_again_after_its_process_was_removed_starts_nothing(lone):
    def remove_if_started(_):
        return ("job" in lone.processes() and lone.run("wait", "job")
                and lone.run("rm", "--purge", "job"))

    with faulty_link(lone, loses_reply=remove_if_started) as (options, _):
        lone.run("run", *options, "--detach", "--name", "job", "--", *noting("paid"))
    assert lone.processes() == {}


def test_nor_does_one_that_finds_a_new_owner_which_never_knew_that_process(lone):
    def is_in_the_log():
        return any(b"/perdure/journal/notes" in file.read_bytes()
                   for file in (lone.dir / "node-0/store").glob("log-*"))

    def forget_if_started(_):
        if "job" not in lone.processes():
            return False
        lone.run("wait", "job")
        lone.run("rm", "--purge", "job")
        eventually(lambda: not is_in_the_log())
        for _ in range(2):
            lone.run("down")
            lone.run("up")
        return True

    with faulty_link(lone, loses_reply=forget_if_started) as (options, _):
        refusal = lone.refusal("run", *options, "--detach", "--name", "job", "--", *noting("paid"))
    assert "may have run and been removed" in refusal
    assert lone.processes() == {}
    lone.run("run", "--name", "job", "--", *noting("paid"))


def test_a_kill_that_asks_again_spares_the_next_process(lone):
    def replace_if_killed(_):
        return (lone.processes()["job"]["state"] == "exited"
                and lone.run("run", "--detach", "--replace", "--name", "job", "--", "sleep", 2000))

    lone.run("run", "--detach", "--name", "job", "--", "sleep", 1000)
    with faulty_link(lone, loses_reply=replace_if_killed) as (options, _):
        lone.run("kill", *options, "job")
    assert lone.processes()["job"]["state"] != "exited"


WORKER = """import perdure, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
print("ready", flush=True)
while signal.sigwait([signal.SIGUSR1, signal.SIGUSR2]) == signal.SIGUSR1:
    print("paid", flush=True)
    perdure.upgrade_point()
"""


def test_a_signal_that_asks_again_spares_the_program_that_has_taken_over(lone):
    def await_new_program(_):
        # The checkpoint follows whatever signal the node has been given.
        lone.run("checkpoint", "w")
        if "paid" not in lone.run("logs", "w").stdout:
            return False
        lone.wait_for_lines("w", 3)
        return True

    shutil.copytree(BUILD / "python/perdure", lone.work / "app/perdure")
    (lone.work / "app/w.py").write_text(WORKER)
    program = ["--", "/usr/bin/python3", lone.work / "app/w.py"]
    lone.run("run", "--detach", "--name", "w", "--bundle", "app", *program)
    lone.wait_for_lines("w", 1)
    with lone.start("upgrade", "w", "--watch", 0, *program) as upgrade:
        eventually(lambda: '"asked"' in lone.run("ps", "--json").stdout)
        with faulty_link(lone, loses_reply=await_new_program) as (options, _):
            lone.run("kill", *options, "--signal", "USR1", "w")
        assert upgrade.wait(PATIENCE_S) == 0
    lone.run("kill", "--signal", "USR2", "w")

    lone.run("wait", "w")
    assert lone.run("logs", "w").stdout == "ready\npaid\nready\n"


def test_a_wait_that_asks_again_does_not_report_the_next_process(lone):
    """It may give 0 while the name passes on before the command has been told of any process."""
    def wait_through_a_replacement(burst):
        name = f"job-{burst}"

        def replace(bursts):
            return bursts >= burst and lone.run("run", "--replace", "--name", name, "--", "true")

        lone.run("run", "--detach", "--name", name, "--", "sleep", 1000)
        with faulty_link(lone, loses_reply=replace) as (options, _):
            return lone.run("wait", *options, name, check=False)

    results = map(wait_through_a_replacement, range(2, 9))
    assert any(one.returncode == 1 and "has been replaced" in one.stderr for one in results)
