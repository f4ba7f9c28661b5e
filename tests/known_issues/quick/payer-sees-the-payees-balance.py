#!/usr/bin/python3
"""A program may pay into an account, but not read it. Right: the transfer's result does not tell
it that account's balance. CONTROL=1 asks for the balance after paying, and ignores the result."""

from known_case import CONTROL, LIBRARY, ONLY_LEDGER, perdure, python, said, verdict

JOB = f"""
import perdure
ledger = perdure.Ledger.open("ledger-0")
result = ledger.transfer("firm", "carrier", 100)
try: print(ledger.balance("carrier") if {CONTROL} else result)
except OSError as error: print(error)
"""
perdure("up", *ONLY_LEDGER)
perdure("ledger", "open", "firm", 1000)
perdure("ledger", "open", "carrier", 73519)
grants = ["--grant", "ledger-0:account=firm", "--grant", "ledger-0:payee=carrier"]
text = said(perdure("run", *LIBRARY, *grants, "--", *python(JOB)))
verdict("73619" not in text, "the payer saw: " + text)
