"""Takes a job, writes its plan, pays for it and acknowledges it. Its payments have no key, so only
the runtime keeps it from paying twice.

RELEASE names the program, and FLAW says where a bad one fails. With `asleep` as its argument it has
a queue of its own, and each answer shows what it found in its memory.
"""

import errno
import json
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import heap
import perdure

RELEASE, FLAW, INDEX = os.environ["RELEASE"], os.environ["FLAW"], int(os.environ["PERDURE_INDEX"])
IS_SLEEPER = sys.argv[1:] == ["asleep"]
# Every other sleeper has a timer set, and so wakes without a job too.
TIMEOUT_S = 40 if IS_SLEEPER and INDEX % 2 else None


class Memory:
    def __init__(self) -> None:
        self.versions: Counter[int] = Counter()
        self.bytes = bytearray(b"".join(heap.content(page, 0) for page in range(heap.PAGES)))

    def visit(self, body: str) -> str:
        found = []
        for page in heap.pages_of(body):
            place = slice(page * heap.PAGE, (page + 1) * heap.PAGE)
            found.append(self.bytes[place])
            self.versions[page] += 1
            self.bytes[place] = heap.content(page, self.versions[page])
        return heap.digest(found)


def reach(place: str) -> None:
    if FLAW == place:
        sys.exit(3)
    time.sleep(random.uniform(0, 0.03))


def write_plan(body: str) -> None:
    """Its name shows that this release has had an effect, even if it is ended before it writes."""
    while True:
        try:
            Path("/plans", f"{body}@{RELEASE}".replace(" ", "_")).write_text(f"plan for {body}")
            return
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            time.sleep(0.2)


def main() -> None:
    print("started", RELEASE, flush=True)
    reach("at-start")
    memory = Memory() if IS_SLEEPER else None
    jobs = perdure.Queue.open("queue-0", f"night-{INDEX}" if IS_SLEEPER else "jobs")
    ledger = perdure.Ledger.open("ledger-0")
    while True:
        perdure.upgrade_point()
        try:
            job = jobs.take(TIMEOUT_S)
        except OSError as error:
            if error.errno != errno.ETIMEDOUT or not TIMEOUT_S:
                raise
            continue
        body = job.body.decode()
        print("took", RELEASE, body, flush=True)
        reach("before-paying")
        write_plan(body)
        paid = ledger.transfer("bank", "carrier", int(body.split()[-1]),
                               f"{body}|{RELEASE}|{INDEX}")
        reach("after-paying")
        job.ack(json.dumps({"entry": paid.entry, "release": RELEASE,
                            "memory": memory and memory.visit(body)}))


main()
