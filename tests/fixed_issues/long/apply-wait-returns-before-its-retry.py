#!/usr/bin/python3
"""Right: `apply --wait` gives 0 only once the site has carried out what it asked for. For a
degraded fleet, that is the new try at the upgrade that had failed. The member needs 6 s to reach
its next upgrade point. CONTROL=1 changes the file, so that the same upgrade is a new revision's.
"""

import json
import time

from operator_case import (
    CONTROL,
    PREFIX,
    PYTHON,
    TMP,
    launch,
    logs,
    main,
    need,
    perdure,
    until,
    use,
    verdict,
)

WORKER = """
import os, time, perdure
me, release = os.environ["PERDURE_INDEX"], os.environ["RELEASE"]
if release != "1" and me == "1" and not os.path.exists("/m/mended"):
    exit(3)
print("release", release, flush=True)
while True:
    time.sleep(0.1)
    if not os.path.exists("/m/busy"):
        perdure.upgrade_point()
"""


def apply(release):
    library = PREFIX + "/lib/python3/dist-packages"
    with open(TMP + "/fleet.toml", "w") as file:
        file.write(
            f'name = "worker"\ncount = 2\ncommand = {json.dumps([PYTHON, "-c", WORKER])}\nbundle = ["{library}"]\nmount = ["/m=storage-0"]\n'
            f'env = ["RELEASE={release}", "PYTHONPATH={library}"]\n[rollout]\nfailures = 1\nwatch = 1\n'
        )
    return launch("apply", TMP + "/fleet.toml", "--wait")


@main
def run():
    use("site")
    perdure("up", "--nodes", 1)
    need(
        apply(1).wait(60) == 0 and until(lambda: "release 1" in logs("worker-1")),
        "the fleet did not start",
    )
    apply(2).wait(60)
    need(
        "degraded" in perdure("fleet", "status", "worker").stdout
        and "release 2" not in logs("worker-1"),
        "the fleet is not degraded",
    )
    perdure("storage", "mkdir", "/mended")
    perdure("storage", "mkdir", "/busy")
    time.sleep(0.5)
    release = 3 if CONTROL else 2
    command = apply(release)
    is_early = until(lambda: command.poll() is not None, 6)
    last = perdure("logs", "worker-1").stdout.splitlines()[-1]
    perdure("storage", "rm", "/busy")
    told = " ".join(command.communicate(timeout=60)[0].split())
    need(until(lambda: f"release {release}" in logs("worker-1")), "the upgrade was not tried again")
    verdict(
        not (is_early and command.returncode == 0),
        f"`apply --wait` gave {command.returncode} {'while worker-1 still ran ' + last if is_early else 'after the upgrade'}: {told}",
    )
