#!/usr/bin/python3
"""A child takes a job, names it on its standard error, which is a temporary file, and exits
with 3. Its parent pays for the job. Right: a second worker cannot pay it again. CONTROL=1 exits
with 0."""

from known_case import (CONTROL, WORKER, ended, logs, need, open_accounts, payments, perdure,
                        python, start, verdict)

CHILD = f"""
import perdure, sys
print("job", perdure.Queue.open("queue-0", "jobs").take(2).body.decode(), file=sys.stderr)
sys.exit({0 if CONTROL else 3})
"""
PARENT = f"""
import perdure, subprocess, tempfile
log = tempfile.NamedTemporaryFile("w+")
subprocess.run([sys.executable, "-c", {CHILD!r}], stderr=log)
words = open(log.name).read()
if words.startswith("job "):
    perdure.Ledger.open("ledger-0").transfer("firm", "carrier", 100, words.split()[1])
"""
perdure("up", "--nodes", 1)
open_accounts()
perdure("queue", "enqueue", "jobs", "invoice-17")
for name in "first", "second":
    start(name, python(PARENT), *WORKER)
    need(ended(name) == "", logs(name))
need(payments(), "nothing was paid")
verdict(payments() == ["invoice-17"], f"the ledger has {payments()}")
