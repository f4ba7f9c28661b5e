#!/usr/bin/python3
"""A fleet with the default retention logs a little for each job, until its output reaches `disk`,
here 1 MiB in place of 8 GiB. There is no fault. Right: the jobs are done, or `status` has a problem
while the output is over 90% of the limit and no job has yet failed. CONTROL=1 sets keep_output."""

import json
import shutil
import subprocess

from operator_case import (
    CONTROL,
    PERDURE,
    PREFIX,
    PYTHON,
    TMP,
    case,
    main,
    need,
    open_accounts,
    perdure,
    until,
    verdict,
)

WORKER = """
import perdure
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
while True:
    perdure.upgrade_point()
    job = jobs.take()
    ledger.transfer("customer", "carrier", 1, job.body)
    print("x" * 9999, flush=True)
    job.ack()
"""


def enqueue(count):
    subprocess.run(
        [PERDURE, "queue", "enqueue", "--dir", case.SITE, "jobs", "--lines", "-"],
        input="job\n" * count,
        text=True,
        check=True,
        capture_output=True,
    )


def length():
    return json.loads(perdure("queue", "length", "jobs", "--json").stdout)


def body():
    shutil.copytree(PREFIX + "/lib/python3/dist-packages", TMP + "/app")
    open(TMP + "/app/worker.py", "w").write(WORKER)
    open(TMP + "/fleet.toml", "w").write(
        f'name = "worker"\ncommand = ["{PYTHON}", "worker.py"]\nworkdir = "app"\nbundle = ["app"]\n'
        'grant = ["queue-0", "ledger-0"]\ndisk = "1MiB"\n' + CONTROL * 'keep_output = "100KiB"\n'
    )
    perdure("up")
    open_accounts()
    perdure("apply", "fleet.toml", "--wait", "--timeout", 30)
    enqueue(101)  # 96% of the limit.
    need(until(lambda: not any(length().values()), 60), f"the first jobs: {length()}")
    if until(lambda: json.loads(perdure("status", "--json").stdout)["problems"], 12):
        verdict(True, "status warns: " + perdure("status").stdout.splitlines()[-2])
    enqueue(20)
    need(
        until(lambda: not any(length().values()) or length().get("set_aside", 0) >= 3, 60),
        f"the later jobs: {length()}",
    )
    verdict(
        not length().get("set_aside", 0),
        f"the site was healthy at 96% of the limit; then the queue had {length()}, with {perdure('ledger', 'balance', 'carrier').stdout} jobs paid",
    )


main(body)
