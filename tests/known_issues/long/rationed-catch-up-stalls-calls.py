#!/usr/bin/python3
"""Right: a process runs while three of its shard's four nodes are sound, and its calls end within
30 s. One machine is off while a process grows by 1,600 MiB. It returns, and then the disk of
another stalls. So commits need the first, which must catch up as fast as it can. With CONTROL=1
the other machine loses its power instead, which is the worse fault. Needs root, and 12 GiB of
memory."""
import re
import time
from promises_world import (
    CONTROL,
    LOGS,
    found,
    machines,
    perdure,
    primary,
    python,
    state,
    unable,
    until,
    verdict,
)

found(4, names=("ledger-0",))
python(
    "planner",
    """
import random, signal, time, perdure
heap, ledger = [], perdure.Ledger.open("ledger-0")
ledger.open_account("firm", 10**9), ledger.open_account("staff")
def grow(*_):
    heap.extend(random.randbytes(1 << 20) for _ in range(1600))
    print("grown")
signal.signal(signal.SIGUSR1, grow)
while True:
    began = time.time()
    ledger.transfer("firm", "staff", 1)
    print("paid", began, time.time())
    time.sleep(0.2)
""",
    "--grant",
    "ledger-0",
    "--memory",
    "3G",
)


def said(word):
    return [
        line.split()[1:]
        for line in perdure("logs", "planner").stdout.split("\n")[:-1]
        if line.startswith(word)
    ]


until(lambda: said("paid")) or unable("the program did not start")
busy = {state("planner")["node"], primary("ledger-0").node}
first, second = [m for m in machines if m.node not in busy][:2]
first.power_off()
perdure("kill", "--signal", "USR1", "planner", check=True)
until(lambda: said("grown"), 60) or unable("the program did not grow")
perdure("checkpoint", "planner", check=True, timeout=60)
first.power_on()
time.sleep(3)
struck = time.time()
second.power_off() if CONTROL else second.stall(True)


def spans():
    return [float(end) - float(start) for start, end in said("paid") if float(end) > struck]


until(lambda: len(spans()) > 50, 100, 1) or verdict(
    False, "calls still wait 100 s after the second fault"
)
second.stall(False)
longest = max(spans())
time.sleep(2)
spells = re.findall(r"(\d+) MiB, from other nodes in (\d+) ms", open(f"{LOGS}/{first.node}").read())
verdict(
    longest < 30,
    (
        f"the longest transfer took {longest:.1f} s, with three sound nodes of four."
        f" {first.node} fetched {sum(int(size) for size, _ in spells)} MiB in {len(spells)} spells,"
        f" which took {sum(int(ms) for _, ms in spells) / 1000:.1f} s in all"
    ),
)
