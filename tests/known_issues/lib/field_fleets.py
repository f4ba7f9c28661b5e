"""Fleets of small Python workers, on a site in private mount and network namespaces."""
import json
import subprocess
from failover_site import (
    up,
    say,
    verdict,
    until,
    python,
    finish,
    attempt,
    LIBRARY,
    CONTROL,
    PERDURE,
    PYTHON,
    SITE,
    TMP,
    case,
    logs,
    perdure,
    unable,
)

PACKAGES = case.PREFIX + "/lib/python3/dist-packages"
HEAD = """
import os, sys, time, perdure
release, index = os.environ["RELEASE"], int(os.environ["PERDURE_INDEX"])
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
print("started", release)
"""
# Pays a cent for each job, under a memo that names the job and the release.
PAYER = """
while True:
    perdure.upgrade_point()
    job = jobs.take()
    ledger.transfer("firm", "carrier", 1, f"{job.body.decode()} by {release}")
    job.ack()
"""


def need(condition, text):
    if not condition:
        unable(text)


def accounts():
    perdure("ledger", "open", "firm", 10**9)
    perdure("ledger", "open", "carrier")


def fleet_file(release, body=PAYER, rollout={}, **keys):
    keys = {
        "name": "worker",
        "command": [PYTHON, "-u", "-c", HEAD + body],
        "bundle": [PACKAGES],
        "grant": ["queue-0", "ledger-0"],
        "env": [f"PYTHONPATH={PACKAGES}", f"RELEASE={release}"],
        **keys,
    }

    def lines(table):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    with open(TMP + "/fleet.toml", "w") as file:
        file.write(lines(keys) + "[rollout]\n" + lines(rollout))
    return TMP + "/fleet.toml"


def apply(*args, wait=True, **keys):
    return perdure(
        "apply",
        fleet_file(*args, **keys),
        *(["--wait", "--timeout", 80] if wait else []),
        timeout=90,
    )


def fleet_state():
    return " ".join(perdure("fleet", "status", "worker", check=False).stdout.split())


def members():
    return {
        one["name"]: one
        for one in json.loads(perdure("ps", "--json", "worker-*", check=False).stdout or "{}").get(
            "processes", []
        )
    }


def running():
    """The release that each running member last announced."""
    return {
        name: (
            [None]
            + [line.split()[1] for line in logs(name).splitlines() if line.startswith("started ")]
        )[-1]
        for name, one in sorted(members().items())
        if one["state"] == "running"
    }


def enqueue(bodies):
    subprocess.run(
        [PERDURE, "queue", "enqueue", "jobs", "--lines", "-", "--dir", SITE],
        input="".join(f"{one}\n" for one in bodies),
        text=True,
        check=True,
        capture_output=True,
        timeout=60,
    )


def memos():
    import re

    return re.findall(r'"(\S+) by (\w+)"', perdure("ledger", "entries").stdout)
