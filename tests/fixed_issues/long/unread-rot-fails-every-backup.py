#!/usr/bin/python3
"""One block of a file rots in every copy, and nobody reads it. Right: a backup, or its repeat,
succeeds and names the loss. CONTROL=1 reads the file first."""

import glob
import time

from known_case import CONTROL, SITE, TMP, attempt, need, perdure, put, said, verdict

perdure("up", "--nodes", 4, "--queue", 0, "--ledger", 0)
put("notes", "a" * 100000)
time.sleep(3)
perdure("down")
copies = glob.glob(f"{SITE}/node-?/copies/*/objects/*")
need(copies, "no copy has the file")
for name in copies:
    with open(name, "r+b") as file:
        file.seek(4096)
        file.write(b"rotten")
perdure("up")
if CONTROL:
    attempt("storage", "cat", "notes")
for _ in range(2):
    done = attempt("backup", TMP + "/backup", timeout=80)
    if done.returncode == 0:
        break
verdict(done.returncode == 0, said(done))
