#!/usr/bin/python3
"""Right: a failover of a replicated server makes a call wait, and not time out, however slow the
disks are. Programs make transfers with a timeout of 2 s. The disks of the ledger's standbys are
slow: a write waits up to 1 s. The ledger's machine then loses its power, up to three times. No
call may time out. With CONTROL=1 a standby loses it, so commits are as slow but nothing fails
over. Needs root."""
import threading
import time
from promises_world import (
    CONTROL,
    began,
    found,
    machines,
    perdure,
    primary,
    python,
    unable,
    until,
    verdict,
    whole,
)

found(4, names=("ledger-0",))
NAMES = [f"payer-{n}" for n in range(8)]
for name in NAMES:
    python(
        name,
        """
import errno, sys, time, perdure
ledger, name = perdure.Ledger.open("ledger-0"), sys.argv[1]
ledger.open_account(name, 10**9), ledger.open_account(name + "-out")
while True:
    began, call = time.time(), ledger.start_transfer(name, name + "-out", 1)
    try:
        call.wait(2)
    except OSError as error:
        if error.errno != errno.ETIMEDOUT:
            raise
        print("timeout", time.time())
        call.wait()
    print("paid", time.time(), time.time() - began)
    time.sleep(0.1)
""",
        "--grant",
        "ledger-0",
        arguments=[name],
    )


def lines(name, word):
    return [
        list(map(float, line.split()[1:]))
        for line in perdure("logs", name).stdout.split("\n")[:-1]
        if line.startswith(word)
    ]


until(lambda: all(lines(name, "paid") for name in NAMES)) or unable("the programs did not start")


def slow_down(machine, is_mended):
    while not is_mended.is_set():
        machine.stall(True)
        time.sleep(1)
        machine.stall(False)


for attempt in range(1, 4):
    owner, is_mended = primary("ledger-0"), threading.Event()
    victim = machines[owner.n - 2] if CONTROL else owner
    brakes = [
        threading.Thread(target=slow_down, args=[m, is_mended], daemon=True)
        for m in machines
        if m not in (owner, victim)
    ]
    [brake.start() for brake in brakes]
    time.sleep(2)
    victim.unplug()
    time.sleep(22)
    is_mended.set()
    [brake.join() for brake in brakes]
    mended = time.time()
    until(
        lambda: all(any(line[0] > mended for line in lines(name, "paid")) for name in NAMES), 40
    ) or verdict(False, "a call still waits 40 s after the disks were mended")
    timeouts = sum(len(lines(name, "timeout")) for name in NAMES)
    if timeouts or attempt == 3 or time.time() > began + 140:
        break
    victim.power_off(), victim.power_on()
    until(whole, 40, 0.5) or unable("the site did not become whole again")
longest = max(line[1] for name in NAMES for line in lines(name, "paid"))
verdict(
    not timeouts,
    f"{timeouts} calls timed out in {attempt} power cuts. The longest call took {longest:.1f} s",
)
