#!/usr/bin/python3
"""Limits of retention apply to a paused process. One has a log to replay after a crash, and is
paused while it waits for memory. It is then given `--keep-output 8KiB`. Right: at most half as much
again is kept. CONTROL=1 leaves the node its memory."""

import json
import time

from process_case import (
    CONTROL,
    PYTHON,
    SITE,
    await_word,
    crash,
    give_up,
    perdure,
    processes,
    racks,
    start,
    until,
    verdict,
)

SOURCE = """
import os, signal, time
heap, resumed = os.urandom(200 << 20), os.open("/perdure/resumed", os.O_RDONLY)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for _ in range(100): print("x" * 999, flush=True)
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
print("later", flush=True)
os.read(resumed, 64)
while True: time.sleep(0.003)
"""
racks(1, 2000)
for name in "abcd":
    start(name, [PYTHON, "-c", SOURCE], "--checkpoint-every", 3600)
    await_word(name)
    perdure("checkpoint", name)
    perdure("kill", "-s", "USR1", name)
    await_word(name, "later")
text = (
    open(SITE + "/site.toml")
    .read()
    .replace("memory_mib = 2000", f"memory_mib = {2000 if CONTROL else 330}")
)
open(SITE + "/site.toml", "w").write(text)
crash("node-0")
time.sleep(3)
waiting = [
    p["name"] for p in processes() if CONTROL or "waits for memory" in json.dumps(p)
] or give_up(f"none waits: {processes()}")
perdure("pause", waiting[0])
perdure("retain", waiting[0], "--keep-output", "8KiB")


def kept() -> int:
    return json.loads(perdure("retain", waiting[0], "--json").stdout)["processes"][0][
        "output_bytes"
    ]


verdict(until(lambda: kept() <= 16 << 10, 15), f"it keeps {kept()} bytes, with a limit of 8192")
