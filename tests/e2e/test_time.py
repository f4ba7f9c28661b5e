"""Timeouts, sleeps and leases across outages. No test here needs anything to be quick."""

import errno
import json
import subprocess
import time

import pytest
from caller import SECOND, TIMED_OUT, Caller
from clocks import DAY_S, up_later
from conftest import BUILD, PERDURE, PROGRAMS, eventually
from payments import open_accounts


def open_jobs(caller):
    return caller.must(caller.ask("attach", "queue-0"), "open_queue", "jobs").opened


def test_an_outage_of_a_day_does_not_time_out_a_call_that_was_allowed_an_hour(lone):
    with Caller(lone, "waiter", "--grant", "queue-0") as waiter:
        call = waiter.start(open_jobs(waiter), "dequeue_wait", timeout_s=3600)
        lone.kill()
        up_later(lone, DAY_S)
        after = waiter.status()
        lone.run("queue", "enqueue", "jobs", "late")

        assert waiter.finish(call)[:2] == (0, 0)
        assert after.away_ns >= DAY_S * SECOND and after.running_ns < 3600 * SECOND


def test_a_timeout_fires_after_an_outage_but_only_once_its_allowance_has_run(lone):
    with Caller(lone, "waiter", "--grant", "queue-0") as waiter:
        jobs = open_jobs(waiter)
        before = waiter.status()
        call = waiter.start(jobs, "dequeue_wait", timeout_s=2)
        lone.kill()
        time.sleep(2.5)
        lone.run("up")

        assert waiter.finish(call)[:2] == (errno.ETIMEDOUT, TIMED_OUT)
        after = waiter.status()
        assert after.running_ns - before.running_ns >= 2 * SECOND
        assert after.away_ns >= 2.5 * SECOND


def test_a_sleep_ends_although_no_life_lasts_as_long_as_it(lone):
    lone.run("run", "--detach", "--name", "nap", "--checkpoint-every", 3600,
             "--", PROGRAMS / "sleeper", 4)
    lone.wait_for_lines("nap", 1)
    days = iter(range(1, 1000))

    def live_briefly():
        time.sleep(1.5)
        lone.kill()
        up_later(lone, next(days) * DAY_S)
        return lone.wait_for_state("nap", "running", "exited")["state"] == "exited"

    eventually(live_briefly, "the sleep's end")
    clocks = json.loads(lone.run("logs", "nap").stdout.splitlines()[1])
    assert 4 <= clocks["running"] < DAY_S


def test_a_paused_clock_keeps_the_time_of_a_wait_with_no_timer(lone):
    lone.run("run", "--detach", "--name", "idle", "--clock", "paused",
             "--", "/usr/bin/python3", "-uc", """
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
began = time.time()
print("ready"); signal.sigwait([signal.SIGUSR1])
print(time.time() - began)
""")
    lone.wait_for_lines("idle", 1)
    # Its last checkpoint comes within 5 s, and would show the time until then.
    time.sleep(20)
    lone.kill()
    up_later(lone, DAY_S)
    lone.run("kill", "--signal", "USR1", "idle")
    lone.run("wait", "idle")

    assert 10 <= float(lone.run("logs", "idle").stdout.split()[-1]) < DAY_S


def test_the_time_of_work_that_a_crash_undoes_does_not_count(lone):
    lone.run("run", "--detach", "--name", "steps", "--parallel=2", "--checkpoint-every", 3600,
             "--mount", "/m=storage-0", "--", "/usr/bin/python3", "-uc", """
import os, time
print("ready")
longest, last, is_over = 0, time.monotonic(), False
while not is_over:
    time.sleep(1)
    is_over, now = os.path.exists("/m/stop"), time.monotonic()
    longest, last = max(longest, now - last), now
print(longest)
""")
    lone.wait_for_lines("steps", 1)
    time.sleep(6)
    lone.kill("node-0")
    (lone.dir / "storage-0/files/stop").touch()
    lone.run("up")

    lone.run("wait", "steps")
    assert float(lone.run("logs", "steps").stdout.split()[1]) < 4


def test_a_resumed_parallel_program_soon_gets_a_checkpoint(lone):
    """Or else crashes that came more often than checkpoints would keep its clock still."""
    lone.run("run", "--detach", "--name", "p", "--parallel=2", "--checkpoint-every", 3600, "--",
             "/usr/bin/python3", "-uc", "import time\nprint()\nwhile True: time.sleep(0.05)")
    lone.wait_for_lines("p", 1)
    before = lone.processes()["p"]["checkpoints"]
    lone.kill("node-0")
    lone.run("up")

    lone.wait_for("p", lambda process: process["checkpoints"] > before)


@pytest.mark.parametrize("uptime_goes", ["forward", "back"])
def test_a_machine_with_another_uptime_neither_ends_nor_stalls_a_sleep(empty_site, uptime_goes):
    site = empty_site
    old_machine = ["unshare", "--time", "--fork", "--monotonic", "99999999", "--boottime",
                   "99999999"]
    if subprocess.run([*old_machine, "true"], capture_output=True).returncode != 0:
        pytest.skip("a time namespace needs root")
    first, second = ([], old_machine) if uptime_goes == "forward" else (old_machine, [])
    subprocess.run([*first, PERDURE, "up"], env=site.env, check=True)
    site.run("run", "--detach", "--name", "nap", "--", PROGRAMS / "sleeper", 2)
    site.wait_for_lines("nap", 1)
    site.kill()

    subprocess.run([*second, PERDURE, "up"], env=site.env, check=True)

    clocks = json.loads(site.run("resume", "nap").stdout.splitlines()[1])
    assert 2 <= clocks["running"] <= clocks["boot"] < DAY_S


def test_restarts_of_its_server_do_not_keep_a_dead_holders_lease_alive(lone):
    term_s, life_s = 2, 0.4
    with Caller(lone, "holder", "--grant", "ledger-0") as holder, \
            Caller(lone, "rival", "--grant", "ledger-0") as rival:
        held, wanted = holder.ask("attach", "ledger-0"), rival.ask("attach", "ledger-0")
        asked = time.monotonic()
        holder.must(held, "lease_acquire", term_s * SECOND, "till")
        lone.run("pause", "holder")

        # The server is up for at least `life_s` in each round, and a slow machine only adds to it.
        for _ in range(round(term_s / life_s) + 1):
            time.sleep(life_s)
            if (error := rival.call(wanted, "lease_acquire", SECOND, "till").error) == 0:
                break
            assert error == errno.EAGAIN
            lone.kill("ledger-0")
            lone.run("up")
        else:
            pytest.fail("the lease outlived its term")
        assert time.monotonic() - asked >= term_s


@pytest.mark.parametrize("absence", ["pause", "crash"])
def test_a_holder_that_returns_late_is_told_and_its_writes_are_refused(lone, absence):
    open_accounts(lone)
    transfer = ("transfer", 5, "customer", "carrier")
    with Caller(lone, "holder", "--grant", "ledger-0") as holder, \
            Caller(lone, "rival", "--grant", "ledger-0") as rival:
        held, wanted = holder.ask("attach", "ledger-0"), rival.ask("attach", "ledger-0")
        [old] = holder.must(held, "lease_acquire", SECOND, "till").numbers
        if absence == "pause":
            lone.run("pause", "holder")
        else:
            lone.kill("node-0")
            eventually(lambda: not lone.query("ledger-0", "SELECT * FROM kit_leases"))
            lone.run("up")
        [new] = eventually(lambda: rival.call(wanted, "lease_acquire", 3600 * SECOND,
                                              "till").numbers)
        lone.run("resume", "--detach", "holder")

        assert holder.call(held, *transfer, "late", token=old).error == errno.ENOLCK
        assert holder.call(held, "lease_renew", old).error == errno.ENOLCK
        assert holder.call(held, "lease_release", new).error == errno.ENOLCK
        assert holder.call(held, "lease_acquire", SECOND, "till").error == errno.EAGAIN
        rival.must(wanted, *transfer, "rightful", token=new)

    assert new > old
    assert lone.query("ledger-0", "SELECT CAST(memo AS TEXT) FROM entries") == [("rightful",)]


# It sets a timer for an hour and takes a lease for two. After a signal it prints, in days, how far
# each clock has moved, and then whether the timer has fired and the lease still seems held.
CLOCK_WATCHER = """
import perdure, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGALRM])
clocks = time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME, time.CLOCK_TAI
before = [time.clock_gettime(clock) for clock in clocks]
signal.alarm(3600)
lease = perdure.Lease.acquire(perdure.Handle.attach("ledger-0"), "plan", 7200)
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
print(*(round((time.clock_gettime(clock) - then) / 86400) for clock, then in zip(clocks, before)),
      signal.SIGALRM in signal.sigpending(), lease.held())
"""


@pytest.mark.parametrize("clock, seen", [("suspend", "0 1 1 False False"),
                                         ("paused", "0 0 0 False False"),
                                         ("wall", "1 1 1 True False")])
def test_an_outage_moves_the_clocks_that_were_chosen_and_voids_a_lease(lone, clock, seen):
    lone.run("run", "--detach", "--name", "watcher", "--clock", clock, "--grant", "ledger-0",
             "--bundle", BUILD / "python", "--env", f"PYTHONPATH={BUILD / 'python'}",
             "--", "/usr/bin/python3", "-c", CLOCK_WATCHER)
    lone.wait_for_lines("watcher", 1)
    lone.kill()
    up_later(lone, DAY_S)
    lone.wait_for_state("watcher", "running")

    lone.run("kill", "--signal", "USR1", "watcher")

    lone.run("wait", "watcher")
    assert lone.run("logs", "watcher").stdout.splitlines()[1] == seen
