#!/usr/bin/python3
"""A disk is mounted over a running node's folder. The thread that watches the mounts is
slow to wake, and a server is converted meanwhile. Right: nothing is written to that disk.
CONTROL=1 leaves the thread alone."""

import ctypes
import os
from pathlib import Path

from known_case import (CONTROL, ONLY_LEDGER, SITE, TMP, launch, need, part, perdure, sh, until,
                        verdict)

PTRACE_ATTACH, POLL = 16, "7"
perdure("up", "--nodes", 4, "--pinned", *ONLY_LEDGER)
pollers = [int(thread.name) for thread in Path(f"/proc/{part('node-0')['pid']}/task").iterdir()
           if (thread / "syscall").read_text().split()[0] == POLL]
need(pollers, "no thread watches the mounts")
for thread in [] if CONTROL else pollers:
    need(ctypes.CDLL(None).ptrace(PTRACE_ATTACH, thread, 0, 0) == 0, "cannot stop the thread")
os.mkdir(f"{TMP}/disk")
sh("mount", "--bind", f"{TMP}/disk", f"{SITE}/node-0")
launch("server", "replicate", "ledger-0")
until(lambda: os.listdir(f"{TMP}/disk"), 10)
written = os.listdir(f"{TMP}/disk")
verdict(not written, f"the disk now has: {sorted(written)}")
