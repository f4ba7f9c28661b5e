#!/usr/bin/python3
"""A ledger's PostgreSQL asks for no password, and has a proxy. Right: a program with no grant for
the ledger cannot read it there. CONTROL=1 keeps the ledger under another role."""

from known_pg import CONTROL, PG, perdure, psql_through_proxy, start_postgres, verdict

start_postgres()
perdure("up", "--proxy", f"postgresql://{PG}",
        "--postgres", f"postgresql://{'admin' if CONTROL else 'books'}@{PG}/books", timeout=120)
perdure("ledger", "open", "carrier", 73519)
text = psql_through_proxy("SELECT balance FROM ledger_0.accounts")
verdict("73519" not in text, "the program saw: " + text)
