#!/usr/bin/python3
"""A site keeps its ledger in PostgreSQL. It is stopped, and an image of its disk is started as a
drill, which pays. Right: the drill is refused, so the original starts again with its own balance.
CONTROL=1 makes the drill a new site."""

from known_pg import (
    CONTROL,
    ONLY_LEDGER,
    PG,
    TMP,
    attempt,
    mount,
    new_disk,
    open_accounts,
    perdure,
    said,
    sh,
    start_postgres,
    unmount,
    use,
    verdict,
)

URL = f"postgresql://books@{PG}/books"
start_postgres()
new_disk(TMP + "/disk", "2G")
mount(TMP + "/disk", TMP + "/data")
use("data/site")
perdure("up", *ONLY_LEDGER, "--postgres", URL, timeout=90)
open_accounts()
perdure("down")
unmount(TMP + "/data")
(
    new_disk(TMP + "/image", "2G")
    if CONTROL
    else sh("cp", "--sparse=always", TMP + "/disk", TMP + "/image")
)
mount(TMP + "/image", TMP + "/data")
print(
    "the drill:",
    said(attempt("up", "--timeout", 15, *([*ONLY_LEDGER, "--postgres", URL] if CONTROL else []))),
)
paid = attempt("ledger", "transfer", "firm", "carrier", 700)
attempt("down")
unmount(TMP + "/data")
mount(TMP + "/disk", TMP + "/data")
up = attempt("up", "--timeout", 15)
balance = said(attempt("ledger", "balance", "firm"))
verdict(
    balance == "1000",
    (
        f"the drill's transfer gave {paid.returncode}. The original's `up` then said:"
        f" {said(up)[:260]} Its balance: {balance[:60]}"
    ),
)
