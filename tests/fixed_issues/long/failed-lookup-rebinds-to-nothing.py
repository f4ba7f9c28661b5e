#!/usr/bin/python3
"""Right: `server rebind` of a replicated server with an empty folder goes on from the best copy, or
fails. It never gives 0 and leaves the server empty while the nodes have sound copies. One lookup of
the folder's `server.db`, which does not exist, fails with EIO. Each lookup is tried in turn. Needs
strace. UNPIN=1 lists the server under `pinned` first. HOW=empty has no fault, but a `server.db` of
0 bytes, as `sqlite3` leaves one. CONTROL=1 has neither. """

import os
import subprocess

from operator_case import (
    CONTROL,
    PERDURE,
    TMP,
    case,
    main,
    open_accounts,
    perdure,
    said,
    use,
    verdict,
)


@main
def run():
    folder, is_empty = use("site") + "/ledger-0", os.environ.get("HOW") == "empty"
    perdure("up", "--nodes", 4, "--racks", 4, "--storage", 0, "--queue", 0)
    open_accounts()
    perdure("ledger", "transfer", "customer", "carrier", 1, "--memo", "confirmed")
    plain = open(case.SITE + "/site.toml").read()
    for number in range(1, 9):
        perdure("down", "--only", "ledger-0")
        if os.environ.get("UNPIN") == "1":
            open(case.SITE + "/site.toml", "w").write("pinned = true\n" + plain)
        fault = [
            "strace",
            "-o",
            TMP + "/trace",
            "-P",
            folder + "/server.db",
            "-e",
            "trace=access",
            "-e",
            f"inject=access:error=EIO:when={number}",
        ]
        if is_empty and not CONTROL:
            open(folder + "/server.db", "w").close()
        done = subprocess.run(
            [
                *fault * (not CONTROL and not is_empty),
                PERDURE,
                "server",
                "rebind",
                "ledger-0",
                "--dir",
                case.SITE,
            ],
            text=True,
            capture_output=True,
            timeout=100,
        )
        if done.returncode:
            if is_empty:
                os.unlink(folder + "/server.db")
            perdure("server", "rebind", "ledger-0")
        perdure("up")
        if "confirmed" not in perdure("ledger", "entries").stdout:
            perdure("down", "--only", "ledger-0")
            perdure("server", "rebind", "ledger-0")
            perdure("up")
            again = (
                "brings them back"
                if "confirmed" in perdure("ledger", "entries").stdout
                else "does not bring them back"
            )
            verdict(
                False,
                f"the ledger has lost all its entries at try {number}, and another rebind {again}. The rebind gave {done.returncode}: {said(done)}",
            )
        if os.environ.get("UNPIN") == "1":
            open(case.SITE + "/site.toml", "w").write(plain)
            perdure("server", "replicate", "ledger-0")
    verdict(True, "the ledger kept its entries through 8 rebinds")
