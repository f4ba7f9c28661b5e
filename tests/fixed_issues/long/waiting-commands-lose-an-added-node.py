#!/usr/bin/python3
"""Jobs run in the foreground, fed by pipes, while a machine is added as docs/growing.md says.
Balancing moves one of them to the new node. Right: every job gets its input, and every `run` shows
its output and exits with 0. CONTROL=1 edits site.toml before the commands start."""

import json
import subprocess
import time

from known_case import CONTROL, PERDURE, case, need, ours, perdure, until, verdict


def list_the_machine():
    with open(case.SITE + "/site.toml", "a") as file:
        file.write(
            '\n[[machine]]\nname = "machine-4"\nrack = "rack-0"\n'
            'host = "127.0.0.1"\nport = 9000\nparts = ["node-4"]\n'
        )


perdure("up", "--nodes", 4, timeout=120)
if CONTROL:
    list_the_machine()
runs = {
    f"job-{n}": subprocess.Popen(
        [PERDURE, "run", "--dir", case.SITE, "--name", f"job-{n}", "--", "cat"],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    for n in range(24)
}
ours.extend(runs.values())
for run in runs.values():
    run.stdin.write("before\n"), run.stdin.flush()
    need(run.stdout.readline() == "before\n", "a job did not start")
if not CONTROL:
    list_the_machine()
perdure("up", "--machine", "machine-4")


def moved():
    return [
        p["name"]
        for p in json.loads(perdure("ps", "--json").stdout)["processes"]
        if p["node"] == "node-4"
    ]


need(until(lambda: time.sleep(1) or moved(), 70), "no job moved to the new node")
for run in runs.values():
    run.stdin.write("after\n"), run.stdin.close()
until(lambda: all(run.poll() is not None for run in runs.values()), 40)
hung = [name for name, run in runs.items() if run.poll() is None]
health = perdure("status").stdout.split("\n\n")[-1]
for name in hung:
    runs[name].kill()
wrong = [name for name, run in runs.items() if run.stdout.read() != "after\n" or run.wait() != 0]
verdict(
    not wrong,
    f"{hung} hang after 40 s, and node-4 has {moved()}; "
    + (f"one says {runs[hung[0]].stderr.read()!r}; status says {health}" if hung else ""),
)
