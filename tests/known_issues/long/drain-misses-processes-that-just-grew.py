#!/usr/bin/python3
"""Eight jobs grow until they need all four nodes, and one node is drained at once. Right: the drain
does not give 0. It is a race, so five sites try. CONTROL=1 leaves the nodes time to weigh them."""

import re
import time

from known_case import (CONTROL, attempt, kill, need, perdure, python, reach, read, said, start,
                        use, verdict, write)

GROWER = """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("ready")
signal.sigwait([signal.SIGUSR1])
held = b"x" * (30 << 20)
print("grown")
while True: time.sleep(0.5)
"""
for turn in range(5):
    described = use(f"site-{turn}") + "/site.toml"
    perdure("up", "--nodes", 4, "--storage", 0, "--queue", 0, "--ledger", 0, "--only", "names-0")
    perdure("down")
    text = re.sub(r"(?m)^shards = .*", "shards = 4", read(described))
    write(described, text.replace("[[machine]]", "[[machine]]\nmemory_mib = 80"))
    perdure("up")
    start("plan", python(GROWER), "--count", 8)
    for number in range(8):
        reach(f"plan-{number}")
    time.sleep(0.4 * turn)
    perdure("kill", "--signal", "USR1", "--yes", "plan-*")
    for number in range(8):
        reach(f"plan-{number}", "grown")
    perdure("checkpoint", "plan-*")
    time.sleep(5 if CONTROL else 0)
    done = attempt("drain", "rack-3", "--yes", "--timeout", 8)
    if done.returncode == 0:
        break
    need("waits for memory" in said(done), said(done))
    kill()
verdict(done.returncode != 0, f"drain gave {done.returncode}: {said(done)}")
