#!/usr/bin/python3
"""Right: if `server rebind` is interrupted and nothing else happens, its repeat finishes it. The
server then serves the backup that the operator put in its folder. The command is killed just after
it has saved its file `unfinished`. CONTROL=1 lets it finish. Needs strace. """

import os
import shutil
import signal
import subprocess

from operator_case import (
    CONTROL,
    PERDURE,
    TMP,
    case,
    main,
    need,
    open_accounts,
    ours,
    perdure,
    said,
    until,
    use,
    verdict,
)


@main
def run():
    folder = use("site") + "/ledger-0"
    perdure("up", "--nodes", 4, "--racks", 4, "--storage", 0, "--queue", 0)
    open_accounts()
    perdure("ledger", "transfer", "customer", "carrier", 1, "--memo", "good")
    perdure("down", "--only", "ledger-0")
    perdure("server", "back-up", "ledger-0", TMP + "/backup")
    perdure("up")
    perdure("ledger", "transfer", "customer", "carrier", 999, "--memo", "unwanted")
    perdure("down", "--only", "ledger-0")
    shutil.rmtree(folder)
    subprocess.run(["cp", "-a", TMP + "/backup", folder], check=True)
    told = []
    if CONTROL:
        perdure("server", "rebind", "ledger-0")
    else:
        # Every sync of the folder takes 0.3 s, as on a slow disk. That only makes the moment easy to hit.
        slow = [
            "strace",
            "-o",
            "/dev/null",
            "-P",
            folder,
            "-e",
            "trace=fsync",
            "-e",
            "inject=fsync:delay_exit=300000",
        ]
        tracer = subprocess.Popen(
            [*slow, PERDURE, "server", "rebind", "ledger-0", "--dir", case.SITE]
        )
        ours.append(tracer)
        need(until(lambda: os.path.exists(folder + "/unfinished")), "the rebind did not begin")
        os.kill(
            int(open(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read().split()[0]),
            signal.SIGKILL,
        )
        need(tracer.wait() != 0, "the rebind ended too soon")
        repeat = perdure("server", "rebind", "ledger-0", check=False)
        told.append(f"the repeat gave {repeat.returncode}: {said(repeat)}")
        if repeat.returncode:
            told.append(
                f"A third try gave {perdure('server', 'rebind', 'ledger-0', check=False).returncode}"
            )
    perdure("up")
    entries = perdure("ledger", "entries").stdout
    is_backup = "good" in entries and "unwanted" not in entries
    verdict(
        is_backup and len(told) < 2,
        f"the ledger {'serves' if is_backup else 'does not serve'} the backup. " + ". ".join(told),
    )
