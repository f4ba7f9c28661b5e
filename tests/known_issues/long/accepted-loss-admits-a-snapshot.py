#!/usr/bin/python3
"""A pinned ledger confirms a transfer just before the power fails. Every node loses its disk, the
loss is accepted, and the ledger's disk goes back to a snapshot from just before the transfer. Right:
that is refused. CONTROL=1 keeps the ledger's disk."""

import os
import signal

from known_case import (CONTROL, ONLY_LEDGER, SITE, TMP, attempt, kill, mount, need, new_disk,
                        open_accounts, part, perdure, remove, said, sh, unmount, until, verdict)

DISK = f"{SITE}/ledger-0"
perdure("up", "--nodes", 4, "--pinned", *ONLY_LEDGER)
perdure("down")
os.rename(DISK, TMP + "/first")
new_disk(TMP + "/now", "256M")
mount(TMP + "/now", DISK)
sh("cp", "-a", TMP + "/first/.", DISK)
perdure("up")
open_accounts()
ledger = part("ledger-0")["pid"]
os.kill(ledger, signal.SIGSTOP)
sh("fsfreeze", "--freeze", DISK)
try:
    sh("cp", TMP + "/now", TMP + "/old")
finally:
    sh("fsfreeze", "--unfreeze", DISK)
os.kill(ledger, signal.SIGCONT)
perdure("ledger", "transfer", "firm", "carrier", 7)
# The name service would hear of the transfer within 2 s.
kill()
remove(f"{SITE}/node-*")
if not CONTROL:
    unmount(DISK)
    mount(TMP + "/old", DISK)
attempt("up", "--no-wait")
need(until(lambda: attempt("shard", "accept-loss", "--yes").returncode == 0, 60), "no loss to accept")
up = attempt("up", "--timeout", 30)
balance = attempt("ledger", "balance", "carrier")
verdict(balance.returncode != 0 or said(balance) == "7",
        f"`up` gave {up.returncode}. The carrier was paid 7, and has: {said(balance)}")
