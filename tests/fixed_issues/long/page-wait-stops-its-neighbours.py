#!/usr/bin/python3
"""A server that is down delays only the calls to it. storage-0 is stopped, and one program waits
for it in a write(2) from a mapped file. Nobody does anything else for 45 s. A solver in the same
shard only computes, and renews a lease of 10 s on ledger-0. It has no mount. It must not stand
still. With CONTROL=1 the first program waits for the same page in its own code, and not in a system
call. Needs root."""

import glob
import time

from promises_world import (
    CONTROL,
    LOGS,
    ask,
    found,
    having,
    perdure,
    python,
    say,
    state,
    unable,
    until,
    verdict,
)

MAPPER = r"""
import mmap, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
with open("/m/matrix", "wb") as file: file.write(b"m" * (40 << 20))
file = open("/m/matrix", "rb"); matrix = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print("ready"); signal.sigwait([signal.SIGUSR1])
if sys.argv[1] == "control": matrix[30 << 20]
os.write(os.open("/tmp/part", os.O_WRONLY | os.O_CREAT), memoryview(matrix)[30 << 20:][:100])
"""
SOLVER = r"""
import time, perdure
lease = perdure.Lease.acquire(perdure.Ledger.open("ledger-0").handle, "tour", 10); last = time.time(); print("ready")
while True:
    sum(range(10**7)); gap, last = time.time() - last, time.time()
    if gap > 6: print(f"stood still for {gap:.0f} s;")
    try: lease.renew()
    except OSError as error: print("lost its lease:", error); break
"""
found(4, ["storage-0", "ledger-0"])
perdure("run", "-d", "--name", "p", "--count", 33, "--", "/bin/true", check=True)
perdure("wait", "p-*")
by_shard = {}
for p in ask("ps")["processes"]:
    by_shard.setdefault(p["shard"], []).append(p["name"])
mapper, solver = max(by_shard.values(), key=len)[:2]  # Two names of one shard.
python(
    mapper,
    MAPPER,
    "--replace",
    "--mount",
    "/m=storage-0",
    arguments=["control" if CONTROL else "call"],
)
python(solver, SOLVER, "--replace", "--grant", "ledger-0")


def out(name):
    return perdure("logs", name).stdout


if not until(lambda: "ready" in out(mapper) and "ready" in out(solver)):
    unable("no start")
time.sleep(2)
perdure("down", "--only", "storage-0", on=having("storage-0")[0][0], check=True)
perdure("kill", "-s", "USR1", mapper, check=True)
if not until(lambda: "mapped file" in perdure("ps", mapper).stdout, 15):
    unable("it does not wait for a page")
time.sleep(45)
say(perdure("ps", "--stuck").stdout)
say(
    *[
        line[:200]
        for path in glob.glob(LOGS + "/coordinator-*")
        for line in open(path)
        if " sheds " in line
    ]
)
perdure("up", "--only", "storage-0", on=having("storage-0")[0][0], check=True, timeout=70)
if not until(
    lambda: state(mapper).get("state") == "exited" and state(solver).get("state") != "resuming", 70
):
    unable("they never went on")
time.sleep(3)
trouble = out(solver).split("ready")[1].strip()
verdict(not trouble, "the solver " + (trouble or "ran on and kept its lease"))
