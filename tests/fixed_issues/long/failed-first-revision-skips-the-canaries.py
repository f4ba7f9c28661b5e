#!/usr/bin/python3
"""A fleet's first revision fails, because of a typo in its script's name. The second has first = 1
and jobs = 5, and fails after it has paid. Right: while no job has been acknowledged, the second
revision is not reported as rolled out. CONTROL=1 has a first revision with no typo."""

import json
import shutil

from operator_case import (
    CONTROL,
    PREFIX,
    PYTHON,
    TMP,
    main,
    need,
    open_accounts,
    perdure,
    said,
    verdict,
)

WORKER = """
import sys, perdure
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
while True:
    perdure.upgrade_point()
    job = jobs.take()
    ledger.transfer("customer", "carrier", 1, sys.argv[1])
    assert sys.argv[1] == "good"
    job.ack()
"""


def apply(script, release):
    with open(TMP + "/fleet.toml", "w") as file:
        file.write(
            f'name = "worker"\ncount = 8\ncommand = ["{PYTHON}", "{script}", "{release}"]\nworkdir = "app"\nbundle = ["app"]\n'
            'grant = ["queue-0", "ledger-0"]\n[rollout]\nfirst = 1\njobs = 5\n'
        )
    return perdure("apply", "fleet.toml", "--wait", "--timeout", 25, check=False)


def body():
    shutil.copytree(PREFIX + "/lib/python3/dist-packages", TMP + "/app")
    open(TMP + "/app/worker.py", "w").write(WORKER)
    perdure("up")
    open_accounts()
    first = apply("worker.py" if CONTROL else "wroker.py", "good")
    need(first.returncode == (0 if CONTROL else 1), "the first apply: " + said(first))
    second = apply("worker.py", "bad")
    need("stored revision 2" in second.stdout, "the second apply: " + said(second))
    now = json.loads(perdure("fleet", "status", "worker", "--json").stdout)["fleets"][0]
    verdict(
        second.returncode != 0 and now["state"] != "converged",
        f"with 0 of 5 jobs acknowledged, apply --wait gave {second.returncode}, and the fleet is {now['state']} with {now['up_to_date']} of 8 on the bad release",
    )


main(body)
