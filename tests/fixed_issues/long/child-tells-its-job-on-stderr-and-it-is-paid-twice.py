#!/usr/bin/python3
"""A child takes a job, names it on its standard error, which is a pipe to its parent, and exits.
The parent pays for the job. Right: the job is set aside or still taken, as programming.md says of a
child that has written to a pipe, so a second worker cannot pay it again. The control uses standard
output."""


from known_case import (
    CONTROL,
    WORKER,
    ended,
    logs,
    need,
    open_accounts,
    payments,
    perdure,
    python,
    start,
    verdict,
)

perdure("up", "--nodes", 1)
open_accounts()
perdure("queue", "enqueue", "jobs", "invoice-17")
stream = "stdout" if CONTROL else "stderr"
child = f"import perdure, sys; print(perdure.Queue.open('queue-0', 'jobs').take(2).body.decode(), file=sys.{stream})"
for name in "first", "second":
    start(
        name,
        python(
            f"""
import perdure, subprocess
done = subprocess.run([sys.executable, "-c", {child!r}], capture_output=True, text=True)
if done.returncode == 0: perdure.Ledger.open("ledger-0").transfer("firm", "carrier", 100, done.{stream}.strip())
"""
        ),
        *WORKER,
    )
    need(ended(name) == "", logs(name))
need(payments(), "nothing was paid")
verdict(payments() == ["invoice-17"], f"the ledger has {payments()}")
