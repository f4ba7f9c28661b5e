"""`perdure apply` and `perdure fleet`: the site keeps a fleet at its revision and count."""

import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE_S, eventually
from fleets import (WORKER, await_releases, await_status, enqueue, paid, rollouts, running, start,
                    starts, status, write)
from payments import open_accounts


def test_a_fleet_under_load_and_faults_is_scaled_and_rolled_back_and_pays_each_job_once(site):
    chance = random.Random(1)
    start(site, 6)
    sent = 0
    has_enough = threading.Event()

    def send() -> None:
        nonlocal sent
        while not has_enough.is_set():
            # The site may be down, and the key makes a repeat harmless.
            sent += not site.run("queue", "enqueue", "jobs", sent, "--key", f"job-{sent}",
                                 check=False).returncode
        site.run("queue", "enqueue", "jobs", sent, "--key", f"job-{sent}")
        sent += 1

    def crash(*parts: str) -> None:
        site.kill(*parts)
        site.up()

    def crash_a_node() -> None:
        crash(f"node-{chance.randrange(4)}")

    with ThreadPoolExecutor() as threads:
        sender = threads.submit(send)
        try:
            site.run("fleet", "scale", "w", 12)
            crash_a_node()
            await_status(site, state="converged", running=12)
            site.run("fleet", "scale", "w", 4)
            crash()
            await_status(site, state="converged", running=4)
            site.run("apply", write(site, "v2", 8, jobs=3, batch=2))
            crash_a_node()
            await_status(site, state="converged", revision=2, running=8)
            site.run("apply", write(site, "v3", 8, "fails-on-a-job", jobs=3))
            crash_a_node()
            await_status(site, state="failed")
            site.run("fleet", "undo", "w")
            crash()
            await_status(site, state="converged", revision=4, up_to_date=8)
        finally:
            has_enough.set()
        sender.result()

    def is_drained() -> bool:
        # The bad release may have been given one job three times, though it paid for none.
        site.run("queue", "requeue", "jobs", "--all", check=False)
        return not any(site.json("queue", "length", "jobs").get(state)
                       for state in ("waiting", "taken", "set_aside"))

    eventually(is_drained, "every job to be done")
    site.run("fleet", "rm", "w", "--yes", "--wait")
    assert sorted(job for job, _ in paid(site)) == list(range(sent))
    assert {release for _, release in paid(site)} <= {"v1", "v2"}
    assert not any("v3" in starts(site, f"w-{index}") for index in range(1, 8))
    assert running(site) == []


def test_a_surplus_process_finishes_its_job_and_then_stops(lone):
    start(lone, 2, "holds")
    enqueue(lone, range(2))
    eventually(lambda: len(paid(lone)) == 2)

    lone.run("fleet", "scale", "w", 0)
    for name in ("w-0", "w-1"):
        lone.wait_for(name, lambda process: process["upgrade"] == "asked")
    assert await_status(lone, state="scaling", stopping=2)["remarks"][0].endswith(
        "has yet to reach an upgrade point")
    lone.kill()
    lone.up().run("ledger", "open", "go")

    assert [lone.run("wait", name).returncode for name in ("w-0", "w-1")] == [0, 0]
    lone.run("fleet", "scale", "w", 1, "--wait")
    enqueue(lone, range(2, 3))
    eventually(lambda: (2, "v1") in paid(lone))
    assert sorted(paid(lone)) == [(job, "v1") for job in range(3)]
    assert starts(lone, "w-0") == ["v1", "v1"]
    assert running(lone) == ["w-0"]


def test_a_rollout_waits_until_its_first_processes_have_finished_their_jobs(lone):
    start(lone, 3, "idles")
    lone.run("apply", write(lone, "v2", jobs=4))
    await_status(lone, remarks=["its first processes have finished 0 of 4 jobs"])
    enqueue(lone, range(3))
    await_status(lone, jobs=3)
    lone.run("checkpoint", "w-0")
    lone.kill()
    lone.up()

    await_status(lone, state="rolling out", jobs=3, up_to_date=1, running=3)
    assert "3 of 4 jobs" in lone.refusal("fleet", "status", "w", "--wait", "--timeout", 0.5)
    enqueue(lone, range(3, 4))
    lone.run("fleet", "status", "w", "--wait")
    await_releases(lone, ["v2"] * 3)


def test_a_release_that_fails_at_once_is_given_to_one_process_and_that_carries_on(lone):
    await_releases(start(lone), ["v1"] * 3)

    refusal = lone.refusal("apply", write(lone, "v2", 3, "fails-at-once", watch=PATIENCE_S), "-w")

    assert "revision 2 has failed: w-0: the new program exited with status 4" in refusal
    await_status(lone, state="failed", running=3, up_to_date=0)
    eventually(lambda: "rollout-failed" in lone.run("status", "--json").stdout)
    lone.run("fleet", "undo", "w", "--wait")
    assert "rollout-failed" not in lone.run("status", "--json").stdout
    assert [starts(lone, f"w-{index}") for index in range(3)] == [["v1", "v2"], ["v1"], ["v1"]]
    assert rollouts(lone) == [(1, "done"), (2, "failed"), (3, "done")]


def test_an_undo_to_a_release_that_has_failed_does_not_make_it_the_one_to_fall_back_on(lone):
    await_releases(start(lone), ["v1"] * 3)
    lone.refusal("apply", write(lone, "v2", 3, "fails-at-once", watch=PATIENCE_S, batch=3), "-w")

    assert "revision 3 has failed" in lone.refusal("fleet", "undo", "w", "--to", 2, "--wait")

    lone.run("fleet", "scale", "w", 4, "--wait")
    lone.wait_for_lines("w-3", 1)
    assert [starts(lone, f"w-{index}") for index in range(1, 4)] == [["v1"]] * 3


@pytest.mark.pinned
def test_a_revision_that_needs_a_retired_server_is_refused(empty_site):
    site = start(empty_site.up(nodes=1, storage=2), 1, more='mount = ["/data=storage-1"]')
    site.run("apply", write(site, "v2", 1), "--wait")
    site.kill("storage-1")
    site.run("server", "retire", "storage-1", "--yes")

    eventually(lambda: "v1.toml:4: storage-1 has been retired"
               in site.run("apply", "v1.toml", "--diff", check=False).stderr, "the node to know")
    assert "storage-1 has been retired" in site.refusal("fleet", "undo", "w")

    assert rollouts(site) == [(1, "done"), (2, "done")]


@pytest.mark.parametrize("jobs", [0, 1])
def test_a_watch_that_scaling_cuts_short_is_no_failure(lone, jobs):
    """With a job done, it is too late for the old program to carry on."""
    await_releases(start(lone, 1), ["v1"])
    lone.run("apply", write(lone, "v2", 1, watch=3600, jobs=2))
    await_releases(lone, ["v2"])
    enqueue(lone, range(jobs))
    eventually(lambda: len(paid(lone)) == jobs)

    # A shard cuts the watch short at once, and asks for the stop at its next review.
    for _ in range(3):
        lone.run("fleet", "scale", "w", 0)
        await_status(lone, count=0, shards_missing=0)
        lone.run("fleet", "scale", "w", 1)
        now = await_status(lone, count=1, shards_missing=0, running=1)
        assert now["state"] == "rolling out"
        await_status(lone, up_to_date=1)

    assert rollouts(lone) == [(1, "done"), (2, "rolling")]


def test_a_rollout_bears_as_many_failures_as_its_file_allows_and_status_names_one(lone):
    def apply(release: str, least_that_fails: int) -> str:
        script = f"[ $PERDURE_INDEX -lt {least_that_fails} ] || exit 4; exec app/fleet_worker"
        (lone.work / "f.toml").write_text(
            f'name = "w"\ncount = 4\ncommand = ["sh", "-c", "cd {lone.work}; {script}"]\n'
            f'bundle = ["app"]\nenv = ["RELEASE={release}", "MANNER=idles"]\n'
            "[rollout]\nfailures = 1\nbatch = 4\n")
        return lone.run("apply", "f.toml", "--wait", check=False).stderr

    (lone.work / "app").mkdir()
    shutil.copy(WORKER, lone.work / "app")
    apply("v1", 4)
    apply("v2", 3)

    now = await_status(lone, state="degraded", running=4, outdated=1)
    assert now["remarks"] == [
        "w-3: the new program exited with status 4, so the old one carries on"]
    assert "revision 3 has failed" in apply("v3", 2)
    assert rollouts(lone) == [(1, "done"), (2, "done"), (3, "failed")]


def test_auto_undo_goes_back_from_a_release_that_fails_on_its_first_job(lone):
    start(lone, 1)
    lone.run("apply", write(lone, "v2", 1, "fails-on-a-job", jobs=1, auto_undo=True))
    await_releases(lone, ["v2"])

    enqueue(lone, range(1))

    now = await_status(lone, state="converged", revision=3)
    assert "revision 2 has failed" in now["remarks"][0]
    await_releases(lone, ["v1"])


def test_undo_replaces_processes_in_a_crash_loop_and_needs_no_source(site, make_site):
    app = site.work / "app"
    app.mkdir()

    def release(name: str, script: str) -> None:
        (app / "data").write_bytes(random.Random(name).randbytes(5 << 20))
        (app / "main.sh").write_text(f"echo {name} $PASSWORD $(wc -c < {app}/data); {script}\n")
        (site.work / "fleet.toml").write_text(
            f'name = "w"\ncount = 3\ncommand = ["sh", "{app}/main.sh"]\nbundle = ["app"]\n'
            'env = ["PASSWORD"]\nmount = ["/data=storage-0"]\n'
            "[rollout]\nwatch = 0\nkill_after = 0.1\n")
        site.run("apply", "fleet.toml", "--wait", env={**site.env, "PASSWORD": f"secret-{name}"})

    release("v1", "exec sleep 1000")
    release("v2", "until [ -e /data/fail ]; do sleep 0.1; done; exit 1")
    await_releases(site, ["v2"] * 3)
    shutil.rmtree(app)
    site.run("backup", site.work / "backup")
    restored = make_site()
    restored.run("restore", site.work / "backup")
    (restored.work / "fail").touch()
    restored.up().run("storage", "put", "fail", "/fail")
    for index in range(3):
        restored.wait_for(f"w-{index}", lambda process: process["restarts"] >= 2)

    assert "a copy of 1" in restored.run("fleet", "undo", "w", "--wait").stdout

    await_releases(restored, ["v1"] * 3)
    assert restored.run("logs", "w-2").stdout.endswith(f"v1 secret-v1 {5 << 20}\n")
    for command in (["history", "w"], ["history", "w", "--json"], ["status"]):
        assert "secret" not in restored.run("fleet", *command).stdout


def test_a_process_that_is_ended_is_replaced_and_takes_no_other_program(lone):
    start(lone, 2)
    await_releases(lone, ["v1"] * 2)

    lone.run("kill", "w-0")
    lone.run("kill", "--signal", "TERM", "w-1")

    for name in ("w-0", "w-1"):
        eventually(lambda: starts(lone, name) == ["v1", "v1"])
    for command in (["upgrade", "w-0"], ["run", "--replace", "--name", "w-1"]):
        assert "belongs to the fleet w" in lone.refusal(*command, "--", "true")


def test_with_restart_no_a_process_that_has_exited_stays_so_until_it_is_removed(lone):
    (lone.work / "once.toml").write_text(
        'name = "w"\ncount = 2\ncommand = ["echo", "v1"]\nrestart = "no"\n')
    lone.run("apply", "once.toml", "--wait")
    await_status(lone, exited=2)

    lone.run("rm", "w-1")

    await_status(lone, exited=2, state="converged")
    assert [starts(lone, name) for name in ("w-0", "w-1")] == [["v1"], ["v1"]]


def test_a_revision_can_take_away_a_mount_and_a_limit(lone):
    start(lone, 1, more='memory = "2GiB"\nmount = ["/data=storage-0"]\nkeep_output = "1MiB"')
    file = write(lone, "v2", 1, more='memory = "1GiB"')

    assert lone.run("apply", file, "--diff").stdout.splitlines() == [
        "~ env RELEASE", "~ memory: 2GiB -> 1GiB", "- keep_output: 1MiB",
        "- mount /data: storage-0"]
    assert rollouts(lone) == [(1, "done")]
    lone.run("apply", file, "--wait")

    assert lone.json("retain", "w-0")["processes"][0]["keep_output_bytes"] is None
    assert lone.run("apply", file).stdout == "w: no change from revision 2\n"
    assert lone.run("apply", file, "--diff").stdout == "w: no change from revision 2\n"
    assert len(rollouts(lone)) == 2


def test_a_change_of_count_restarts_nothing_and_undo_keeps_a_count_that_was_scaled(lone):
    start(lone, 2)
    await_releases(lone, ["v1"])

    lone.run("apply", write(lone, "v1", 3), "--wait")
    lone.run("fleet", "undo", "w", "--wait")
    assert status(lone)["count"] == 2
    lone.run("fleet", "scale", "w", 4)
    lone.run("fleet", "undo", "w", "--wait")
    lone.run("apply", write(lone, "v1", None), "--wait")

    assert running(lone) == [f"w-{index}" for index in range(4)]
    assert starts(lone, "w-0") == ["v1"]


def test_a_fleet_takes_over_processes_that_run_has_started(lone):
    open_accounts(lone).run("run", "-d", "--name", "w", "--count", 2, "--grant", "*-0",
                            "-e", "RELEASE=v0", "--", WORKER)
    await_releases(lone, ["v0"] * 2)

    lone.run("apply", write(lone, "v1"), "--wait")

    await_releases(lone, ["v1"] * 3)
    assert starts(lone, "w-1") == ["v0", "v1"]


def test_kill_after_ends_a_process_that_has_no_upgrade_point(lone):
    start(lone, 2, "no-point", kill_after=0.1)

    lone.run("fleet", "scale", "w", 1, "--wait")

    assert lone.run("wait", "w-1", check=False).returncode == 137
    assert running(lone) == ["w-0"]


def test_a_process_that_is_stopped_keeps_its_journals_and_temporary_files(lone):
    (lone.work / "f.toml").write_text(
        'name = "w"\nbundle = ["app"]\nworkdir = "app"\nenv = ["RELEASE=v1", "MANNER=idles"]\n'
        'command = ["sh", "-c", "echo kept | tee /tmp/draft >> /perdure/journal/j; '
        'exec ./fleet_worker"]\n')
    (lone.work / "app").mkdir()
    shutil.copy(WORKER, lone.work / "app")
    lone.run("apply", "f.toml", "--wait")
    await_releases(lone, ["v1"])

    lone.run("fleet", "rm", "w", "--yes", "--wait")

    assert lone.run("journal", "w-0", "j").stdout == "kept\n"
    assert "draft" in lone.run("leftovers", "w-0").stdout


def test_applies_at_once_get_a_revision_each_and_the_site_ends_at_the_last(lone):
    start(lone, 2)
    files = [write(lone, f"r{number}", 2) for number in range(12)]

    with ThreadPoolExecutor(len(files)) as threads:
        said = list(threads.map(lambda file: lone.run("apply", file).stdout.split()[-1], files))

    assert sorted(map(int, said)) == list(range(2, 14))
    lone.run("fleet", "status", "w", "--wait")
    await_releases(lone, [f"r{said.index('13')}"] * 2)
    assert len(rollouts(lone)) == 10
    assert "is at revision 13, not 12" in lone.refusal("apply", files[0], "--if-revision", 12)


def test_a_viewer_sees_a_fleet_and_cannot_change_it(lone):
    start(lone, 1)
    lone.run("key", "viewer", "viewer")

    assert "converged" in lone.run("fleet", "status", "--dir", "viewer").stdout
    assert "done" in lone.run("fleet", "history", "w", "--dir", "viewer").stdout
    for command in (["apply", "v1.toml"], ["fleet", "scale", "w", 2], ["fleet", "undo", "w"]):
        assert "can only look" in lone.refusal(*command, "--dir", "viewer")


HEAD = 'name = "w"\ncommand = ["sleep", 1000]\n'
MISTAKES = {
    'count = 3\nmemory = "lots"': "4: memory: 'lots' is not a whole number",
    "count = -1": "3: count: '-1' is not a whole number",
    "count = [1, 2]": "3: count takes one value",
    "count = 3\nmounts = []\ngrants = ['a']": "4: mounts is unknown; the keys are command, name",
    'grant = [\n"queue-0",\n"queue-9",\n"ledger-0"]': "5: no server is named queue-9",
    'count = 2\nmount = ["data"]\nclock = "wall"': "4: mount data is not /PATH=SERVER",
    'publish = "80:80"\ncount = 2': "4: many processes cannot share a port",
    'bundle = ["absent"]\ncount = 1': "3: ",
    'env = ["UNSET_HERE"]': "3: env UNSET_HERE is not NAME=VALUE",
    'restart = "often"': '3: restart is "always", "on-failure" or "no"',
    "restart_limit = 3": '3: restart_limit needs restart = "on-failure"',
    "[rollout]\nbatch = '0%'": "4: rollout.batch: '0%' is not a number of processes",
    "[rollout]\ncount = 3": "4: count belongs above [rollout]",
    "[env]\nVERSION = 1.10": "4: VERSION would be read as 1.1; put it in quotes",
    "count = 3\ncount = 4": "4: ",
    'count = "3': "3: ",
}


def test_a_mistake_in_the_file_is_named_with_its_line_and_changes_nothing(lone):
    for text, complaint in MISTAKES.items():
        (lone.work / "f.toml").write_text(HEAD + text + "\n")
        assert f"perdure: f.toml:{complaint}" in lone.refusal("apply", "f.toml"), text
    (lone.work / "f.toml").write_text('name = "w"\n\ncommand = ["./absent"]\ncount = 2\n')
    assert "f.toml:3: " in lone.refusal("apply", "f.toml")
    (lone.work / "f.toml").write_text('name = "w"\ncommand = ["echo", 0.5,\n2.0]\n')
    assert "f.toml:3: command would be read as 2;" in lone.refusal("apply", "f.toml")

    assert lone.json("fleet", "status") == {"fleets": []}
    assert lone.processes() == {}


@pytest.mark.parametrize("is_personal", [False, True])
def test_a_file_as_people_save_it_is_the_same_fleet_from_any_folder(empty_site, is_personal):
    site = empty_site if is_personal else empty_site.up(nodes=1)
    (site.work / "sub").mkdir()
    shutil.copy("/bin/sleep", site.work / "sub" / "nap")
    file = site.work / "sub" / "f.toml"
    file.write_text('name = "w"\ncommand = ["./nap", "1000"]\nkeep_output = "1MiB"\n'
                    'env = ["A=[1]", "B=-b"]\n')
    site.run("apply", "sub/f.toml", "--wait")

    file.write_bytes(b'\xef\xbb\xbf# Mine\r\n\r\n\tKeep-Output = 1048576\r\nName = "w"\r\n'
                     b'command = [\r\n  "./nap",\r\n  1000,\r\n]\r\n[env]\r\nB = "-b"\r\nA = "[1]"')

    again = site.run("apply", "f.toml", cwd=file.parent, env={**site.env, "OTHER": "1"})
    assert again.stdout == "w: no change from revision 1\n"
