#!/usr/bin/python3
"""A worker takes a job, closes the queue, and uses the queue again. Only then does it pay, and it
fails before any ack. Another worker follows. Right: the job is paid once. CONTROL=1 does not use
the queue again."""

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
with perdure.Queue.open("queue-0", "jobs") as jobs:
    if not jobs.length().waiting: sys.exit()
    body = jobs.take().body
if not {CONTROL}:
    with perdure.Queue.open("queue-0", "jobs") as jobs: print(jobs.length())
perdure.Ledger.open("ledger-0").transfer("firm", "carrier", 100, body)
sys.exit(3)
"""
perdure("up")
open_accounts()
perdure("queue", "enqueue", "jobs", "a-17")
for _ in range(2):
    print(said(attempt("run", *WORKER, "--", *python(JOB))))
need(payments(), "nothing was paid")
verdict(payments() == ["a-17"], f"the ledger has {payments()}")
