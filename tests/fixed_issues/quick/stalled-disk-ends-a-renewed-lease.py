#!/usr/bin/python3
"""A ledger's disk stalls for 12 s, while a program renews a lease of 5 s twice a second. Right: it
keeps the lease. CONTROL=1 stalls the disk for a second."""

import subprocess
import time
from known_case import (CONTROL, ONLY_LEDGER, WORKER, ended, part, perdure, python, reach, start,
                        verdict)

HOLDER = """
import perdure
lease = perdure.Lease.acquire(perdure.Handle.attach("ledger-0"), "dock", 5)
print("ready")
try:
    for _ in range(10): time.sleep(0.5); lease.renew()
    print("kept")
except OSError as error: print(error)
"""
perdure("up", "--pinned", *ONLY_LEDGER)
server = part("ledger-0")["pid"]
start("holder", python(HOLDER), *WORKER)
reach("holder")
slow_disk = subprocess.Popen(["strace", "-qqf", "-p", str(server), "-o", "/dev/null",
                              "-e", "inject=fdatasync,fsync,pwrite64,pwritev2:delay_exit=60s"])
time.sleep(1 if CONTROL else 12)
slow_disk.kill()
said = ended("holder")
verdict("kept" in said, f"the holder said '{said}'")
