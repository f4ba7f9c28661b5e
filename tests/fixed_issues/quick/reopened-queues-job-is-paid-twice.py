#!/usr/bin/python3
"""A worker takes a job and closes the queue. The same thread looks for more work there, and only
then pays for its first job. Right: that is paid once, and set aside. CONTROL=1 does not look
again."""

import json

from known_case import (
    CONTROL,
    WORKER,
    attempt,
    need,
    open_accounts,
    payments,
    perdure,
    python,
    said,
    verdict,
)

JOB = f"""
import perdure
pay = lambda body: perdure.Ledger.open("ledger-0").transfer("firm", "carrier", 100, body)
def work():
    with perdure.Queue.open("queue-0", "jobs") as jobs:
        try: job = jobs.try_take()
        except OSError as error: return print(error)
        pay(job.body)
        job.ack()
with perdure.Queue.open("queue-0", "jobs") as jobs:
    if not jobs.length().waiting: sys.exit()
    body = jobs.take().body
if not {CONTROL}:
    work()
pay(body)
sys.exit(3)
"""
perdure("up")
open_accounts()
perdure("queue", "enqueue", "jobs", "a-17")
for _ in range(2):
    print(said(attempt("run", *WORKER, "--", *python(JOB))))
need(payments(), "nothing was paid")
left = json.loads(perdure("queue", "length", "jobs", "--json").stdout)
verdict(payments() == ["a-17"] and left == {"waiting": 0, "taken": 0, "set_aside": 1},
        f"the ledger has {payments()}, and the queue {left}")
