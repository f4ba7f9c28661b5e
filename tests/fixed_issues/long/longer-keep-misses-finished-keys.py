#!/usr/bin/python3
"""A queue keeps keys for 10 s. A job is done, and its key is still kept when an operator runs
`queue keep --for 7d`. The command answers that keys are kept for 604800 s after their jobs finish.
The client repeats its order 20 s later. Right: the repeat gets the first answer, and the order is
paid once. CONTROL=1 runs the command before the job finishes."""

import time

from gateway_case import CONTROL, Client, JOBS, WORKER, need, perdure, python, say, token, verdict

perdure("up", "--gateway", 1)
perdure("ledger", "open", "firm", 1000)
perdure("ledger", "open", "carrier")
perdure("queue", "keep", "jobs", "--for", "7d" if CONTROL else "10s")
python(
    "worker",
    """
import perdure
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
while True:
    job = jobs.take()
    job.ack(f"entry {ledger.transfer('firm', 'carrier', 100, job.body).entry}")
""",
    *WORKER,
)
client = Client(token("orders", "--grant", "queue-0"))
first = client.post(JOBS, "order-17", b"north")
need(
    first.status == 201 and client.get(JOBS + "/order-17?wait=60").json["state"] == "done",
    "the job was not done",
)
say(perdure("queue", "keep", "jobs", "--for", "7d").stdout.strip())
need(client.get(JOBS + "/order-17").status == 200, "the key had expired before the command ended")
time.sleep(20)
asked = client.get(JOBS + "/order-17")
again = client.post(JOBS, "order-17", b"north")
client.get(JOBS + "/order-17?wait=60")
paid = int(perdure("ledger", "balance", "carrier").stdout.split()[0])
verdict(
    again.body == first.body and paid == 100,
    f"20 s into a term of 7 days the key gave {asked}, its repeat {again}, and the carrier has {paid} cents",
)
