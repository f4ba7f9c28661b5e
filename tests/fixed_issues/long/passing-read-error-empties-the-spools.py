#!/usr/bin/python3
"""A ledger takes a few transfers a second. Its primary's machine is lost with its disk, while the
other three disks fail reads of the standbys' spools for 5 s. Those disks lose nothing. LEVEL=4
fails three in four of all their reads instead, which strikes only some spools. Right: once reads
work again, the ledger serves every confirmed transfer. With CONTROL=1 no read fails. Needs root,
/dev/fuse and g++."""

import glob
import os
import threading
import time

from core_world import CONTROL, found, machines, perdure, primary, say, unable, until, verdict

found(int(os.environ.get("MACHINES", 4)), ["ledger-0"])
perdure("ledger", "open", "bank", 10**6, check=True), perdure(
    "ledger", "open", "shop", 0, check=True
)
paid, stop = [], []


def pay():
    while not stop:
        if perdure("ledger", "transfer", "bank", "shop", 1).returncode == 0:
            paid.append(1)
        time.sleep(0.1)


payer = threading.Thread(target=pay, daemon=True)
payer.start()
time.sleep(25)
lost = primary("ledger-0")
others = [m for m in machines if m != lost]


def spools():
    return [
        sum(map(os.path.getsize, glob.glob(f"{m.folder}/{m.node}/copies/*/copy-spool")))
        for m in others
    ]


stop.append(1), payer.join()
say(len(paid), "transfers are confirmed. Bytes in the standbys' spools:", spools())
if not all(spools()):
    unable("a standby has no spool")

for m in others:
    m.forget_cache()
    m.fail_reads(
        0 if CONTROL else int(os.environ.get("LEVEL", 3)),
        glob.glob(f"{m.folder}/{m.node}/copies/*/copy-spool"),
    )
lost.was_cut = True  # Its disk is lost, so it does not matter what it had flushed.
lost.power_off(), lost.wipe()
time.sleep(5)
for m in others:
    m.fail_reads(0)
say("reads work again. Bytes in the spools:", spools())
lost.power_on()


def balance():
    return (done := perdure("ledger", "balance", "shop")).returncode == 0 and done.stdout.split()[
        -1
    ]


if not (found_now := until(balance, 40, 1)):
    say(perdure("status").stdout.split("\n\n", 1)[-1])
    say(
        "rebind:",
        (done := perdure("server", "rebind", "ledger-0", on=machines[0], timeout=60)).returncode,
        done.stdout,
        done.stderr,
    )
    say("up:", perdure("up", "--only", "ledger-0", on=machines[0], timeout=40).returncode)
    verdict(
        False,
        f"the ledger never serves again. After a rebind it has {until(balance, 20, 1)} of {len(paid)} confirmed transfers",
    )
verdict(
    int(found_now) == len(paid), f"the ledger has {found_now} of {len(paid)} confirmed transfers"
)
