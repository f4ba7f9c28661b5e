#!/usr/bin/python3
"""Right: a call to a server that runs does not time out because a link comes and goes. The link of
a pinned ledger's machine is cut for 0.9 s at a time, and works for 0.1 to 0.5 s in between.
Programs make transfers with a timeout of 4 s. None may time out in 80 s. With CONTROL=1 the link
works for 2 s between the cuts. Needs root."""

import random
import time

from limits_world import (
    CONTROL,
    apart,
    cut,
    four,
    lay_out,
    lines,
    machines,
    names_by_machine,
    python,
    unable,
    until,
    verdict,
)

lay_out([*four(), ["ledger-0"]], "pinned = true")
names = [some[0] for some in names_by_machine(24).values() if some]
for name in names:
    python(
        name,
        """
import errno, sys, time, perdure
ledger, name = perdure.Ledger.open("ledger-0"), sys.argv[1]
ledger.open_account(name, 10**9), ledger.open_account(name + "-out")
while True:
    began, call = time.time(), ledger.start_transfer(name, name + "-out", 1)
    try:
        call.wait(4)
    except OSError as error:
        if error.errno != errno.ETIMEDOUT:
            raise
        print("timeout", time.time() - began)
        call.wait()
    print("paid", time.time() - began)
    time.sleep(0.1)
""",
        "--grant",
        "ledger-0",
        "--replace",
        arguments=[name],
    )
until(lambda: all(lines(name, "paid") for name in names)) or unable("the programs did not start")
random.seed(1)
for_ = time.time() + 80
while time.time() < for_:
    cut(apart([machines[4]])), time.sleep(0.9), cut(), time.sleep(
        2 if CONTROL else random.uniform(0.1, 0.5)
    )
time.sleep(5)
timeouts, paid = (
    [line[0] for name in names for line in lines(name, word)] for word in ("timeout", "paid")
)
max(paid) > 0.5 or unable("no cut held a call up")
verdict(
    not timeouts,
    f"{len(timeouts)} of {len(paid)} calls timed out, though no cut lasted 1 s. The longest call took {max(paid):.1f} s",
)
