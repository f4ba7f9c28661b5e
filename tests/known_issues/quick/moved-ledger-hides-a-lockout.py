#!/usr/bin/python3
"""Right: `key use` and `key retire` refuse while a machine is down and lacks the new key, unless
--without names it. machine-1 is stopped, and its PostgreSQL ledger is moved to machine-0 as
servers.md shows. CONTROL=1 does not move it."""
from rights_machines import (
    CONTROL,
    at,
    launch,
    machines,
    main,
    need,
    on,
    postgres,
    said,
    until,
    verdict,
)


@main
def run():
    url = postgres() + "&password=stand-in-password"
    machines(
        "node-0 names-0 etcd-0 coordinator-0",
        "ledger-0 queue-0",
        rest=f'[postgres]\nledger-0 = "{url}"',
    )
    on(0, "ledger", "open", "firm", 5)
    on(1, "down", "--machine", "machine-1")
    if not CONTROL:
        at(0)
        launch("serve", "ledger", "--name", "ledger-0", "--machine", "machine-0", "--postgres", url)
        need(
            until(lambda: on(0, "ledger", "balance", "firm", check=False).stdout == "5\n", 60),
            "the ledger did not move",
        )
    on(0, "key", "add")
    for step in "use", "retire":
        done = on(0, "key", step, check=False)
        print(f"key {step} gave {done.returncode}: {said(done)}")
        if done.returncode:
            need("machine-1" in done.stderr or "queue-0" in done.stderr, said(done))
            verdict(True, f"key {step} refused")
    back = on(1, "up", "--machine", "machine-1", "--only", "queue-0", "--timeout", 10, check=False)
    verdict(
        False,
        (
            "`key use` and `key retire` gave 0 with no warning, and `up` on machine-1 then gave"
            f" {back.returncode}: {said(back)[:110]}"
        ),
    )
