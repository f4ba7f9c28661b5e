#!/usr/bin/python3
"""A queue in Redis has one job that a worker set aside, and one whose body has rotted, which the
server sets aside by itself. Right: `list_set_aside` shows the worker's job, as `perdure queue list`
does. The control leaves the body whole."""

import json
import subprocess

from known_case import CONTROL, TMP, WORKER, crash, ended, need, perdure, python, sh, start, until, verdict

redis = subprocess.Popen(
    [
        "redis-server",
        "--port",
        "6399",
        "--bind",
        "127.0.0.1",
        "--dir",
        TMP,
        "--appendonly",
        "yes",
        "--appendfsync",
        "always",
        "--save",
        "",
    ],
    stdout=subprocess.DEVNULL,
)
PING = ["redis-cli", "-p", "6399", "ping"]
need(until(lambda: b"PONG" in subprocess.run(PING, capture_output=True).stdout), "no Redis")
perdure("up", "--nodes", 1, "--redis", "redis://127.0.0.1:6399")
for body in "north", "south":
    perdure("queue", "enqueue", "jobs", body)
(hash,) = sh("redis-cli", "-p", 6399, "keys", "perdure:{queue-0}:messages:*").split()
if not CONTROL:
    sh("redis-cli", "-p", 6399, "hset", hash, 1, "norti")
crash("queue-0")
start(
    "job",
    python(
        """
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
while jobs.length().waiting: jobs.take().set_aside("no route")
try: print([one.id for one in jobs.list_set_aside()])
except OSError as error: print(error)
"""
    ),
    *WORKER
)
output = ended("job")
need(
    len(json.loads(perdure("queue", "list", "jobs", "--json").stdout)["messages"]) == 2,
    "they are not both set aside",
)
verdict(output in ("[1, 2]", "[2]"), "with two messages set aside, list_set_aside gave: " + output)
