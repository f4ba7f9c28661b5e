#!/usr/bin/python3
"""A worker's child takes a job, writes it to a file, and crashes. Its parent pays, and another
worker follows. Right: the job is paid once. CONTROL=1 has the child pay before it crashes."""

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
if not os.fork():
    jobs = perdure.Queue.open("queue-0", "jobs")
    if not jobs.length().waiting: os._exit(0)
    job = jobs.take()
    with open("/tmp/job", "wb") as file: file.write(job.body)
    if {CONTROL}: pay(job.body)
    os.abort()
os.wait()
time.sleep(1)
if not {CONTROL} and os.path.exists("/tmp/job"): pay(open("/tmp/job", "rb").read())
"""
perdure("up")
open_accounts()
perdure("queue", "enqueue", "jobs", "a-17")
for _ in range(2):
    print(said(attempt("run", *WORKER, "--", *python(JOB))))
need(payments(), "nothing was paid")
verdict(payments() == ["a-17"], f"the ledger has {payments()}")
