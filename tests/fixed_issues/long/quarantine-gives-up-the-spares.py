#!/usr/bin/python3
"""On six racks, one node crashes six times and is quarantined. It then runs well. Later, two other
racks are lost with their disks. Right: the four racks that run carry on unaided. With CONTROL=1 the
node crashes only twice, and so is not quarantined. Needs root."""

import collections
import time

from promises_world import (
    CONTROL,
    Machine,
    ask,
    each,
    found,
    machines,
    perdure,
    say,
    shards,
    unable,
    until,
    verdict,
)

found(6, ["ledger-0", "ledger-1", "ledger-2"], "quarantine_after_s = 15")
for n in range(3):
    perdure("ledger", "open", "bank", 100, "--server", f"ledger-{n}", check=True)
sick = machines[5]
for _ in range(2 if CONTROL else 6):
    sick.hold(sick.node), time.sleep(2.5), sick.release(), time.sleep(3)


def problems():
    return [p["problem"] for p in ask("status").get("problems", [])]


if any("quarantin" in p for p in problems()) == CONTROL:
    unable(f"the quarantine is not as planned: {problems()}")


def settled():
    return (now := shards()) and all(
        s["state"] == "ok" or " of its 2 spares" in s["state"] for s in now
    )


until(lambda: all(settled() and not time.sleep(1) for _ in range(12)), 70, 1)
say(
    "status has the problems",
    problems(),
    "and shard list has",
    dict(collections.Counter(s["state"][:30] for s in shards())),
)

lost = machines[3:5]
each(Machine.unplug, lost), each(Machine.power_off, lost)


def ownerless():
    return [s for s in shards() or [{}] if not s.get("owner")]


until(lambda: not ownerless(), 30, 1)
down = sum(
    perdure("ledger", "balance", "bank", "--server", f"ledger-{n}").returncode != 0
    for n in range(3)
)
say(perdure("status").stdout.split("are owned.")[-1][:900])
verdict(
    not ownerless() and not down,
    f"with four racks running, {len(ownerless())} of {len(shards())} shards have no owner and {down} of 3 ledgers do not answer",
)
