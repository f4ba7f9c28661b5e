"""`perdure upgrade`: another program takes a process's place at its upgrade point."""

import itertools
import random
import time

import pytest
from conftest import BUILD, PATIENCE_S, PROGRAMS, eventually
from payments import open_accounts

RELAY = PROGRAMS / "relay"
REPEAT = ("--watch", 0, "--skip-same")
# Longer than any stall of a busy machine. A failure ends the watch at once.
LONG_WATCH = ["--watch", PATIENCE_S]


def start(site, mode="pay", count=1, options=()):
    site.run("run", "--detach", "--name", "p", "--count", count, "--grant", "ledger-0", "--grant",
             "queue-0", *options, "--", RELAY, "v1", mode)
    names = [f"p-{index}" for index in range(count)]
    for name in names:
        eventually(lambda: "v1 starts" in site.run("logs", name).stderr)
    return names


def start_paying(site, *args, **options):
    names = start(open_accounts(site), *args, **options)
    for name in names:
        site.wait_for_lines(name, 1)
    return names


def upgrade(site, release, mode="pay", options=("--watch", 0), check=True):
    return site.run("upgrade", "p-*", *options, "--", RELAY, release, mode, check=check)


def releases_that_paid(site, names):
    """Ends them, and proves that each paid for every number once. Gives each one's releases."""
    site.run("ledger", "open", "stop")
    releases = []
    for name in names:
        site.run("wait", name, check=False)
        memos = site.query("ledger-0", "SELECT CAST(memo AS TEXT) FROM entries "
                                       f"WHERE process_name = '{name}' ORDER BY id")
        paid = [memo.split() for memo, in memos]
        assert [int(number) for number, _ in paid] == list(range(len(paid)))
        text = "".join(memo for memo, in memos)
        assert site.run("journal", name, "paid").stdout == text
        assert site.run("logs", name).stdout == text
        releases.append([release for release, _ in itertools.groupby(one for _, one in paid)])
    return releases


def wait_for_release(site, names, release):
    for name in names:
        eventually(lambda: release in site.run("logs", name).stdout, f"{release} in {name}")


@pytest.mark.parametrize("mode, options", [("pay", ()), ("thread", ()),
                                           ("thread", ("--parallel=2",))])
def test_the_new_program_goes_on_with_the_streams_and_the_grants(lone, mode, options):
    names = start_paying(lone, mode, count=3, options=options)
    with lone.start("logs", "-f", "p-0") as follower:
        assert upgrade(lone, "v2", options=("--batch", 2, "--watch", 0.2)).stdout == "3 upgraded\n"
        assert upgrade(lone, "v2", options=REPEAT).stdout == (
            "0 upgraded, 3 had this program already\n")
        assert len(lone.json("events", "--kind", "upgraded")["events"]) == 3
        wait_for_release(lone, names, "v2")
        assert releases_that_paid(lone, names) == [["v1", "v2"]] * 3
        assert follower.communicate(timeout=PATIENCE_S) == (lone.run("logs", "p-0").stdout,
                                                            "v1 starts\nv2 starts\n")
    assert {(one["exit_status"], one["upgrade"]) for one in lone.processes().values()} == {
        (0, "done")}
    identities = "SELECT COUNT(DISTINCT process) FROM entries WHERE process_name = 'p-0'"
    assert lone.query("ledger-0", identities) == [(2,)]


def test_no_crash_loses_a_process_or_repeats_a_payment(site):
    """Every other release fails at once, so that the crashes also strike the way back."""
    names = start_paying(site, count=6)
    chance = random.Random(1)
    for number in range(2, 8):
        fails = number % 2 == 1
        words = ["upgrade", "p-*", "--batch", 6 if fails else 2,
                 *(LONG_WATCH if fails else ["--watch", 0.1]),
                 "--", RELAY, f"v{number}", "fail-at-once" if fails else "pay"]
        with site.start(*words) as command:
            time.sleep(chance.uniform(0.02, 0.3))
            site.kill(*chance.choice([[], [f"node-{chance.randrange(4)}"]]))
            command.kill()
        site.run("up")
        assert site.run(*words, check=False).returncode == (1 if fails else 0)
        if fails:
            site.run("upgrade", "p-*", "--cancel")
            eventually(lambda: {one["upgrade"] for one in site.processes().values()} <= {
                "done", "failed"})
        else:
            wait_for_release(site, names, f"v{number}")
    assert releases_that_paid(site, names) == [["v1", "v2", "v4", "v6"]] * 6


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_the_old_program_carries_on_if_the_new_one_fails_at_once(lone, options):
    names = start_paying(lone, count=3, options=options)
    with lone.start("wait", "p-0") as waiter:
        done = upgrade(lone, "v2", "fail-at-once", ["--batch", 1, *LONG_WATCH], check=False)
        assert (done.returncode, done.stdout) == (1, "0 upgraded, 1 failed, 2 not tried\n")
        assert "p-0: the new program exited with status 3, so the old one carries on" in done.stderr
        lone.wait_for_lines("p-0", lone.run("logs", "p-0").stdout.count("\n") + 2)
        assert releases_that_paid(lone, names) == [["v1"]] * 3
        assert waiter.wait(PATIENCE_S) == 0
    assert "v2 starts" in lone.run("logs", "p-0").stderr
    assert "v2 starts" not in lone.run("logs", "p-1").stderr


def test_a_program_that_cannot_be_loaded_costs_nothing(lone):
    names = start_paying(lone)
    script = lone.work / "script"
    script.write_text("#!/no/such/interpreter\n")
    script.chmod(0o755)
    assert "so the old one carries on" in lone.refusal("upgrade", "p-0", *LONG_WATCH, "--", script)
    assert releases_that_paid(lone, names) == [["v1"]]


def test_a_failure_after_a_payment_is_not_undone_and_stops_each_repeat(lone):
    names = start_paying(lone, count=2)
    for _ in range(2):
        done = upgrade(lone, "v2", "fail-after-paying", ["--batch", 1, *LONG_WATCH], check=False)
        assert (done.returncode, done.stdout) == (1, "0 upgraded, 1 failed, 1 not tried\n")
        assert "status 5, too late to go back" in done.stderr
    assert lone.processes()["p-0"]["exit_status"] == 5
    assert releases_that_paid(lone, names) == [["v1", "v2"], ["v1"]]


def test_a_program_with_no_upgrade_point_is_left_as_it_is(lone):
    names = start_paying(lone, "no-point")
    done = upgrade(lone, "v2", options=("--timeout", 0.3), check=False)
    assert done.returncode == 1 and "p-0: it reached no upgrade point in 0.3 s" in done.stderr
    assert lone.processes()["p-0"]["upgrade"] == "failed"
    assert releases_that_paid(lone, names) == [["v1"]]


def test_paused_and_exited_processes_are_left_out_until_a_repeat(lone):
    names = start_paying(lone, count=3)
    lone.run("pause", "p-0")
    lone.run("kill", "p-1")
    done = upgrade(lone, "v2", check=False)
    assert (done.returncode, done.stdout) == (1, "1 upgraded, 1 had exited, 1 paused or parked\n")
    assert "p-0: it is paused" in done.stderr
    lone.run("resume", "--detach", "p-0")
    assert upgrade(lone, "v2", options=REPEAT).stdout == (
        "1 upgraded, 1 had this program already, 1 had exited\n")
    wait_for_release(lone, names[::2], "v2")
    assert releases_that_paid(lone, names[::2]) == [["v1", "v2"]] * 2


def test_a_process_that_is_removed_before_its_turn_is_left_out(lone):
    start(lone, "dequeue", count=2)
    with lone.start("upgrade", "p-*", "--batch", 1, "--", RELAY, "v2", "take") as command:
        lone.wait_for("p-0", lambda one: one["upgrade"] == "asked")
        for name in ("p-1", "p-0"):
            lone.run("kill", name)
            lone.run("rm", name)
        assert command.communicate(timeout=PATIENCE_S)[0] == "0 upgraded, 2 had exited\n"


def test_an_upgrade_waits_for_the_old_programs_writes_and_outlives_its_command(lone):
    names = start_paying(lone)
    lone.kill("ledger-0")
    with lone.start("upgrade", "p-0", "--", RELAY, "v2", "pay") as command:
        lone.wait_for("p-0", lambda one: one["upgrade"] == "asked")
        command.kill()
    lone.kill()
    lone.run("up")
    wait_for_release(lone, names, "v2")
    assert releases_that_paid(lone, names) == [["v1", "v2"]]


def test_killing_a_watched_program_does_not_bring_the_old_one_back(lone):
    start(lone, "take")
    with lone.start("upgrade", "p-0", *LONG_WATCH, "--", RELAY, "v2", "take") as command:
        eventually(lambda: "v2 starts" in lone.run("logs", "p-0").stderr)
        lone.run("kill", "p-0")
        assert command.wait(PATIENCE_S) == 1
    lone.kill()
    lone.run("up")
    assert lone.run("wait", "p-0", check=False).returncode == 137


def test_a_program_that_waits_for_a_job_is_still_at_its_upgrade_point(lone):
    start(lone, "take")
    lone.run("queue", "enqueue", "jobs", "first")
    lone.wait_for_lines("p-0", 1)
    assert upgrade(lone, "v2", "take").stdout == "1 upgraded\n"
    lone.run("queue", "enqueue", "jobs", "second")
    lone.wait_for_lines("p-0", 2)
    assert lone.run("logs", "p-0").stdout == "first v1\nsecond v2\n"


def test_a_point_does_not_count_while_a_dequeue_could_lose_a_message(lone):
    start(lone, "dequeue")
    with lone.start("upgrade", "p-0", "--", RELAY, "v2", "take") as command:
        lone.wait_for("p-0", lambda one: one["upgrade"] == "asked")
        for count, body in enumerate(["first", "second"], 1):
            lone.run("queue", "enqueue", "jobs", body)
            lone.wait_for_lines("p-0", count)
        lone.run("upgrade", "p-0", "--cancel")
        assert "has withdrawn its upgrade" in command.communicate(timeout=PATIENCE_S)[1]
    assert lone.run("logs", "p-0").stdout == "first v1\nsecond v1\n"


def test_a_program_can_save_its_state_only_when_an_upgrade_is_wanted(lone):
    start(lone, "save-when-wanted")
    assert lone.run("journal", "p-0").stdout == ""
    lone.run("upgrade", "p-0", "--env", "NEW=[a,b]", "--", "/bin/sh", "-c",
             'cat /perdure/journal/state; echo " $PERDURE_INDEX $NEW $0"', "[c,d]")
    lone.run("wait", "p-0")
    assert lone.run("logs", "p-0").stdout == "saved by v1 0 [a,b] [c,d]\n"


def test_a_python_program_is_upgraded_with_its_output_flushed(lone):
    script = ("import perdure, sys, time\nprint(sys.argv[1])\n"
              "while True:\n    perdure.upgrade_point()\n    time.sleep(0.01)")
    lone.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", "--", "/usr/bin/python3", "-c", script, "v1")
    lone.run("upgrade", "p", "--watch", 0, "--", "/usr/bin/python3", "-c", script, "v2")
    lone.wait_for_lines("p", 2)
    assert lone.run("logs", "p").stdout == "v1\nv2\n"


def test_an_upgrade_that_would_lose_input_is_refused(lone):
    (lone.work / "input").write_text("unread")
    with (lone.work / "input").open() as text, lone.start(
            "run", "--name", "reader", "--", RELAY, "v1", "read-input", stdin=text):
        lone.wait_for_state("reader", "running")
        refusal = lone.refusal("upgrade", "reader", "--", RELAY, "v2", "pay")
        lone.run("kill", "reader")
    assert "it has read standard input" in refusal


def test_mistakes_are_named_before_any_process_is_asked(lone):
    start(lone, "take")
    assert "no process is named q" in lone.refusal("upgrade", "p-0", "q", "--", RELAY)
    assert "no process matches" in lone.refusal("upgrade", "q-*", "--", RELAY)
    assert "-- PROGRAM" in lone.refusal("upgrade", "p-0", RELAY)
    assert "-- PROGRAM" in lone.refusal("upgrade", "--", RELAY)
    assert "./missing" in lone.refusal("upgrade", "p-0", "--", "./missing").replace(
        str(lone.work), ".")
    assert "no server is named" in lone.refusal("upgrade", "p-0", "--grant", "x", "--", RELAY)
    assert lone.processes()["p-0"]["upgrade"] is None
