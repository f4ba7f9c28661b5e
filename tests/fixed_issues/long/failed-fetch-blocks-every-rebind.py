#!/usr/bin/python3
"""Right: if `server rebind` fails for a passing disk error, its repeat finishes it. One `fsync` of
the server's folder fails while the fetched copy is moved into it. CONTROL=1 has no fault. Needs
strace. """

import subprocess

from operator_case import CONTROL, PERDURE, case, main, open_accounts, perdure, said, use, verdict


@main
def run():
    folder = use("site") + "/ledger-0"
    perdure("up", "--nodes", 4, "--racks", 4, "--storage", 0, "--queue", 0)
    open_accounts()
    for number in range(1, 7):
        perdure("down", "--only", "ledger-0")
        fault = [
            "strace",
            "-o",
            "/dev/null",
            "-P",
            folder,
            "-e",
            "trace=fsync",
            "-e",
            f"inject=fsync:error=EIO:when={number}",
        ]
        first = subprocess.run(
            [*fault * (not CONTROL), PERDURE, "server", "rebind", "ledger-0", "--dir", case.SITE],
            text=True,
            capture_output=True,
            timeout=100,
        )
        if first.returncode and perdure("server", "rebind", "ledger-0", check=False).returncode:
            third = perdure("server", "rebind", "ledger-0", check=False)
            verdict(
                False,
                f"after sync {number} had failed, the repeat failed too. A third try gave {third.returncode}: {said(third)}",
            )
        perdure("up")
    verdict(
        perdure("ledger", "balance", "customer").stdout.strip() == "1000000",
        "six rebinds were finished",
    )
