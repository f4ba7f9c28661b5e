#!/usr/bin/python3
"""A pinned ledger confirms a transfer just before the power fails. Every node loses its disk, the
loss is accepted, and the ledger's folder is put back from just before the transfer. Right: that
copy is refused. CONTROL=1 keeps the ledger's folder."""

import os
import signal

from known_case import (CONTROL, ONLY_LEDGER, SITE, TMP, attempt, kill, need, open_accounts, part,
                        perdure, remove, said, sh, until, verdict)

perdure("up", "--nodes", 4, "--pinned", *ONLY_LEDGER)
open_accounts()
ledger = part("ledger-0")["pid"]
os.kill(ledger, signal.SIGSTOP)
sh("cp", "-a", f"{SITE}/ledger-0", TMP)
os.kill(ledger, signal.SIGCONT)
perdure("ledger", "transfer", "firm", "carrier", 7)
# The name service would hear of the transfer within 2 s.
kill()
remove(f"{SITE}/node-*")
if not CONTROL:
    remove(f"{SITE}/ledger-0")
    os.rename(f"{TMP}/ledger-0", f"{SITE}/ledger-0")
attempt("up", "--no-wait")
need(until(lambda: attempt("shard", "accept-loss", "--yes").returncode == 0, 60), "no loss to accept")
up = attempt("up", "--timeout", 30)
balance = attempt("ledger", "balance", "carrier")
verdict(balance.returncode != 0 or said(balance) == "7",
        f"`up` gave {up.returncode}. The carrier was paid 7, and has: {said(balance)}")
