#!/usr/bin/python3
"""Limits of retention apply to a paused process. A program with a changing heap of 200 MiB has
threads that wake several times a second. It is paused, and given `--keep-output 8KiB`. At most half
as much again may then be kept. That is tried up to six times. No part is killed. CONTROL=1 leaves
the waking threads out, so that no timer comes due while the last checkpoint is written."""

import json
import time

from process_case import CONTROL, PYTHON, await_word, perdure, small_site, start, until, verdict

SOURCE = """
import os, signal, sys, threading, time
def beat(period):
    while True: time.sleep(period)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for n in range(int(sys.argv[1])): threading.Thread(target=beat, args=[0.05 * (n + 1)]).start()
for round in range(6):
    signal.sigwait([signal.SIGUSR1])
    for _ in range(500): print("x" * 999, flush=True)
    heap = os.urandom(200 << 20)
    print("ready", round, flush=True)
signal.sigwait([signal.SIGUSR1])
"""
small_site()
start(
    "case",
    [PYTHON, "-c", "print('up', flush=True)" + SOURCE, "0" if CONTROL else "20"],
    "--checkpoint-every",
    600,
)
await_word("case", "up"), time.sleep(1)


def kept():
    return json.loads(perdure("retain", "case", "--json").stdout)["processes"][0]["output_bytes"]


for round in range(6):
    perdure("kill", "-s", "USR1", "case")
    await_word("case", f"ready {round}")
    perdure("pause", "case")
    perdure("retain", "case", "--keep-output", "8KiB")
    if not until(lambda: kept() <= 16 << 10, 15):
        verdict(
            False,
            f"after pause {round + 1} the process keeps {kept()} bytes of output, with a limit of 8192",
        )
    perdure("retain", "case", "--keep-output", "all")
    perdure("resume", "-d", "case")
verdict(True, "the limit applied in all six pauses")
