#!/usr/bin/python3
"""A replicated queue server holds 80 MiB of messages, and 300 MiB more come and go. Right: its
copies shrink. CONTROL=1 holds only 8 MiB."""

from pathlib import Path

from known_case import CONTROL, SITE, WORKER, need, perdure, python, reach, start, until, verdict

JOB = f"""
import perdure
kept, passing = perdure.Queue.open("queue-0", "kept"), perdure.Queue.open("queue-0", "passing")
message = b"m" * (1 << 19)
for _ in range(2 * {8 if CONTROL else 80}): kept.enqueue(message)
for _ in range(600): passing.enqueue(message)
for _ in range(600): passing.dequeue()
print("ready")
"""


def largest_mib() -> int:
    return max((file.stat().st_blocks >> 11 for file in Path(SITE).glob("node-*/**/*.db")),
               default=0)


perdure("up", "--nodes", 3, "--replicated", "--storage", 0, "--ledger", 0)
start("job", python(JOB), *WORKER)
reach("job", limit=150)
need(largest_mib(), "no copy was found")
verdict(until(lambda: largest_mib() < 200, 20), f"the largest copy takes {largest_mib()} MiB")
