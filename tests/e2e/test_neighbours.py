"""No process holds up another, and one that is idle costs its node nothing."""

import re
import time
from pathlib import Path

from conftest import eventually
from scraping import scrape

# Prints when each fork began and ended.
FORKER = """
import os, time
heap = bytearray(b"x") * (300 << 20)
for _ in range(3):
    start = time.time()
    if os.fork() == 0:
        os._exit(0)
    print(start, time.time(), flush=True)
    os.wait()
"""
# Prints the time after each system call that needs the node.
QUIET = """
import os, time
while True:
    os.umask(0)
    print(time.time(), flush=True)
    time.sleep(0.005)
"""


def test_a_neighbour_makes_system_calls_in_the_middle_of_a_long_fork(lone):
    lone.run("run", "--detach", "--name", "quiet", "--", "python3", "-c", QUIET)
    lone.wait_for_lines("quiet", 1)

    forks = lone.run("run", "--checkpoint-every", 3600, "--", "python3", "-c", FORKER).stdout

    spans = [tuple(map(float, line.split())) for line in forks.splitlines()]
    middles = [((2 * start + end) / 3, (start + 2 * end) / 3) for start, end in spans]
    calls = [float(line) for line in lone.run("logs", "quiet").stdout.splitlines()]
    assert any(start < call < end for call in calls for start, end in middles)


def test_a_process_can_be_ended_in_the_middle_of_long_system_calls(lone):
    forever = FORKER.replace("range(3)", "range(10**6)")
    lone.run("run", "--detach", "--name", "forker", "--", "python3", "-c", forever)
    lone.wait_for_lines("forker", 1)

    lone.run("kill", "forker")

    assert lone.wait_for_state("forker", "exited")["exit_status"] == 137


def test_idle_processes_are_left_alone_and_still_counted_expired_and_woken(lone):
    count = 40
    node = Path(f"/proc/{lone.parts()['node-0']['pid']}")

    def reads():
        return int(re.search(r"syscr: (\d+)", (node / "io").read_text())[1])

    def reads_in_a_while():
        before = reads()
        time.sleep(2.5)
        return reads() - before

    # What a node reads for itself depends on the host, such as on the depth of its cgroups.
    when_empty = min(reads_in_a_while(), reads_in_a_while())
    lone.run("run", "--detach", "--name", "idle", "--count", count, "--checkpoint-every", 1,
             "--", "sleep", "1000")
    lone.run("run", "--detach", "--name", "old", "--keep-output-for", "15s", "--checkpoint-every",
             1, "--", "sh", "-c", "echo stale; exec sleep 1000")
    lone.wait_for_lines("old", 1)

    eventually(lambda: reads_in_a_while() - when_empty < count // 2,
               "the node to stop weighing its processes")
    # No command may name it meanwhile, or that would wake it.
    time.sleep(13)
    assert scrape(lone, "node-0")['perdure_processes{state="running"}'] == count + 1
    eventually(lambda: "stale" not in lone.run("logs", "old").stdout, "the output to expire")

    lone.run("kill", "idle-*", "--signal", "TERM", "--yes")
    eventually(lambda: scrape(lone, "node-0")['perdure_processes{state="exited"}'] == count)
