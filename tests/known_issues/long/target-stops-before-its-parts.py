#!/usr/bin/python3
"""install.md: "`systemctl stop perdure.target` checkpoints a machine's processes and stops its
parts". Right: once it has returned, as with `perdure down`, no part runs, so the operator may
copy the folders or cut the power. CONTROL=1 names the parts' units too."""
from systemd_world import CONTROL, install, machines, need, until, verdict

install()
first = machines[0]
first.as_user(
    """perdure run --detach --name solver --count 4 --checkpoint-every 600 -- python3 -uc 'import os, random, time
state = random.randbytes(100 << 20); print("ready"); time.sleep(1000)'"""
)
need(
    until(
        lambda: first.as_user("for n in 0 1 2 3; do perdure logs solver-$n; done").stdout.count(
            "ready"
        )
        == 4,
        90,
    ),
    "the programs did not start",
)
left = first.as_root(
    "systemctl stop perdure.target"
    + " 'perdure-*'" * CONTROL
    + "; pgrep -af '^perdure (node|down)'"
).stdout
verdict(not left, f"when `systemctl stop` had returned, these still ran: {left or 'none'}")
