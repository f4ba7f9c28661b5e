#!/usr/bin/python3
"""Right: after `perdure up --except ledger-0` has given 0, that ledger does not serve, also on a
site that has just been restored. CONTROL=1 gives the same command to the original site, after a
`down`. """

import time

from operator_case import (
    CONTROL,
    TMP,
    logs,
    main,
    open_accounts,
    perdure,
    said,
    start_payer,
    use,
    verdict,
)


@main
def run():
    use("site")
    perdure("up", "--nodes", 4, "--racks", 4, "--storage", 0, "--queue", 0)
    open_accounts()
    start_payer()
    perdure("backup", TMP + "/backup")
    perdure("down")
    if not CONTROL:
        use("restored")
        perdure("restore", TMP + "/backup")
    done = perdure("up", "--except", "ledger-0", check=False)
    if done.returncode:
        verdict(True, "it was refused: " + said(done))
    time.sleep(2)
    before = logs("pay").count("entry")
    time.sleep(3)
    paid = logs("pay").count("entry") - before
    verdict(
        paid == 0,
        f"the ledger confirmed {paid} payments in 3 s, after `up --except ledger-0` had said: {said(done)}",
    )
