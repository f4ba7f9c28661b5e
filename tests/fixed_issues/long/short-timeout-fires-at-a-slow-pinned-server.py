#!/usr/bin/python3
"""Right: a slow server makes a call wait, and not time out. A server that answers pings defers a
timeout for 30 s. A pinned ledger's disk is slow: a write waits up to 1.2 s. A program makes
transfers, one at a time, with a timeout of 1 s. None may time out. With CONTROL=1 the timeout is 2
s, and the disk three times slower. Needs root."""

import time

from limits_world import CONTROL, four, lay_out, lines, machines, python, unable, until, verdict

TIMEOUT, DELAY = (2, 3.6) if CONTROL else (1, 1.2)
lay_out([*four(), ["ledger-0"]], "pinned = true")
python(
    "payer",
    """
import errno, random, sys, time, perdure
ledger = perdure.Ledger.open("ledger-0")
ledger.open_account("a", 10**9), ledger.open_account("b")
while True:
    began, call = time.time(), ledger.start_transfer("a", "b", 1)
    try:
        call.wait(float(sys.argv[1]))
    except OSError as error:
        if error.errno != errno.ETIMEDOUT:
            raise
        print("timeout", time.time(), time.time() - began)
        call.wait()
    print("paid", time.time(), time.time() - began)
    time.sleep(random.random() / 10)
""",
    "--grant",
    "ledger-0",
    arguments=[TIMEOUT],
)
until(lambda: lines("payer", "paid")) or unable("the program did not start")
slowed = time.time()
while time.time() < slowed + 60:
    machines[4].stall(True)
    time.sleep(DELAY)
    machines[4].stall(False)
    time.sleep(0.02)
time.sleep(2)
settled = (
    slowed + 15
)  # By then the server knows that its disk is slow, and syncs on another thread.
slow = [line for line in lines("payer", "paid") if line[0] > settled and line[1] > TIMEOUT]
timeouts = [line for line in lines("payer", "timeout") if line[0] > settled]
len(slow) > 5 or unable("few calls were slow")
verdict(
    not timeouts,
    f"{len(timeouts)} of {len(slow)} calls that took over {TIMEOUT} s timed out, at a server that ran and answered pings. The longest took {max(line[1] for line in slow):.1f} s",
)
