#!/usr/bin/python3
"""A ledger's PostgreSQL has no `data_checksums`, and a damaged page header hides an entry. Right:
a listing has the entry, or fails. CONTROL=1 damages nothing."""

from pathlib import Path

from known_pg import (CONTROL, ONLY_LEDGER, PG, PG_DATA, attempt, perdure, pg_ctl, said, sql,
                      start_postgres, verdict)

start_postgres()
perdure("up", *ONLY_LEDGER, "--postgres", f"postgresql://books@{PG}/books", timeout=120)
perdure("ledger", "open", "firm", 100000)
perdure("ledger", "open", "carrier", 0)
perdure("ledger", "transfer", "firm", "carrier", 73519)
perdure("down")
table = Path(PG_DATA, sql("SELECT pg_relation_filepath('ledger_0.entries')"))
pg_ctl("stop")
if not CONTROL:
    with table.open("r+b") as file:
        file.seek(12)  # The page's list of rows now ends with its header, at 24 bytes.
        file.write(bytes([24, 0]))
pg_ctl("restart", "-l", "log")
attempt("up")
listing = attempt("ledger", "entries")
verdict(listing.returncode != 0 or "73519" in said(listing), "the listing: " + said(listing))
