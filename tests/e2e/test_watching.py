"""`ps --stuck`, `inspect`, `events`, and the progress that `up` shows."""

import errno
import json
import os
import pty
import re
import select
import shutil
import signal

from caller import SECOND, Caller
import pytest
from conftest import PATIENCE_S, PROGRAMS, ROOT, eventually, kill_and_wait

SOON = ("--after", "0.6")
LOCKER = """
import fcntl, sys, time
file = open("/plans/" + sys.argv[1], "a+")
fcntl.flock(file, fcntl.LOCK_EX) if len(sys.argv) == 2 else \\
    fcntl.lockf(file, fcntl.LOCK_EX, 10, int(sys.argv[2]))
print(flush=True), time.sleep(999)
"""


def stuck(site, *options):
    return {process["name"]: process["stuck"]
            for process in site.json("ps", "--stuck", *(options or SOON))["processes"]}


def events(site, *options):
    return [(event["kind"], event["subject"])
            for event in site.json("events", "-n", 0, *options)["events"]]


def detach(site, name, *command, options=()):
    site.run("run", "--detach", "--name", name, *options, "--", *command)


def start_naps(site, count):
    detach(site, "nap", "sleep", 999, options=("--count", count))
    eventually(lambda: all(nap["state"] == "running"
                           for nap in site.json("ps", "nap-*")["processes"]))
    site.run("checkpoint", "nap-*")


def test_a_call_to_a_server_that_is_away_is_stuck_and_a_chosen_wait_is_not(lone):
    detach(lone, "asleep", "sleep", 999)
    detach(lone, "busy", "sh", "-c", "while :; do :; done")
    with Caller(lone, "payer", "--grant", "*") as payer, \
            Caller(lone, "taker", "--grant", "*") as taker:
        jobs = taker.must(taker.ask("attach", "queue-0"), "open_queue", "jobs").opened
        taker.start(jobs, "dequeue_wait")
        taker.start(jobs, "queue_length")
        ledger = payer.ask("attach", "ledger-0")
        payer.must(ledger, "lease_acquire", 900 * SECOND, "the-books")
        report = lone.json("inspect", "payer")
        assert [(lease["server"], lease["name"], lease["term_s"]) for lease in report["leases"]] \
            == [("ledger-0", "the-books", 900)]
        assert [(one["server"], one["writes"]) for one in report["handles"]] == [("ledger-0", 1)]

        lone.kill("ledger-0")
        call = payer.start(ledger, "open_account", 5, "depot")

        found = eventually(lambda: stuck(lone))
        assert list(found) == ["payer"] and found["payer"]["cause"] == "server"
        assert found["payer"]["why"].startswith("waits for ledger-0 to answer open-account: ")
        assert stuck(lone, "--after", "1h") == {}
        assert re.search(r"^payer +running +node-0 +[\d.]+ s +waits for ledger-0 to answer open-",
                         lone.run("ps", "--stuck", *SOON).stdout, re.MULTILINE)
        assert re.match(r"payer is stuck for [\d.]+ s: waits for ledger-0",
                        lone.run("inspect", "payer", *SOON).stdout)
        report = lone.json("inspect", "payer")
        [waiting] = [one for one in report["calls"] if one["target"] == "ledger-0"]
        assert (waiting["operation"], waiting["stage"]) == ("open-account", "sent")
        assert waiting["age_s"] >= 0.6 and "ledger-0 are not known" in report["gaps"][0]

        lone.run("up")
        assert payer.finish(call).error == 0 and stuck(lone) == {}
        assert lone.json("inspect", "payer")["servers"][0]["incarnation"] == 2

        # Nothing could reach it now.
        lone.kill("queue-0")
        assert "queue-0 to answer dequeue" in eventually(lambda: stuck(lone))["taker"]["why"]


def test_a_frozen_server_is_named_with_the_file(lone):
    detach(lone, "writer", "python3", "-c",
           "import os; file = os.open('/plans/a\\nb', os.O_RDWR | os.O_CREAT); print(flush=True)\n"
           "while True: os.pwrite(file, b'x', 0), os.fsync(file)",
           options=("--mount", "/plans=storage-0"))
    lone.wait_for_lines("writer", 1)

    os.kill(lone.parts()["storage-0"]["pid"], signal.SIGSTOP)

    assert eventually(lambda: stuck(lone))["writer"]["why"].startswith(
        (r"waits for storage-0 to answer write of /plans/a\nb",
         r"waits for storage-0 to answer sync of /plans/a\nb"))


def test_a_waiter_is_told_who_holds_its_lock(lone):
    def lock(name, *what):
        detach(lone, name, "python3", "-c", LOCKER, *what,
               options=("--mount", "/plans=storage-0", "--lock-term", 900))

    holders = {"holder": ["whole"], "low": ["parts", 0], "high": ["parts", 100]}
    for name, what in holders.items():
        lock(name, *what)
    for name in holders:
        lone.wait_for_lines(name, 1)
    lone.run("pause", "holder")
    lock("waiter", "whole")
    lock("overlapper", "parts", 105)

    eventually(lambda: len(stuck(lone)) == 2)

    assert {name: one["why"] for name, one in stuck(lone).items()} == {
        "waiter": "waits for a lock on /plans/whole at storage-0, held by holder (paused)",
        "overlapper": "waits for a lock on /plans/parts at storage-0, held by high"}
    assert "held by high" in lone.run("inspect", "overlapper", *SOON).stdout.splitlines()[0]
    [held] = lone.json("inspect", "high")["locks"]
    assert (held["path"], held["kind"], held["start"], held["end"]) == \
        ("/plans/parts", "fcntl", 100, 110)
    assert [one["kind"] for one in lone.json("inspect", "holder")["locks"]] == ["flock"]


def test_a_program_cannot_list_what_others_hold(lone):
    with Caller(lone, "curious", "--grant", "*") as curious:
        outcome = curious.call(curious.ask("attach", "storage-0"), "holdings")
    assert outcome.error == errno.EPERM


def test_a_deadlock_and_a_parked_process_are_stuck_and_a_timed_wait_is_not(lone):
    head = "import signal, threading; lock = threading.Lock(); lock.acquire()\n"
    detach(lone, "timed", "python3", "-c", head + "lock.acquire(timeout=999)")
    detach(lone, "alarmed", "python3", "-c", head + "signal.alarm(999), lock.acquire()")
    detach(lone, "parent", "sh", "-c", "sleep 999; true")
    detach(lone, "knot", "python3", "-c", head + "threading.Thread(target=lock.acquire).start()")
    detach(lone, "hog", PROGRAMS / "hog", "hidden_memory",
           options=("--memory", "32MiB", "--mount", "/report=storage-0"))

    eventually(lambda: {"knot", "hog"} <= set(stuck(lone)))

    found = stuck(lone)
    assert {name: one["cause"] for name, one in found.items()} == \
        {"knot": "deadlock", "hog": "parked"}
    assert "its 2 threads" in found["knot"]["why"] and "memory limit" in found["hog"]["why"]
    assert events(lone, "--kind", "parked") == [("parked", "hog")]


def test_the_processes_of_a_shard_without_a_quorum_are_listed_and_its_story_is_kept(site):
    start_naps(site, 40)
    before = site.processes()
    victim = before["nap-0"]["node"]
    shard = f"shard-{before['nap-0']['shard']}"

    site.kill(victim)
    eventually(lambda: ("restored", "nap-0") in events(site))
    assert f"from {victim} to " in site.run("events", shard, "-k", "failover").stdout
    second = site.processes()["nap-0"]["node"]
    site.kill(second)

    eventually(lambda: [one["cause"] for one in stuck(site).values()] == ["quorum"] * 40)
    away = ", ".join(sorted([victim, second]))
    assert stuck(site)["nap-0"]["why"] == (f"{shard.replace('-', ' ')} has no quorum: it needs 3 "
                                           f"of its 4 replicas, and there is no answer from {away}")
    assert "has no quorum" in site.run("inspect", "nap-0").stdout.splitlines()[0]
    assert "has no owner" in site.refusal("inspect", "nobody")
    assert "--stuck" in site.run("ps").stderr
    eventually(lambda: events(site, shard, "-k", "no-quorum"))

    site.run("up")
    eventually(lambda: stuck(site) == {})
    eventually(lambda: events(site, shard, "-k", "quorum-back"))
    assert ("failover", shard) in events(site)


@pytest.mark.pinned
def test_events_tell_each_thing_once_and_outlast_the_site(site):
    site.run("run", "--name", "odd", "--", PROGRAMS / "unsupported")
    site.run("rm", "odd")
    start_naps(site, 1)
    kill_and_wait([site.processes()["nap-0"]["pid"]])
    eventually(lambda: ("restored", "nap-0") in events(site))
    site.run("pause", "nap-0")
    site.run("resume", "--detach", "nap-0")
    site.wait_for_state("nap-0", "running")
    site.kill("ledger-0", "queue-0")
    eventually(lambda: len(events(site, "-k", "server-down")) == 2)
    shutil.rmtree(site.dir / "queue-0")
    site.run("server", "rebind", "queue-0")
    site.run("up")
    eventually(lambda: len(events(site, "-k", "server-started,server-restarted")) == 5)
    site.run("down")

    def kinds(subject):
        return [kind for kind, _ in events(site, subject)]

    assert kinds("odd") == ["started", "enosys", "exited", "removed"]
    assert "io_uring_setup" in site.run("events", "--kind", "ENOSYS").stdout
    assert kinds("nap-*")[:6] == ["started", "lost", "restored", "paused", "resumed", "restored"]
    assert kinds("ledger-0")[:3] == ["server-started", "server-down", "server-restarted"]
    assert kinds("queue-0")[:4] == ["server-started", "server-down", "server-rebound",
                                    "server-started"]
    told = events(site)
    site.run("up")
    assert events(site)[:len(told)] == told
    # Whether the disk is low depends on the host.
    lives = [kind for kind in kinds("node-0") if kind != "disk-low"]
    assert lives == ["node-started", "node-stopping", "node-started"]
    assert events(site, "--since", "1h", "odd") and not events(site, "--since", "0s", "odd")
    assert [event["kind"] for event in site.json("events", "-n", 1, "odd")["events"]] == ["removed"]


def test_a_drain_is_told_apart_from_a_failover(site):
    site.run("drain", "node-1")

    assert "from node-1 to " in site.run("events", "-k", "hand-over").stdout


def test_following_shows_each_event_once_through_a_restart(lone):
    lone.run("run", "--name", "job-0", "--", "true")
    with lone.start("events", "-f", "--json", "-k", "exited", text=False, bufsize=0) as follower:
        def hear():
            assert select.select([follower.stdout], [], [], PATIENCE_S)[0]
            return json.loads(follower.stdout.readline())["subject"]

        try:
            assert hear() == "job-0"
            lone.run("run", "--name", "job-1", "--", "true")
            assert hear() == "job-1"
            lone.kill()
            lone.run("up")
            lone.run("run", "--name", "job-2", "--", "true")
            assert hear() == "job-2"
        finally:
            follower.kill()


def test_bad_input_is_refused_with_the_way_out(lone):
    assert "failover" in lone.refusal("events", "--kind", "fallover")
    for wrong in ("soon", "-5s", "1e400", "nan"):
        assert "such as 90s" in lone.refusal("events", f"--since={wrong}")
    assert "`perdure ps` lists" in lone.refusal("inspect", "nobody")
    assert "letters" in lone.refusal("inspect", "nap-*")
    assert lone.run("ps", "--stuck").stdout == ""
    lone.kill()
    assert "perdure up" in lone.refusal("inspect", "nobody")
    assert "perdure up" in lone.refusal("ps", "--stuck")


def on_a_terminal(site, *arguments):
    ours, theirs = pty.openpty()
    with site.start(*arguments, stdout=theirs, stderr=theirs) as command:
        os.close(theirs)
        shown = b""
        while select.select([ours], [], [], PATIENCE_S)[0]:
            try:
                shown += os.read(ours, 1 << 16)
            except OSError:
                break
        os.close(ours)
        command.kill()
    return shown.decode()


def test_up_shows_a_resume_on_a_terminal_and_gives_up_on_one_that_stalls(lone):
    start_naps(lone, 20)
    lone.kill()
    assert "20 of 20 processes are running" in on_a_terminal(lone, "up").splitlines()[-1]

    lone.kill()
    started = lone.run("up")
    assert started.stderr == "" and "\r" not in started.stdout

    # No process can be restored without the trace socket that site.toml now names.
    lone.kill()
    described = lone.dir / "site.toml"
    described.write_text(re.sub(r"(?m)^(rack = .*)$", r'\1\ntrace_socket = "nowhere"',
                                described.read_text()))
    shown = on_a_terminal(lone, "up")
    assert re.search(r"Resuming \[ +\] 0 of 20 processes", shown)
    assert "0 of 20 processes are running" in shown and "perdure ps --stuck" in shown
    assert re.match("it has yet to resume: .*nowhere", stuck(lone)["nap-7"]["why"])


def test_events_takes_every_documented_kind(lone):
    table = (ROOT / "docs/watching.md").read_text().split("| Subject | Kinds |")[1].split("\n\n")[0]
    kinds = re.findall(r"`([a-z-]+)`", re.sub(r"\(.*?\)", "", table))
    assert "node-staying" in kinds

    for kind in kinds:
        lone.run("events", "--kind", kind)
