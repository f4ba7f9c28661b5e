#!/usr/bin/python3
"""A node is killed just after a job has been. Right: `events` tells of the job's kill. CONTROL=1
waits for two seconds in between."""

import os
import signal
import time

from known_case import CONTROL, part, perdure, start, verdict

perdure("up")
lost = 0
for name in "job-a", "job-b", "job-c":
    start(name, ["sleep", "1000"])
    node = part("node-0")["pid"]
    perdure("events")
    perdure("kill", name)
    time.sleep(2 if CONTROL else 0)
    os.kill(node, signal.SIGKILL)
    time.sleep(0.5)
    perdure("up")
    events = perdure("events").stdout.splitlines()
    lost += not any(name in line and "killed" in line for line in events)
verdict(lost == 0, f"{lost} of 3 kills are missing")
