"""`run --restart on-failure`, and `perdure restart`."""

import fcntl
import os
from pathlib import Path

import pytest
from clocks import DAY_S, up_later
from conftest import BUILD, PATIENCE_S, eventually
from journal_writers import COUNT

ON_FAILURE = ("--restart", "on-failure")


def test_a_program_that_fails_is_restarted_with_its_journals_until_it_succeeds(lone):
    result = lone.run("run", "--name", "job", *ON_FAILURE, "--", "sh", "-c", COUNT + "[ $n = 3 ]")

    assert result.stdout == "run 1\nrun 2\nrun 3\n"
    assert lone.processes()["job"]["restarts"] == 2
    eventually(lambda: "for 2 s after status 1" in lone.run("events", "job").stdout, "its event")


def test_restarts_end_at_the_limit_and_a_command_begins_another_series(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--restart-limit", 1,
             "--", "sh", "-c", COUNT + "exit 7")

    assert lone.run("wait", "job", check=False).returncode == 7
    assert lone.run("logs", "job").stdout == "run 1\nrun 2\n"
    lone.run("restart", "job")
    assert lone.run("wait", "job", check=False).returncode == 7
    assert lone.run("logs", "job").stdout.count("run") == 4


def test_no_crash_of_the_site_loses_a_restart_or_adds_one(site):
    site.run("run", "-d", "--name", "job", *ON_FAILURE, "--restart-limit", 2,
             "--", "sh", "-c", COUNT + "exit 7")
    for runs in (1, 2):
        site.wait_for_lines("job", runs)
        site.kill()
        site.up()

    assert site.run("wait", "job", check=False).returncode == 7
    assert site.run("logs", "job").stdout == "run 1\nrun 2\nrun 3\n"


def test_one_that_is_told_to_end_stays_ended(lone):
    for signal, status in (("KILL", 137), ("TERM", 143)):
        lone.run("run", "-d", "--name", signal, *ON_FAILURE, "--", "sleep", 1000)
        lone.wait_for_state(signal, "running")
        lone.run("kill", "--signal", signal, signal)
        assert lone.run("wait", signal, check=False).returncode == status

    lone.kill()
    lone.up()

    assert lone.run("wait", "KILL", check=False).returncode == 137
    assert [one["restarts"] for one in lone.processes().values()] == [0, 0]


def test_a_signal_that_makes_it_fail_is_confirmed_and_does_not_reach_the_next_run(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--", "sh", "-c", COUNT + "exec sleep 1000")
    lone.wait_for_lines("job", 1)

    lone.run("kill", "--signal", "USR1", "job")

    lone.wait_for_lines("job", 2)
    assert lone.processes()["job"]["restarts"] == 1


def test_a_signal_to_stop_ends_one_that_keeps_failing(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--restart-limit", 100, "--", "false")
    # Its next pause is then over a minute long.
    while lone.wait_for_state("job", "paused")["restarts"] < 7:
        lone.run("resume", "--detach", "job")

    lone.run("kill", "--signal", "TERM", "job")

    assert lone.processes()["job"]["state"] == "exited"


def test_restart_takes_only_ended_ones_and_needs_none_of_their_files(lone):
    script, jobs = lone.work / "job.sh", lone.work / "jobs"
    script.write_text("#!/bin/sh\ncat; [ $PERDURE_INDEX != 2 ] || sleep 1000; exit $PERDURE_INDEX")
    script.chmod(0o755)
    jobs.write_text("input\n")
    with jobs.open() as stdin:
        lone.run("run", "-d", "--name", "job", "--count", 3, "--", script, stdin=stdin)
    script.unlink()
    jobs.unlink()

    def count_runs():
        lone.run("wait", "job-0", "job-1", check=False)
        lone.wait_for_lines("job-2", 1)
        return [lone.run("logs", f"job-{index}").stdout.count("input") for index in range(3)]

    assert count_runs() == [1, 1, 1]
    lone.run("down")
    lone.up().run("restart", "--failed", "--yes", "job-*")
    assert count_runs() == [1, 2, 1]
    assert "--yes" in lone.refusal("restart", "job-*")
    lone.run("restart", "--yes", "job-*")
    assert count_runs() == [2, 3, 1]
    assert "has not exited" in lone.refusal("restart", "job-2")


def test_a_restart_skips_a_process_that_has_run_again_since_it_was_judged(lone):
    lone.run("run", "--name", "job", "--", "sh", "-c", COUNT + "[ $n != 1 ]", check=False)
    # A full pipe holds the command at its complaint about the other name, after it has judged both.
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with lone.start("restart", "--failed", "job", "absent", stderr=writer) as slow, \
            open(reader, "rb") as complaints:
        os.close(writer)
        eventually(lambda: Path(f"/proc/{slow.pid}/syscall").read_text().startswith("1 0x2 "))
        lone.run("restart", "--failed", "job")
        lone.run("wait", "job")

        complaints.read()

        assert slow.stdout.read() == "Restarted 0 processes.\n"
    assert lone.run("logs", "job").stdout == "run 1\nrun 2\n"


def test_the_job_that_a_failed_worker_had_begun_is_set_aside(lone):
    worker = """
import perdure
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
job = jobs.take()
ledger.transfer("firm", "carrier", int(job.body), "")
assert job.body != b"1"
job.ack()
"""
    lone.run("ledger", "open", "firm", 100)
    lone.run("ledger", "open", "carrier")
    lone.run("queue", "enqueue", "jobs", "--lines", "-", input="1\n10\n")

    lone.run("run", *ON_FAILURE, "--grant", "queue-0", "--grant", "ledger-0", "--bundle",
             BUILD / "python", "-e", f"PYTHONPATH={BUILD / 'python'}",
             "--", "python3", "-c", worker)

    assert lone.run("ledger", "balance", "carrier").stdout.split()[0] == "11"


@pytest.mark.parametrize("status", [129, 130, 141, 143])
def test_a_status_that_only_looks_like_a_signal_is_a_failure(lone, status):
    result = lone.run("run", *ON_FAILURE, "--", "sh", "-c", COUNT + f"[ $n = 2 ] || exit {status}")
    assert result.stdout == "run 1\nrun 2\n"


def test_one_that_reports_an_operators_signal_in_its_status_stays_ended(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--", "sh", "-c",
             "trap 'exit 143' TERM; echo; while sleep 0.05; do :; done")
    lone.wait_for_lines("job", 1)
    lone.run("kill", "--signal", "TERM", "job")
    assert lone.run("wait", "job", check=False).returncode == 143


@pytest.mark.parametrize("end", ["exit 137", "kill -9 $$"])
def test_one_that_exits_with_137_by_itself_keeps_its_leftovers(lone, end):
    lone.run("run", "--name", "job", "--", "sh", "-c", f"echo tour > /tmp/best; {end}",
             check=False)
    assert "tour" in lone.run("leftovers", "job").stdout


def test_one_that_has_read_a_finished_pipe_is_not_restarted(lone):
    reader, writer = os.pipe()
    with open(writer, "w") as pipe:
        pipe.write("invoice\n")
    with open(reader) as pipe:
        result = lone.run("run", *ON_FAILURE, "--restart-limit", 1, "--", "sh", "-c", "cat; exit 3",
                          stdin=pipe, check=False)
    assert (result.returncode, result.stdout) == (3, "invoice\n")


@pytest.mark.parametrize("options", [(), ("--detach",)])
def test_a_file_that_is_too_large_to_store_is_fed_again(lone, options):
    with open(lone.work / "orders", "w+") as orders:
        orders.write("first\n")
        orders.truncate(300 << 20)
        orders.seek(0)
        lone.run("run", "--name", "job", *options, *ON_FAILURE, "--", "sh", "-c",
                 COUNT + "head -c 2M | tr -d '\\0'; [ $n = 2 ]", stdin=orders)
    lone.run("wait", "job")
    assert lone.run("logs", "job").stdout == "run 1\nfirst\nrun 2\nfirst\n"


def test_no_restart_follows_a_sigterm_to_what_a_failed_script_has_left_running(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--restart-limit", 1, "--", "sh", "-c",
             COUNT + "[ $n = 1 ] && sleep 1d & exit 7")
    eventually(lambda: "first process has ended" in lone.run("events", "job").stdout, "its end")

    lone.run("kill", "--signal", "TERM", "job")

    assert lone.run("wait", "job", check=False).returncode == 7
    assert lone.run("logs", "job").stdout == "run 1\n"


def test_an_outage_does_not_make_a_short_run_a_healthy_one(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--restart-limit", 1, "--clock", "wall",
             "--", "sh", "-c",
             f"exec < /perdure/resumed; {COUNT} [ $n = 2 ] && dd count=1 >/dev/null 2>&1; exit 7")
    lone.wait_for_lines("job", 2)
    lone.kill()
    up_later(lone, DAY_S)

    assert lone.run("wait", "job", check=False).returncode == 7
    assert lone.run("logs", "job").stdout == "run 1\nrun 2\n"


def test_an_upgrade_replaces_a_program_that_is_in_a_crash_loop(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--restart-limit", 1000,
             "--", "sh", "-c", COUNT + "exit 7")
    lone.wait_for("job", lambda process: process["restarts"] >= 2)

    upgraded = lone.run("upgrade", "job", "--watch", 0,
                        "--", "sh", "-c", "wc -l </perdure/journal/runs")

    assert upgraded.stdout == "1 upgraded\n"
    assert lone.run("wait", "job").returncode == 0
    *runs, last = lone.run("logs", "job").stdout.splitlines()
    assert int(last) == len(runs) >= 2


def test_an_upgrade_is_asked_for_again_if_the_old_program_fails_before_its_point(lone):
    lone.run("run", "-d", "--name", "job", *ON_FAILURE, "--", "sleep", 1000)
    with lone.start("upgrade", "job", "--watch", 0, "--", "echo", "mended") as upgrade:
        lone.wait_for("job", lambda process: process["upgrade"] == "asked")
        lone.run("kill", "--signal", "USR1", "job")

        assert upgrade.communicate(timeout=PATIENCE_S)[0] == "1 upgraded\n"
    assert lone.run("wait", "job").returncode == 0
    assert lone.run("logs", "job").stdout == "mended\n"
