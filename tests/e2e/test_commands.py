"""The commands that name, watch and steer processes."""

import signal

import pytest
from caller import Caller
from conftest import kill_and_wait

JOURNALLING = "echo $0 >> /perdure/journal/notes; echo said $0"


@pytest.fixture
def site(empty_site):
    """The first `run` makes it a personal site."""
    return empty_site


def test_repeating_a_run_starts_nothing_twice_and_a_different_one_needs_replace(site):
    run = ["run", "--detach", "--name", "nap"]
    site.run(*run, "--", "sleep", 1000)
    first = site.wait_for_state("nap", "running")

    site.run(*run, "--", "sleep", 1000)
    assert "--replace" in site.refusal(*run, "--", "sleep", 999)
    assert site.processes()["nap"]["pid"] == first["pid"]

    site.run(*run, "--replace", "--", "true")
    site.run("wait", "nap")
    assert "--replace" in site.refusal(*run, "--", "true")


def test_count_numbers_the_processes(site):
    site.run("run", "--detach", "--name", "n", "--count", 12,
             "--", "sh", "-c", "echo $PERDURE_INDEX")
    site.run("wait", "n-*")

    assert list(site.processes()) == [f"n-{i}" for i in range(12)]
    assert site.run("logs", "n-11").stdout == "11\n"


def test_journals_outlive_replace_and_rm_until_they_are_purged(site):
    site.run("run", "--name", "diary", "--", "sh", "-c", JOURNALLING, "one")
    site.run("run", "--name", "diary", "--replace", "--", "sh", "-c", JOURNALLING, "two")
    assert site.run("logs", "diary").stdout == "said two\n"

    site.run("rm", "diary")
    site.kill()
    site.run("up")
    assert site.processes() == {}
    assert site.run("journal", "diary", "notes").stdout == "one\ntwo\n"

    site.run("rm", "--purge", "diary")
    assert "no process is named diary" in site.refusal("journal", "diary")


def test_a_long_journal_is_whole_after_a_crash(site):
    site.run("run", "--name", "long", "--", "sh", "-c", "seq 2000000 >> /perdure/journal/numbers")
    site.kill()
    site.run("up")

    assert site.run("journal", "long").stdout == "".join(f"{i}\n" for i in range(1, 2000001))


def test_destroying_several_needs_yes_and_rm_spares_the_living(site):
    site.run("run", "--detach", "--name", "nap", "--count", 3, "--", "sleep", 1000)

    assert "nap-0 nap-1 nap-2" in site.refusal("kill", "nap-*")
    assert "perdure kill nap-1" in site.refusal("rm", "nap-1")
    assert all(one["state"] != "exited" for one in site.processes().values())

    site.run("kill", "--yes", "nap-*")
    assert site.run("wait", "nap-2", check=False).returncode == 128 + signal.SIGKILL
    site.run("rm", "--yes", "nap-*")
    assert site.processes() == {}


def test_a_paused_process_stays_paused_across_a_restart_until_it_is_resumed(site):
    site.run("run", "--detach", "--name", "nap", "--", "sh", "-c", "echo a; sleep 3; echo b")
    site.wait_for_lines("nap", 1)
    site.run("pause", "nap")
    site.kill()
    site.run("up")

    assert site.processes()["nap"]["state"] == "paused"
    assert site.run("resume", "nap").stdout == "a\nb\n"


def test_a_signal_that_was_confirmed_survives_a_crash(site):
    script = "trap 'sleep 2; exit 9' TERM; echo ready; while :; do sleep 1; done"
    site.run("run", "--detach", "--name", "polite", "--", "sh", "-c", script)
    site.wait_for_lines("polite", 1)
    site.run("pause", "polite")
    assert "perdure resume polite" in site.refusal("kill", "--signal", "term", "polite")
    site.run("resume", "--detach", "polite")

    site.run("kill", "--signal", "term", "polite")
    site.kill()

    assert site.run("resume", "polite", check=False).returncode == 9


def test_checkpoint_completes_one_now(site):
    site.run("run", "--detach", "--name", "nap", "--checkpoint-every", 3600, "--", "sleep", 1000)
    assert site.wait_for_state("nap", "running")["checkpoints"] == 0

    site.run("checkpoint", "nap")

    assert site.processes()["nap"]["checkpoints"] == 1


@pytest.mark.parametrize("command", ["checkpoint", "pause"])
def test_a_process_that_is_resuming_still_gets_the_checkpoint_that_was_asked_for(site, command):
    site.run("run", "--detach", "--name", "nap", "--checkpoint-every", 3600, "--",
             "sh", "-c", "echo born; sleep 1000")
    site.wait_for_lines("nap", 1)
    # Each loss doubles the delay before the next life, so that the command falls into it.
    for _ in range(10):
        nap = site.wait_for_state("nap", "running")
        kill_and_wait([nap["pid"]])
        site.wait_for("nap", lambda now: now["pid"] != nap["pid"])

    site.run(command, "nap")

    assert site.processes()["nap"]["checkpoints"] > nap["checkpoints"]


def test_a_process_that_the_host_keeps_killing_is_parked_with_its_state_kept(site):
    site.run("run", "--detach", "--name", "victim", "--", "sh", "-c", "echo born; sleep 1000")
    site.run("run", "--detach", "--name", "neighbour", "--", "sleep", 1000)
    site.wait_for_lines("victim", 1)

    # Until its parking is committed, it is shown as running with no pid.
    def is_alive_or_parked(process):
        return process["state"] == "parked" or (process["state"] == "running" and process["pid"])

    while (victim := site.wait_for("victim", is_alive_or_parked))["state"] == "running":
        kill_and_wait([victim["pid"]])

    assert "times in a row" in victim["reason"]
    assert site.processes()["neighbour"]["resumes"] == 0
    site.run("resume", "--detach", "victim")
    site.wait_for_state("victim", "running")
    assert site.run("logs", "victim").stdout == "born\n"


def test_a_name_that_does_not_exist_is_an_error(site):
    site.run("run", "--", "true")

    for command in ("wait", "logs", "kill", "rm", "resume", "journal", "pause"):
        assert "no process is named ghost" in site.refusal(command, "ghost")
    assert "no process matches" in site.refusal("kill", "ghost-*")
    assert "cannot name a process" in site.refusal("run", "--name", "a b", "--", "true")


def test_steering_says_what_it_left_alone_and_takes_what_people_type(lone):
    lone.run("run", "--name", "job-0", "--", "true")
    for name in ("job-1", "job-2", "other"):
        lone.run("run", "--detach", "--name", name, "--", "sleep", 999)

    for command in (["pause"], ["checkpoint"], ["resume", "--detach"]):
        assert lone.run(*command, "job-*").stderr == \
            "perdure: this did nothing to job-0, which had exited\n"
    lone.run("kill", "-15", "job-1")
    lone.run("kill", "-9", "job-2")
    lone.run("wait", "job-*", check=False)

    assert {one["name"]: one["exit_status"] for one in lone.json("ps", "job-[12]", "job-0")
            ["processes"]} == {"job-0": 0, "job-1": 143, "job-2": 137}
    assert "'paus' is not a command" in lone.refusal("paus", "other")


def test_an_audit_of_a_process_covers_every_ledger_and_takes_a_pattern(empty_site):
    site = empty_site.up(nodes=1, ledger=2)
    for name, ledger in (("pay-1", "ledger-1"), ("pay-2", "ledger-0"), ("other", "ledger-0")):
        with Caller(site, name, "--grant", ledger) as payer:
            books = payer.ask("attach", ledger)
            payer.call(books, "open_account", 100, "a")
            payer.call(books, "open_account", 0, "b")
            payer.must(books, "transfer", 1, "a", "b", "memo")

    def audit(*options):
        return [(entry["server"], entry["process"])
                for entry in site.json("ledger", "entries", "--process", *options)["entries"]
                if entry["from"]]

    assert audit("pay-1") == [("ledger-1", "pay-1")]
    assert [(entry["server"], entry["process"], entry["from"])
            for entry in site.json("ledger", "entries", "--process", "pay-1")["entries"]] == [
        ("ledger-1", "pay-1", None), ("ledger-1", "pay-1", "a")]
    assert audit("pay-*") == [("ledger-0", "pay-2"), ("ledger-1", "pay-1")]
    assert audit("pay-*", "--server", "ledger-0") == [("ledger-0", "pay-2")]
    assert site.run("ledger", "entries", "--process", "pay-1").stdout.startswith("LEDGER")
