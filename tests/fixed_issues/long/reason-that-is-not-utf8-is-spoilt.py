#!/usr/bin/python3
"""A worker sets two jobs aside, and gives each one's body as the reason. The bodies are in Latin-1,
and differ in one letter. Right: the gateway and `queue list --json` give the true bytes, as they do
for results and bodies. CONTROL=1 uses UTF-8."""

import json

from gateway_case import CONTROL, Client, JOBS, WORKER, need, perdure, python, token, verdict

perdure("up", "--gateway", 1)
python(
    "worker",
    """
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
while True:
    job = jobs.take()
    job.set_aside(job.body)
""",
    *WORKER,
)
client = Client(token("orders", "--grant", "queue-0"))
reasons = [name.encode("utf-8" if CONTROL else "latin-1") for name in ("Müller", "Möller")]


def reason_of(job):
    return bytes.fromhex(job["reason_hex"]) if "reason_hex" in job else job["reason"].encode()


for number, reason in enumerate(reasons):
    need(client.post(JOBS, f"k{number}", reason).status == 201, "no job was taken in")
by_gateway = [reason_of(client.get(f"{JOBS}/k{number}?wait=60").json) for number in range(2)]
by_command = [
    reason_of(job)
    for job in json.loads(perdure("queue", "list", "jobs", "--json").stdout)["messages"]
]
verdict(
    by_gateway == by_command == reasons,
    f"the reasons {reasons} came as {by_gateway} from the gateway, and as {by_command} from the command",
)
