#!/usr/bin/python3
"""A program may use only its own account, and makes a transfer with the key of the firm's next
payment. Right: the firm can still pay. CONTROL=1 gives the program another key."""

from known_case import (CONTROL, LIBRARY, ONLY_LEDGER, attempt, open_accounts, perdure, python,
                        said, verdict)

KEY = "other" if CONTROL else "invoice"
perdure("up", *ONLY_LEDGER)
open_accounts()
perdure("ledger", "open", "own", 1)
perdure("run", *LIBRARY, "--grant", "ledger-0:account=own", "--", *python(
    f"import perdure; perdure.Ledger.open('ledger-0').transfer_once({KEY!r}, 'own', 'own', 1)"))
paid = attempt("ledger", "transfer", "firm", "carrier", 100, "--key", "invoice")
verdict(paid.returncode == 0, said(paid))
