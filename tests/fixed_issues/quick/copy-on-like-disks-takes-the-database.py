#!/usr/bin/python3
"""A site keeps its ledger in PostgreSQL. It is stopped and copied to another disk of its machine,
and neither disk has a serial number. The first is put away, and the copy pays as a drill. Right:
the drill is refused, so the original keeps its balance. CONTROL=1 leaves the first disk in place."""

import os

from known_pg import (CONTROL, ONLY_LEDGER, PG, TMP, attempt, open_accounts, perdure, said, sh,
                      start_postgres, use, verdict)

start_postgres()
for disk in "first", "second":
    os.mkdir(f"{TMP}/{disk}")
    sh("mount", "-t", "tmpfs", disk, f"{TMP}/{disk}")
os.mkdir(f"{TMP}/empty")
use("first/site")
perdure("up", *ONLY_LEDGER, "--postgres", f"postgresql://books@{PG}/books", timeout=90)
open_accounts()
perdure("down")
sh("cp", "-a", f"{TMP}/first/site", f"{TMP}/second")
sh("mount", "--bind", f"{TMP}/{'first' if CONTROL else 'empty'}", f"{TMP}/first")
use("second/site")
attempt("up", "--timeout", 15)
paid = attempt("ledger", "transfer", "firm", "carrier", 700)
attempt("down")
sh("umount", f"{TMP}/first")
use("first/site")
attempt("up", "--timeout", 15)
balance = said(attempt("ledger", "balance", "firm"))
verdict(balance == "1000", f"the drill gave {paid.returncode}. The original has: {balance[:200]}")
