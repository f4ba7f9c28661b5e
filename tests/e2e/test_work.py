"""What the site shows of its work: queues, taken jobs, crash loops, CPU and memory."""

import re
import shutil
import subprocess

import browsing
import pytest
from browsing import api, dashboard
from conftest import BUILD, eventually
from health import problems
from proxies import Proxied
from scraping import get, metrics_url, scrape
from site_state import await_output

browser = browsing.browser

HOLDER = """
import perdure, time
jobs = perdure.Queue.open("queue-0", "jobs")
job = jobs.take()
print("taken", flush=True)
time.sleep(1e6)
"""


def hold_a_job(site, name: str) -> None:
    shutil.copytree(BUILD / "python" / "perdure", site.work / "app" / "perdure", dirs_exist_ok=True)
    site.run("run", "--detach", "--name", name, "--bundle", "app", "--grant", "queue-0", "--env",
             f"PYTHONPATH={site.work / 'app'}", "--", "/usr/bin/python3", "-c", HOLDER)
    site.wait_for_lines(name, 1)


def queues(site, *options) -> dict[str, dict]:
    def look():
        listing = site.json("queue", "ls", *options)
        return not listing["gaps"] and listing
    return {one["queue"]: one for one in eventually(look, "every queue server")["queues"]}


@pytest.mark.parametrize("sizes", [{"nodes": 1}, {"nodes": 3, "racks": 3}],
                         ids=["pinned", "replicated"])
def test_lengths_and_ages_outlast_a_crash_and_a_viewer_sees_them_without_bodies(empty_site, sizes):
    site = empty_site.up(**sizes)
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="secret-1\nsecret-2\nsecret-3\n")
    site.run("queue", "length", "empty")
    hold_a_job(site, "w")
    before = eventually(lambda: (one := queues(site)["jobs"])["oldest_taken_s"] > 1 and one)
    [taken] = site.json("queue", "list", "jobs", "--taken")["messages"]

    site.kill()
    site.run("up")
    site.run("key", "viewer", "viewer")

    after = queues(site, "--dir", "viewer")
    assert (after["jobs"]["waiting"], after["jobs"]["taken"]) == (2, 1)
    assert after["jobs"]["oldest_waiting_s"] > before["oldest_waiting_s"] > before["oldest_taken_s"]
    assert after["jobs"]["oldest_taken_s"] > before["oldest_taken_s"]
    assert (after["empty"]["waiting"], after["empty"]["oldest_waiting_s"]) == (0, None)
    assert site.json("queue", "list", "jobs", "--taken")["messages"] == [taken]
    assert re.search(r"\d\d:\d\d:\d\d", site.run("queue", "list", "jobs", "--taken").stdout)
    for command, wanted in ((["status"], r"2 jobs are waiting.*\n1 job is taken"),
                            (["top"], "1 of jobs at queue-0"), (["top", "--json"], '"taker":"w"'),
                            (["queue", "ls"], "queue-0 +jobs +2 ")):
        assert "secret" not in await_output(site, wanted, *command, "--dir", "viewer").stdout


def test_a_queues_age_is_its_first_jobs_and_a_job_that_returns_keeps_its_own(lone):
    def order() -> list[str]:
        return list(queues(lone, "--sort", "age"))

    lone.run("queue", "enqueue", "older", "first")
    lone.run("queue", "enqueue", "jobs", "second")
    lone.run("queue", "enqueue", "newer", "third")
    lone.run("queue", "enqueue", "jobs", "fourth")

    assert order() == ["older", "jobs", "newer"]
    hold_a_job(lone, "w")
    assert order() == ["older", "newer", "jobs"]
    lone.run("queue", "requeue", "jobs", 2, "--taken")
    assert order() == ["older", "jobs", "newer"]
    lone.run("queue", "dequeue", "jobs")
    lone.run("queue", "dequeue", "jobs")
    assert queues(lone)["jobs"]["oldest_waiting_s"] is None


def test_a_server_with_many_queues_has_few_series_unless_a_scrape_names_them(lone):
    def named(page: str) -> set[str]:
        return set(re.findall(r'^perdure_queue_waiting{queue="(.*)"}', page, re.M))

    url = metrics_url(lone, "queue-0")
    for name in ('say "hi"\\\n', "K\udcf6ln", "Köln"):
        lone.run("queue", "enqueue", name, "x")
    subprocess.run(["promtool", "check", "metrics"], input=get(url), text=True, check=True)
    assert named(get(url)) == {r'say \"hi\"\\%0A', "K%F6ln", "Köln"}
    await_output(lone, r"(?s)Köln.*K\\xf6ln", "queue", "ls")

    for number in range(30):
        lone.run("queue", "length", f"idle-{number}")

    assert not [name for name in named(get(url)) if name.startswith("idle")]
    assert named(get(url + "?queues=idle-*")) == {f"idle-{number}" for number in range(30)}
    assert scrape(lone, "queue-0")["perdure_queue_messages_waiting"] == 3


def test_a_queue_server_that_is_down_is_named_and_not_taken_for_empty(empty_site):
    site = empty_site.up(nodes=1, queue=2)
    site.run("queue", "enqueue", "jobs", "x", "--server", "queue-1")
    site.kill("queue-0")

    listing = await_output(site, "queue-1 +jobs +1 ", "queue", "ls")

    assert listing.returncode == 0
    assert "queue-0" in listing.stderr
    assert "queue-0" in site.refusal("queue", "ls", "--server", "queue-0")


def test_top_and_the_dashboard_sort_processes_by_cpu_memory_and_job_age(lone, browser):
    def first(sort: str) -> list[str]:
        return [one["name"] for one in lone.json("top", "--sort", sort, "-n", 1)["processes"]]

    lone.run("queue", "enqueue", "jobs", "--lines", "-", input="a\nb\nc\n")
    hold_a_job(lone, "late")
    hold_a_job(lone, "another")
    lone.run("run", "--detach", "--name", "spinner", "--", "sh", "-c", "while :; do :; done")
    lone.run("run", "--detach", "--name", "hoarder", "--", "python3", "-c",
             "import time\nheap = b'x' * (64 << 20)\nwhile True: time.sleep(1)")

    with dashboard(lone) as url:
        browser.get(url)
        browser.wait_for("#backlog", "1 waiting", "2 taken", "in jobs at queue-0")
        browser.element("nav a[href='#/processes']").click()
        for sort, name in (("cpu", "spinner"), ("memory", "hoarder"), ("job-age", "late")):
            eventually(lambda sort=sort, name=name: first(sort) == [name], sort)
            browser.element(f"th a[href$='sort={sort}']").click()
            eventually(lambda name=name: browser.texts("#list td")[:1] == [name], sort)
        browser.element("#list td a").click()
        browser.wait_for("#jobs", "jobs queue-0 1 1")
        browser.element("nav a[href='#/queues']").click()
        browser.wait_for("#list td", "jobs queue-0 1")
        browser.element("nav a[href='#/jobs']").click()
        eventually(lambda: browser.texts("#list td:first-child") == ["late", "another"])


def test_a_crash_loop_is_a_problem_until_it_is_dealt_with_even_with_no_restarts_left(lone):
    for name, limit in (("endless", 1000), ("spent", 2)):
        lone.run("run", "--detach", "--name", name, "--restart", "on-failure", "--restart-limit",
                 limit, "--", "sh", "-c", "exit 7")
    lone.run("run", "--detach", "--name", "once", "--", "sh", "-c", "exit 7")
    lone.wait_for("spent", lambda one: one["state"] == "exited")
    lone.wait_for("endless", lambda one: one["restarts"] >= 3)

    listed = eventually(lambda: lone.json("ps", "--stuck")["processes"])
    stuck = {one["name"]: one["stuck"] for one in listed}
    assert {name: one["cause"] for name, one in stuck.items()} == dict.fromkeys(
        ("endless", "spent"), "crash_loop")
    assert "used up its restarts" in stuck["spent"]["why"]
    eventually(lambda: "Urgent: 2 processes in a crash loop" in lone.run("status").stdout)
    eventually(lambda: problems(lone) == {("crash-loop", "node-0")})

    lone.run("kill", "endless")
    lone.run("rm", "spent")
    eventually(lambda: not problems(lone))


def test_a_crash_loop_that_stops_for_its_temporary_files_is_still_urgent(lone):
    lone.run("run", "--detach", "--name", "w", "--disk", "1MiB", "--restart", "on-failure", "--",
             "sh", "-c", "head -c 200K /dev/zero > /tmp/draft; exit 7")

    lone.wait_for("w", lambda one: "--drop-leftovers" in (one["stuck"] or {}).get("why", ""))

    eventually(lambda: problems(lone) == {("crash-loop", "node-0")})


def test_a_worker_that_has_left_a_crash_loop_and_only_waits_stays_out_of_it_after_a_crash(lone):
    def is_looping() -> bool:
        return (lone.processes()["w"]["stuck"] or {}).get("cause") == "crash_loop"

    lone.run("run", "--detach", "--name", "w", "--restart", "on-failure", "--mount", "/m=storage-0",
             "--", "sh", "-c", "echo >> /m/tries; [ $(wc -l < /m/tries) = 4 ] || exit 1; echo up; "
             "exec python3 -c 'import signal; signal.pause()'")
    lone.wait_for_lines("w", 1)
    eventually(lambda: not is_looping(), "a minute of running")
    # This commits what the node has logged so far, and does not wake the program.
    lone.run("retain", "w", "--keep-output", "10MiB")

    lone.kill()
    lone.run("up")

    assert not is_looping()


def test_a_proxy_without_its_database_is_a_problem_and_names_who_waits(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres)
    eventually(lambda: not problems(site))
    postgres.order("kill")
    # No session has tried it yet.
    eventually(lambda: problems(site) == {("database-down", "proxy-0")})

    proxied.start("cursor.execute('SELECT 42'); print(cursor.fetchone()[0])")
    [stuck] = eventually(lambda: [one["stuck"] for one in site.json("ps", "--stuck")["processes"]
                                  if one["stuck"]["cause"] == "database"])
    assert stuck["server"] == "proxy-0"
    await_output(site, "behind proxy-0", "inspect", "client")
    with dashboard(site) as url:
        eventually(lambda: api(url, "processes?state=stuck")["total"] == 1)

    postgres.start()
    proxied.follow()
    assert proxied.finish() == "42\n"
    eventually(lambda: not problems(site))
