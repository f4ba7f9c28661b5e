#!/usr/bin/python3
"""A new program's only write is a transfer that the ledger refuses, and it then fails. Right: it
has changed nothing, so the old program carries on. CONTROL=1 only reads a balance."""

from known_case import CONTROL, WORKER, attempt, need, perdure, python, reach, said, start, verdict

STEP = "balance('nobody')" if CONTROL else "transfer('nobody', 'carrier', 1)"
OLD = "import perdure\nprint('ready')\nwhile True: perdure.upgrade_point(); time.sleep(0.05)"
perdure("up")
start("p", python(OLD), *WORKER)
reach("p")
done = attempt("upgrade", "p", "--watch", 3600, "--",
               *python(f"import perdure\nperdure.Ledger.open('ledger-0').{STEP}"))
need(done.returncode == 1, "the upgrade did not fail")
verdict("carries on" in done.stderr, said(done))
