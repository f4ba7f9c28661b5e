#!/usr/bin/python3
"""Right: `restart --failed` restarts only processes whose status is not 0. So of two such commands,
only one reruns a job that succeeds at its second try. Two commands run side by side, as from an
operator and a timer. The first has to wait for a frozen node, which holds only other jobs.
CONTROL=1 runs them one after the other, with the same freeze. """

import os
import signal
import time

from operator_case import (
    CONTROL,
    LIBRARY,
    PYTHON,
    launch,
    main,
    need,
    open_accounts,
    parts,
    perdure,
    start,
    state,
    use,
    verdict,
)

JOB = """
import os, perdure
perdure.Ledger.open("ledger-0").transfer("customer", "carrier", 1, "invoice-" + os.environ["PERDURE_INDEX"])
"""


@main
def run():
    use("site")
    perdure("up", "--nodes", 4, "--racks", 4, "--storage", 0, "--queue", 0)
    start("job", [PYTHON, "-c", JOB], *LIBRARY, "--grant", "ledger-0", "--count", 12)
    need(
        perdure("wait", "job-*", check=False).returncode == 1, "the jobs did not fail"
    )  # The accounts do not exist yet.
    open_accounts()
    nodes = {f"job-{n}": state(f"job-{n}")["node"] for n in range(12)}
    host = parts()["ledger-0"]["machine"].replace("machine", "node")
    rows = [row.split() for row in perdure("status").stdout.splitlines()]
    host = next((row[2] for row in rows if row[1:2] == ["ledger-0"]), host)
    frozen = next(node for node in nodes.values() if node != host)
    job = next(name for name, node in nodes.items() if node != frozen)
    pid = parts()[frozen]["pid"]
    if CONTROL:
        perdure("restart", "--failed", job)
        perdure("wait", job)
    os.kill(pid, signal.SIGSTOP)
    every = launch("restart", "--failed", "--yes", *nodes)
    if not CONTROL:
        time.sleep(float(os.environ.get("GAP", 0.3)))
        perdure("restart", "--failed", job)
    told = every.communicate(timeout=90)[0]
    os.kill(pid, signal.SIGCONT)
    perdure("wait", "job-*")
    count = perdure("ledger", "entries").stdout.count(f'"invoice-{job[4:]}"')
    verdict(count == 1, f"{job} was paid {count} times. The slower command said: {told}")
