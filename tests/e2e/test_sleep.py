"""An idle process gives up its pages, and gets back those that it touches."""

import re
import time
from pathlib import Path

from conftest import eventually
from site_files import flip_a_bit_of_every_blob

HEAP_MIB = 48

# At SIGUSR1 it changes one page and checks a few. At SIGUSR2 it checks them all, and ends.
SLEEPER = f"""
import os, signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, {{signal.SIGUSR1, signal.SIGUSR2}})
PAGES = {HEAP_MIB} * 256
def content(page): return (page * 256 + versions[page] + 1).to_bytes(8, "little") * 512
def is_right(page): return heap[page * 4096:(page + 1) * 4096] == content(page)
versions, heap = bytearray(PAGES), bytearray(PAGES * 4096)
for page in range(PAGES): heap[page * 4096:(page + 1) * 4096] = content(page)
print("ready", flush=True)
while signal.sigwait({{signal.SIGUSR1, signal.SIGUSR2}}) == signal.SIGUSR1:
    print(all(map(is_right, range(7, PAGES, 4001))), flush=True)
    versions[7] += 1
    heap[7 * 4096:8 * 4096] = content(7)
print(all(map(is_right, range(PAGES))))
"""


def start(site, count=1):
    """Each is weighed before the next starts."""
    names = [f"idle-{number}" for number in range(count)]
    for name in names:
        site.run("run", "--detach", "--name", name, "--", "/usr/bin/python3", "-Sc", SLEEPER)
        site.wait_for_lines(name, 1)
        site.run("checkpoint", name)
    return names


def held_mib(process):
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) / 1024


def await_sleep(site, name):
    return site.wait_for(name, lambda process: process["asleep"])


def finish(site, names, answers):
    site.run("kill", "--yes", "--signal", "USR2", *names)
    for name in names:
        assert site.run("wait", name).returncode == 0
        assert site.run("logs", name).stdout.split() == ["ready"] + ["True"] * (answers + 1)


def small_node(site, memory_mib):
    site.run("up", "--nodes", 1, "--only", "names-0")
    described = site.dir / "site.toml"
    described.write_text(described.read_text().replace(
        "[[machine]]\n", f"[[machine]]\nmemory_mib = {memory_mib}\n"))
    return site.up()


def test_it_sleeps_in_place_and_stays_asleep_through_a_restart(site):
    woken, left = start(site, 2)
    before = await_sleep(site, woken)
    assert held_mib(before) < HEAP_MIB / 8

    site.run("kill", "--yes", "--signal", "USR1", woken)
    site.wait_for_lines(woken, 2)
    after = site.processes()[woken]
    assert (after["asleep"], after["pid"], after["resumes"]) == (False, before["pid"], 0)
    assert held_mib(after) < HEAP_MIB / 4

    await_sleep(site, left)
    # This answers once all that its shard has logged is committed.
    site.run("resume", "--detach", left)
    site.kill()
    site.up()
    resumed = site.wait_for(left, lambda process: process["state"] == "running")
    time.sleep(5)  # Any other process's pages would be coming back by then.
    assert resumed["asleep"] and held_mib(resumed) < HEAP_MIB / 4

    finish(site, [woken], 1)
    finish(site, [left], 0)


def test_a_pause_and_a_planned_restart_leave_it_asleep(site):
    (name,) = start(site)
    await_sleep(site, name)

    for stop, go_on in ((["pause", name], ["resume", "--detach", name]), (["down"], ["up"])):
        site.run(*stop)
        site.run(*go_on)
        resumed = site.wait_for(name, lambda process: process["state"] == "running")
        assert resumed["asleep"] and held_mib(resumed) < HEAP_MIB / 4
    finish(site, [name], 0)


def test_one_that_is_resumed_before_it_slept_falls_asleep_without_running(site):
    (name,) = start(site)
    site.run("pause", name)
    site.run("resume", "--detach", name)

    assert held_mib(await_sleep(site, name)) < HEAP_MIB / 8
    finish(site, [name], 0)


def test_more_than_fit_a_node_all_start_and_wake_in_turn(empty_site):
    site = small_node(empty_site, 160)
    names = start(site, 5)
    site.run("kill", "--yes", "--signal", "USR1", *names)
    for name in names:
        site.wait_for_lines(name, 2)

    eventually(lambda: sum(map(held_mib, site.processes().values())) < 160)
    assert [process["resumes"] for process in site.processes().values()] == [0] * 5
    finish(site, names, 1)


def test_a_sleeper_wakes_in_place_though_its_nodes_blobs_have_rotted(site):
    (name,) = start(site)
    home = site.dir / await_sleep(site, name)["node"]
    (index,) = home.rglob("blobs-1.index")
    flip_a_bit_of_every_blob(index)

    eventually(lambda: "is damaged; fetching it" in (home / "log").read_text(), "the scrub")
    assert site.processes()[name]["asleep"]
    finish(site, [name], 0)
    assert site.processes()[name]["resumes"] == 0
