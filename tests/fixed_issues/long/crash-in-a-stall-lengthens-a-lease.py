#!/usr/bin/python3
"""A program takes a lease of 20 s and never renews it. The ledger's disk hangs for 21 s, and the
ledger then crashes and is started again. Right: the lease has ended. CONTROL=1 ends the hang a
second before the crash."""

import os
import signal
import subprocess
import time
from known_case import (CONTROL, ONLY_LEDGER, WORKER, ended, part, perdure, python, reach, start,
                        verdict)

ACQUIRE = """
import perdure
acquire = lambda: perdure.Lease.acquire(perdure.Handle.attach("ledger-0"), "dock", 20)
"""
HOLDER = ACQUIRE + """
lease = acquire()
print("ready")
time.sleep(3600)
"""
RIVAL = ACQUIRE + """
try: acquire(); print("granted")
except OSError as error: print(error)
"""
perdure("up", "--pinned", *ONLY_LEDGER)
server = part("ledger-0")["pid"]
start("holder", python(HOLDER), *WORKER)
reach("holder")
slow_disk = subprocess.Popen(["strace", "-qqf", "-p", str(server), "-o", "/dev/null",
                              "-e", "inject=fdatasync,fsync,pwrite64,pwritev2:delay_enter=60s"])
time.sleep(21)
if CONTROL:
    slow_disk.kill()
    time.sleep(1)
os.kill(server, signal.SIGKILL)
slow_disk.kill()
time.sleep(1)
perdure("up")
start("rival", python(RIVAL), *WORKER)
said = ended("rival")
verdict("granted" in said, f"the rival said '{said}'")
