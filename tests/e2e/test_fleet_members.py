"""What a fleet's changes leave of its members' work, and what it says of them."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest
from conftest import BUILD, PATIENCE_S, Site, eventually
from fleets import (WORKER, await_releases, await_status, enqueue, paid, rollouts, running, start,
                    starts, status, write)
from payments import open_accounts
from proxies import CLIENT, Proxied
from upgrades import IDLE


def await_no_jobs(site: Site) -> None:
    eventually(lambda: not any(site.json("queue", "length", "jobs")[state]
                               for state in ("waiting", "taken")), "every job to be done")


def problems(site: Site) -> set[str]:
    return {one["problem"] for one in site.json("status")["problems"]}


def journal_bytes(site: Site) -> int:
    return len(site.run("journal", "w-0", "jobs").stdout)


def stop_and_outlast_kill_after(site: Site) -> None:
    site.run("fleet", "scale", "w", 0)
    eventually(lambda: "waits at its upgrade point" in str(status(site)["remarks"]))
    time.sleep(3)


def start_script(site: Site, code: str, more: str = "", url: str = "") -> None:
    command = ["/usr/bin/python3", "-uc", f"import perdure, time\n{code}\n{IDLE}"]
    library = str(BUILD / "python")
    (site.work / "f.toml").write_text(
        f'name = "w"\ncommand = {json.dumps(command)}\nbundle = ["{library}"]\n{more}\n'
        f'env = ["PYTHONPATH={library}", "URL={url}"]\n[rollout]\nwatch = 0\nkill_after = 2\n')
    site.run("apply", "f.toml")
    await_status(site, running=1)


def test_kill_after_spares_a_worker_that_waits_at_its_point_for_a_peer(lone):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        start_script(lone, f"""
import socket
peer = socket.create_connection({listener.getsockname()})
print(peer.send(bytes(60000)))""")
        lone.wait_for_lines("w-0", 1)

        stop_and_outlast_kill_after(lone)

        with listener.accept()[0] as peer:
            sent = int(lone.run("logs", "w-0").stdout)
            assert len(peer.recv(sent, socket.MSG_WAITALL)) == sent
            assert lone.run("wait", "w-0").returncode == 0


def test_kill_after_spares_a_worker_that_waits_at_its_point_for_a_statement(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1)
    postgres.sql("CREATE TABLE go (); CREATE TABLE paid (cents int)")
    start_script(site, CLIENT + """
import threading
connection.autocommit = True
threading.Thread(target=cursor.execute, args=['''
DO $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM go) LOOP PERFORM pg_sleep(0.05); END LOOP;
  INSERT INTO paid VALUES (1);
END $$''']).start()""", 'connect = ["5432=proxy-0"]', proxied.url)
    eventually(lambda: "PgSleep" in postgres.sql("SELECT wait_event FROM pg_stat_activity"))

    stop_and_outlast_kill_after(site)
    postgres.sql("INSERT INTO go DEFAULT VALUES")

    assert site.run("wait", "w-0").returncode == 0
    assert postgres.sql("SELECT count(*) FROM paid") == ["1"]


@pytest.mark.pinned
def test_kill_after_spares_a_worker_that_waits_at_its_point_for_a_server(lone):
    start(lone, 1, "pays-later", kill_after=2)
    enqueue(lone, range(1))
    eventually(lambda: paid(lone))
    lone.kill("ledger-0")
    enqueue(lone, range(1, 2))
    await_no_jobs(lone)

    stop_and_outlast_kill_after(lone)
    lone.up()

    assert lone.run("wait", "w-0").returncode == 0
    assert paid(lone) == [(0, "v1"), (1, "v1")]


@pytest.mark.pinned
def test_kill_after_does_not_count_a_wait_for_a_server_that_is_down(lone):
    await_releases(start(lone, 1, kill_after=2), ["v1"])
    enqueue(lone, range(1))
    await_no_jobs(lone)
    lone.kill("ledger-0")
    enqueue(lone, range(1, 2))
    lone.wait_for("w-0", lambda one: (one["stuck"] or {}).get("cause") == "server")

    lone.run("fleet", "scale", "w", 0)
    await_status(lone, stopping=1)
    time.sleep(3)

    assert "its fleet kills it" not in lone.run("events").stdout


def outlast_kill_after_in_a_job(site: Site) -> None:
    site.run("fleet", "scale", "w", 0)
    await_status(site, stopping=1)
    time.sleep(4)


@pytest.mark.pinned
def test_kill_after_does_not_count_a_wait_for_a_mapped_page(lone):
    lone.run("storage", "put", "-", "matrix", input="m" * (64 << 20))
    start_script(lone, """
import mmap, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
matrix = mmap.mmap(os.open("/m/matrix", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print("mapped")
signal.sigwait([signal.SIGUSR1])
matrix[40 << 20]""", 'mount = ["/m=storage-0"]')
    lone.wait_for_lines("w-0", 1)
    lone.kill("storage-0")
    lone.run("kill", "--signal", "USR1", "w-0")
    lone.wait_for("w-0", lambda one: "mapped file" in str(one["waiting_for"]))

    outlast_kill_after_in_a_job(lone)

    assert "its fleet kills it" not in lone.run("events").stdout


def test_kill_after_counts_a_slow_statement_but_not_an_outage_of_the_database(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1)
    start_script(site, CLIENT + "pause()\ncursor.execute('SELECT pg_sleep(1000)')",
                 'connect = ["5432=proxy-0"]', proxied.url)
    site.wait_for_lines("w-0", 1)
    postgres.order("stop")
    site.run("kill", "--signal", "USR1", "w-0")
    eventually(lambda: "waits for the database" in site.run("ps", "--stuck").stdout)

    outlast_kill_after_in_a_job(site)
    assert "its fleet kills it" not in site.run("events").stdout

    postgres.start()
    proxied.follow()
    eventually(lambda: "its fleet kills it" in site.run("events").stdout)


def test_kill_after_does_not_count_a_freeze_of_the_node(lone):
    kill_after_s = 4
    start(lone, 1, "holds", kill_after=kill_after_s)
    enqueue(lone, range(1))
    eventually(lambda: paid(lone))
    pid, asked_at = lone.parts()["node-0"]["pid"], time.monotonic()
    lone.run("fleet", "scale", "w", 0)
    lone.wait_for("w-0", lambda process: process["upgrade"] == "asked")
    time.sleep(0.5)

    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(kill_after_s)
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(0.5)
    lone.run("ledger", "open", "go")

    # On a stalled machine it may have had all its time beside the freeze.
    ended = lone.run("wait", "w-0", check=False)
    assert ended.returncode == 0 or time.monotonic() - asked_at >= 2 * kill_after_s - 0.5


def test_the_limits_that_commands_have_set_outlast_every_release(lone):
    def limits() -> tuple[int | None, int | None, int]:
        shown = lone.json("retain", "w-0")["processes"][0]
        return shown["keep_journal_bytes"], shown["keep_output_bytes"], shown["disk_bytes"]

    start(lone, 1, "journals", more='keep_journals = "4KiB"\nkeep_output = "1MiB"')
    lone.run("retain", "w-0", "--keep-journals", "all", "--disk", "3MiB")
    enqueue(lone, range(20))
    await_no_jobs(lone)

    for release in "v2", "v3":
        more = 'keep_journals = "8KiB"\nkeep_output = "2MiB"'
        lone.run("apply", write(lone, release, 1, more=more), "--wait")
    assert limits() == (None, 2 << 20, 3 << 20)
    lone.run("fleet", "scale", "w", 0, "--wait")
    lone.run("rm", "w-0")
    lone.run("fleet", "scale", "w", 1, "--wait")

    assert limits() == (None, 2 << 20, 3 << 20)
    assert journal_bytes(lone) == 20 * 4096


def test_a_canary_that_is_undone_has_dropped_nothing_and_a_limit_set_meanwhile_stays(lone):
    start(lone, 1, "journals")
    enqueue(lone, range(20))
    await_no_jobs(lone)
    lone.run("apply", write(lone, "v2", 1, more='keep_journals = "1KiB"', watch=3600))
    await_releases(lone, ["v2"])
    lone.run("retain", "w-0", "--keep-output", "1MiB")
    lone.run("pause", "w-0")
    lone.run("retain", "w-0", "--keep-output", "2MiB")
    lone.run("resume", "--detach", "w-0")

    lone.run("fleet", "undo", "w", "--wait")

    shown = lone.json("retain", "w-0")["processes"][0]
    assert (shown["keep_journal_bytes"], shown["keep_output_bytes"]) == (None, 2 << 20)
    assert journal_bytes(lone) == 20 * 4096


@pytest.mark.parametrize("canary", ["has done a job", "was started"])
def test_lower_limits_apply_only_once_a_program_has_passed_its_watch(lone, canary):
    small = 'keep_journals = "1KiB"'
    start(lone, 1, "journals", more='restart = "no"')
    enqueue(lone, range(20))
    await_no_jobs(lone)
    if canary == "was started":
        lone.run("kill", "w-0")
    lone.run("apply", write(lone, "v2", 1, "journals", more=small, watch=3600))
    await_releases(lone, ["v2"])
    enqueue(lone, range(20, 21))
    await_no_jobs(lone)

    lone.run("fleet", "undo", "w", "--wait")
    assert journal_bytes(lone) == 21 * 4096

    if canary == "was started":
        lone.run("kill", "w-0")
    lone.run("apply", write(lone, "v3", 1, "journals", more=small), "--wait")
    eventually(lambda: journal_bytes(lone) <= 4096, "the limit to apply")


def test_a_scale_to_zero_does_not_pass_for_the_watch_of_lower_limits(lone):
    small = 'keep_journals = "1KiB"'
    start(lone, 1, "journals")
    enqueue(lone, range(20))
    await_no_jobs(lone)
    lone.run("apply", write(lone, "v2", 1, "journals", more=small, watch=3600))
    await_releases(lone, ["v2"])
    enqueue(lone, range(20, 21))
    await_no_jobs(lone)

    lone.run("fleet", "scale", "w", 0, "--wait")
    await_status(lone, state="converged")
    lone.run("fleet", "scale", "w", 1, "--wait")
    enqueue(lone, range(21, 22))
    await_no_jobs(lone)
    assert journal_bytes(lone) == 22 * 4096

    lone.run("apply", write(lone, "v2", 1, "journals", more=small, watch=1), "--wait")
    eventually(lambda: journal_bytes(lone) <= 4096, "the limit to apply")


def test_a_revision_that_states_a_commands_limit_does_not_end_it(lone):
    def limit() -> int | None:
        return lone.json("retain", "w-0")["processes"][0]["keep_journal_bytes"]

    def apply(release: str, size: str) -> None:
        lone.run("apply", write(lone, release, 1, more=f'keep_journals = "{size}"'), "--wait")

    start(lone, 1, more='keep_journals = "1KiB"')
    lone.run("retain", "w-0", "--keep-journals", "all")
    apply("v2", "all")
    apply("v3", "2KiB")
    assert limit() is None

    lone.run("retain", "w-0", "--keep-journals", "2KiB")
    apply("v4", "3KiB")
    assert limit() == 3 << 10


def test_a_limit_that_a_replacement_only_inherited_gives_way_to_a_fleets_file(lone):
    run = ["run", "--detach", "--name", "w", "--count", 1, "--grant", "*-0", "-e", "MANNER=idles"]
    open_accounts(lone).run(*run, "-e", "RELEASE=a", "--keep-journals", "1KiB", "--", WORKER)
    lone.run("retain", "w-0", "--keep-output", "1MiB")
    lone.run(*run, "-e", "RELEASE=b", "--replace", "--", WORKER)

    lone.run("apply", write(lone, "v1", 1, more='keep_journals = "all"'), "--wait")

    shown = lone.json("retain", "w-0")["processes"][0]
    assert (shown["keep_journal_bytes"], shown["keep_output_bytes"]) == (None, 1 << 20)


def test_a_member_waits_rather_than_drop_temporary_files_unless_its_file_allows_that(lone):
    def apply(more: str) -> None:
        script = "echo >> /perdure/journal/j; head -c 300K /dev/zero > /tmp/$(wc -l < " \
                 "/perdure/journal/j); echo ran; exec sleep 1000"
        (lone.work / "f.toml").write_text(
            f'name = "w"\ndisk = "1MiB"\ncommand = ["sh", "-c", "{script}"]\n{more}\n'
            "[rollout]\nwatch = 0\n")
        lone.run("apply", "f.toml", "--wait")

    apply("")
    for run in 1, 2:
        lone.wait_for_lines("w-0", run)
        lone.run("kill", "w-0")

    assert "drop_leftovers" in await_status(lone, state="degraded", exited=1)["remarks"][0]
    assert "workers-dead" in problems(lone)
    assert "tmp/1" in lone.run("leftovers", "w-0").stdout
    apply("drop_leftovers = true")
    lone.wait_for_lines("w-0", 3)


def test_a_release_that_exits_with_0_fails_if_it_is_always_restarted(lone):
    await_releases(start(lone, 2), ["v1"] * 2)

    refusal = lone.refusal("apply", write(lone, "v2", 2, "exits-at-once", watch=PATIENCE_S), "-w")

    assert "exited with status 0, so the old one carries on" in refusal
    assert [starts(lone, name) for name in ("w-0", "w-1")] == [["v1", "v2"], ["v1"]]


def test_a_fleet_whose_workers_are_dead_is_degraded_and_a_problem(lone):
    start(lone, 2, "fails-on-a-job", more='restart = "no"')
    enqueue(lone, range(2))

    now = await_status(lone, exited=2)
    assert now["state"] == "degraded" and "is not restarted" in now["remarks"][-1]
    assert "workers-dead" in problems(lone)
    lone.run("apply", write(lone, "v2", 2), "--wait")
    assert "workers-dead" not in problems(lone)


def test_a_member_without_its_published_port_is_stuck_and_its_fleet_degraded(lone):
    with socket.create_server(("", 0)) as taken:
        open_accounts(lone).run(
            "apply", write(lone, "v1", 1, more=f'publish = "{taken.getsockname()[1]}:80"'), "-w")

        assert status(lone)["state"] == "degraded"
        lone.wait_for("w-0", lambda one: (one["stuck"] or {}).get("cause") == "port")

    lone.run("apply", write(lone, "v2", 1, more='publish = "0:80"'), "--wait")
    await_status(lone, state="converged")


def test_a_repeated_undo_stores_nothing(lone):
    start(lone, 1).run("apply", write(lone, "v2", 1), "--wait")
    lone.run("fleet", "undo", "w")

    assert "no change from revision 3" in lone.run("fleet", "undo", "w", "--wait").stdout

    await_releases(lone, ["v1"])
    assert rollouts(lone) == [(1, "done"), (2, "done"), (3, "done")]


def test_a_removal_is_final_though_the_name_is_applied_again_before_it_is_over(lone):
    start(lone, 1, "holds")
    enqueue(lone, range(1))
    eventually(lambda: paid(lone))
    lone.run("fleet", "scale", "w", 3, "--wait")
    await_releases(lone, ["v1"] * 3)
    lone.run("fleet", "rm", "w", "--yes")
    await_status(lone, stopping=1)

    assert "stored revision 1" in lone.run("apply", write(lone, "v2", 3, jobs=5)).stdout
    lone.run("ledger", "open", "go")

    lone.run("fleet", "status", "w", "--wait")
    await_releases(lone, ["v2"] * 3)
    assert [starts(lone, f"w-{index}") for index in range(3)] == [["v1", "v2"]] * 3


def test_a_removal_stops_the_processes_that_the_fleet_has_adopted_and_no_others(lone):
    open_accounts(lone).run("run", "-d", "--name", "w", "--count", 4, "--grant", "*-0",
                            "-e", "RELEASE=v0", "--", WORKER)
    lone.run("apply", write(lone, "v1", 3, jobs=5))

    lone.run("fleet", "rm", "w", "--yes", "--wait")

    assert running(lone) == ["w-3"]


def start_planning_canary(site: Site) -> None:
    await_releases(start(site, 1), ["v1"])
    site.run("queue", "limit", "jobs", 1)
    site.run("apply", write(site, "v2", 1, "plans", watch=3600))
    await_releases(site, ["v2"])
    enqueue(site, range(1))
    site.wait_for_lines("w-0", 3)


def test_a_surplus_process_finishes_the_job_that_it_has_taken_in_its_watch(lone):
    start_planning_canary(lone)

    lone.run("fleet", "scale", "w", 0)
    await_status(lone, stopping=1)
    lone.run("ledger", "open", "go")

    lone.run("fleet", "scale", "w", 0, "--wait")
    assert paid(lone) == [(0, "v2")]


def test_an_undo_gives_a_canarys_job_back_with_no_delivery_counted(lone):
    start_planning_canary(lone)

    lone.run("fleet", "undo", "w", "--wait")

    assert eventually(lambda: paid(lone)) == [(0, "v1")]


def test_an_undo_waits_for_a_canary_that_is_paused(lone):
    await_releases(start(lone, 1), ["v1"])
    lone.run("apply", write(lone, "v2", 1, watch=3600))
    await_releases(lone, ["v2"])
    lone.run("pause", "w-0")

    lone.refusal("fleet", "undo", "w", "--wait", "--timeout", 2)

    assert lone.processes()["w-0"]["state"] == "paused"
    lone.run("resume", "--detach", "w-0")
    lone.run("fleet", "undo", "w", "--wait")


def test_a_follower_shows_each_line_once_though_members_are_replaced(lone):
    await_releases(start(lone, 2), ["v1"] * 2)
    with lone.start("logs", "-f", "w-*") as follower:
        try:
            assert sorted(follower.stdout.readline() for _ in range(2)) == [
                f"w-{index}: v1 starts as {index}\n" for index in range(2)]
            lone.run("fleet", "scale", "w", 1, "--wait")
            lone.run("apply", write(lone, "v2", 1), "--wait")
            assert follower.stdout.readline() == "w-0: v2 starts as 0\n"

            lone.run("fleet", "scale", "w", 2)
            assert follower.stdout.readline() == "w-1: v2 starts as 1\n"
            lone.run("kill", "w-1")
            assert follower.stdout.readline() == "w-1: v2 starts as 1\n"
        finally:
            follower.kill()


def test_status_does_not_count_the_processes_of_a_node_that_has_died(empty_site):
    empty_site.run("up", "--one-machine", "--nodes", 3)
    site = start(empty_site, 6, "idles")
    site.run("run", "--name", "fleets", "--", "true")
    nodes = {name: process["node"] for name, process in site.processes().items()}
    assert status(site)["state"] == "converged"

    site.kill(next(node for node in nodes.values() if node != nodes["fleets"]))

    assert status(site)["state"] == "unknown"


def test_an_apply_that_tries_a_failed_upgrade_again_waits_for_it(lone):
    def apply(release: str) -> subprocess.CompletedProcess:
        script = "[ $RELEASE$PERDURE_INDEX != v21 -o -e /m/mended ] || exit 4; exec ./fleet_worker"
        (lone.work / "f.toml").write_text(
            f'name = "w"\ncount = 2\ncommand = ["sh", "-c", "{script}"]\nbundle = ["app"]\n'
            f'workdir = "app"\nmount = ["/m=storage-0"]\nenv = ["RELEASE={release}", '
            '"MANNER=idles"]\n[rollout]\nfailures = 1\n')
        return lone.run("apply", "f.toml", "--wait", check=False)

    (lone.work / "app").mkdir()
    shutil.copy(WORKER, lone.work / "app")
    apply("v1")
    apply("v2")
    await_status(lone, state="degraded")
    lone.run("storage", "mkdir", "/mended")

    assert apply("v2").returncode == 0

    assert starts(lone, "w-1") == ["v1", "v2"]
