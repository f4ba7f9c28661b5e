#!/usr/bin/python3
"""A consumer runs the plain loop `while True: dequeue()`. It gets a job with a key, and calls
dequeue again on the empty queue. The manual says that such a job shows as taken only until its
process dequeues again. Right: a wait of 20 s ends with the state dequeued. CONTROL=1 enqueues one
more message."""


from gateway_case import (
    CONTROL,
    Client,
    JOBS,
    WORKER,
    logs,
    need,
    perdure,
    python,
    token,
    until,
    verdict,
)

perdure("up", "--gateway", 1)
python(
    "consumer",
    """
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
while True:
    print(jobs.dequeue().body.decode())
""",
    *WORKER,
)
client = Client(token("orders", "--grant", "queue-0"))
need(
    client.post(JOBS, "order-17", b"north").status == 201
    and until(lambda: "north" in logs("consumer"), 60),
    "the job was not dequeued",
)
if CONTROL:
    perdure("queue", "enqueue", "jobs", "south")
answer = client.get(JOBS + "/order-17?wait=20")
verdict(
    answer.json["state"] == "dequeued",
    f"the job shows as {answer}, and the queue's counts are {client.get('/v1/queues/queue-0/jobs')}",
)
