#!/usr/bin/python3
"""A pinned ledger has lost its folder, and is started before the rest of its site. Right: `up`
does not give 0, since the ledger is then refused. CONTROL=1 starts the rest first."""

from known_case import (CONTROL, ONLY_LEDGER, SITE, attempt, need, open_accounts, parts, perdure,
                        remove, said, until, verdict)

perdure("up", "--pinned", *ONLY_LEDGER)
open_accounts()
perdure("down")
remove(SITE + "/ledger-0")
if CONTROL:
    perdure("up", "--except", "ledger-0")
done = attempt("up", "--only", "ledger-0", "--timeout", 20)
perdure("up", "--except", "ledger-0")
need(until(lambda: "ledger-0" not in parts()), "the ledger was not refused")
verdict(done.returncode != 0, f"up gave {done.returncode}: {said(done)}")
