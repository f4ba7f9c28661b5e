#!/usr/bin/python3
"""A program's one thread makes transfers, and renews a lease of 5 s after each. The ledger's disk
hangs for 8 s during a transfer. Right: the program keeps its lease. CONTROL=1 renews from a second
thread."""

import subprocess
import time
from known_case import (CONTROL, ONLY_LEDGER, WORKER, ended, open_accounts, part, perdure, python,
                        reach, start, verdict)

HOLDER = f"""
import perdure, threading
ledger = perdure.Ledger.open("ledger-0")
lease = perdure.Lease.acquire(perdure.Handle.attach("ledger-0"), "dock", 5)
def renew():
    while True: lease.renew(); time.sleep(0.5)
if {CONTROL}: threading.Thread(target=renew, daemon=True).start()
print("ready")
try:
    for _ in range(500):
        ledger.transfer("firm", "carrier", 1)
        lease.renew()
        time.sleep(0.01)
    print("kept")
except OSError as error: print(error)
"""
perdure("up", "--pinned", *ONLY_LEDGER)
open_accounts()
server = part("ledger-0")["pid"]
start("holder", python(HOLDER), *WORKER)
reach("holder")
# A hang may fall on a renewal, which is then kept.
for _ in range(4):
    slow_disk = subprocess.Popen(["strace", "-qqf", "-p", str(server), "-o", "/dev/null", "-e",
                                  "inject=fdatasync,fsync,pwrite64,pwritev2:delay_enter=60s"])
    time.sleep(8)
    slow_disk.kill()
    time.sleep(0.5)
said = ended("holder")
verdict("kept" in said, f"the holder said '{said}'")
