#!/usr/bin/python3
"""One worker of a new fleet of four fails once as it starts, so the first revision counts as
failed, though all four then run well. A second revision with first = 1 waits at its canary for
jobs. The fleet is then scaled to eight, and one old member is killed. Right: only the canary has
the untried release. With CONTROL=1 no worker fails at the start."""

import json
import shutil
import time

from operator_case import CONTROL, PREFIX, PYTHON, TMP, main, need, perdure, said, until, verdict

WORKER = """
import sys, perdure
jobs = perdure.Queue.open("queue-0", "jobs")
print(sys.argv[1], flush=True)
while True:
    perdure.upgrade_point()
    job = jobs.take()
    job.ack()
    assert job.body != b"odd"
"""


def apply(release, *options):
    with open(TMP + "/fleet.toml", "w") as file:
        file.write(
            f'name = "worker"\ncount = 4\ncommand = ["{PYTHON}", "worker.py", "{release}"]\nworkdir = "app"\nbundle = ["app"]\n'
            'grant = ["queue-0"]\n[rollout]\nfirst = 1\njobs = 5\nwatch = 6\n'
        )
    return perdure("apply", "fleet.toml", *options, check=False)


def release_of(number):
    return (perdure("logs", f"worker-{number}", check=False).stdout.split() or [None])[-1]


def running():
    return sum(
        p["state"] == "running" for p in json.loads(perdure("ps", "--json").stdout)["processes"]
    )


def body():
    shutil.copytree(PREFIX + "/lib/python3/dist-packages", TMP + "/app")
    open(TMP + "/app/worker.py", "w").write(WORKER)
    perdure("up")
    perdure("queue", "enqueue", "jobs", "plain" if CONTROL else "odd")
    first = apply("old", "--wait", "--timeout", 40)
    need(first.returncode == (0 if CONTROL else 1), "the first apply: " + said(first))
    time.sleep(4)
    need(
        until(lambda: running() == 4 and all(release_of(n) == "old" for n in range(4))),
        "the old release does not run",
    )
    apply("untried")
    need(until(lambda: release_of(0) == "untried"), "no canary")
    perdure("fleet", "scale", "worker", 8)
    before = perdure("logs", "worker-2").stdout
    perdure("kill", "worker-2")
    need(
        until(
            lambda: all(map(release_of, range(8))) and perdure("logs", "worker-2").stdout != before
        ),
        "they did not all start",
    )
    untried = [n for n in range(8) if release_of(n) == "untried"]
    verdict(
        untried == [0],
        f"with first = 1 and 0 of 5 jobs acknowledged, the untried release runs in the members {untried}",
    )


main(body)
