#!/usr/bin/python3
"""Right: a renewal that reaches the server within the term succeeds, however long the server then
waits for a core. A holder renews a lease of 4 s twice a second. Its ledger shares a tiny CPU quota
with busy neighbours for 10 s, up to eight times, so that a renewal lies in its socket for longer
than the term. The holder must keep its lease. With CONTROL=1 the ledger's disk stalls for that time
instead. Needs root."""

import subprocess
import time

from limits_world import (
    CONTROL,
    Quota,
    lay_out,
    lines,
    machines,
    on_cores,
    python,
    unable,
    until,
    verdict,
)

core = on_cores(1)
lay_out(
    [["node-0", "names-0", "coordinator-0", "etcd-0"], ["ledger-0"]],
    "pinned = true",
    wrappers={1: core},
)
python(
    "holder",
    """
import time, perdure
lease = perdure.Lease.acquire(perdure.Ledger.open("ledger-0").handle, "leader", 4)
while True:
    sent, left = time.time(), lease.remaining()
    try:
        lease.renew()
    except OSError:
        print("lost", sent, left, time.time() - sent)
        break
    print("renewed", sent, left, time.time() - sent)
    time.sleep(0.5 * (lease.remaining() > 3))
""",
    "--grant",
    "ledger-0",
)
until(lambda: lines("holder", "renewed")) or unable("the holder did not start")
quota = Quota(machines[1].pids())
for _ in range(2 if CONTROL else 8):
    if CONTROL:
        machines[1].stall(True), time.sleep(10), machines[1].stall(False)
    else:
        hogs = [
            subprocess.Popen([*quota.wrapper(), *core, "sh", "-c", "while :; do :; done"])
            for _ in range(8)
        ]
        time.sleep(0.2), quota.set(0.001, 1), time.sleep(10)
        [hog.kill() for hog in hogs], quota.set(None)
    mended = time.time()
    until(
        lambda: lines("holder", "lost") or lines("holder", "renewed")[-1][0] > mended + 1
    ) or verdict(False, "the renewal had no answer")
    if lines("holder", "lost"):
        break
if lost := lines("holder", "lost"):
    lost[0][1] > 1 or unable(f"the holder renewed with only {lost[0][1]:.1f} s left")
    verdict(
        False,
        f"a renewal that was sent with {lost[0][1]:.1f} s of its 4 s left gave ENOLCK after {lost[0][2]:.1f} s",
    )
longest = max(line[2] for line in lines("holder", "renewed"))
longest > 4 or unable(f"no renewal waited a whole term: {longest:.1f} s")
verdict(True, f"the holder kept its lease, though a renewal took {longest:.1f} s")
