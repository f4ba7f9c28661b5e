#!/usr/bin/python3
"""Two of four disks stall for 5 s, so no shard commits. A holder renews its lease of 3 s after 1.5
s, and its node can reach the server throughout. Right: the renewal succeeds once the disks are
back. CRASH=1 also kills the server at the end of the stall. CONTROL=1 leaves the stall out."""

import os
import signal
import time
from promises_world import (
    CONTROL,
    found,
    machines,
    perdure,
    primary,
    python,
    state,
    unable,
    until,
    verdict,
)

found(4)
python(
    "holder",
    """
import perdure, time
ledger = perdure.Ledger.open("ledger-0"); lease = perdure.Lease.acquire(ledger.handle, "x", 3); print("ready", flush=True)
for _ in range(8):
    answered = time.time(); time.sleep(1.5); made = time.time()
    try: lease.renew()
    except OSError as error: raise SystemExit(f"LOST: made {made - answered:.1f} s into a term of 3, refused {time.time() - made:.1f} s later")
print("kept")""",
    "--grant",
    "*",
)


def log():
    return (done := perdure("logs", "holder")).stdout + done.stderr


until(lambda: "ready" in log()) or unable("no lease")
server, own = primary("ledger-0"), state("holder")["node"]
group = [] if CONTROL else [m for m in machines if m != server and m.node != own][:2]
[m.stall(True) for m in group]
time.sleep(5)
if "CRASH" in os.environ:
    [os.kill(pid, signal.SIGKILL) for pid in server.server_hosts()]
    time.sleep(0.2)
[m.stall(False) for m in group]
until(lambda: "kept" in log() or "LOST" in log(), 40) or unable(log())
verdict("kept" in log(), log())
