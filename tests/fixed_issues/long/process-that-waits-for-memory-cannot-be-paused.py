#!/usr/bin/python3
"""`perdure pause` pauses a process that waits for memory, as the site's own warning advises. Four
processes hold 200 MiB each. Their node crashes and comes back with room for one, as when a rack is
lost and the others are full. Each has printed a line since its checkpoint. Then those that wait are
paused. CONTROL=1 leaves the node its memory, and pauses all."""

import json
import subprocess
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
    verdict,
)

SOURCE = """
import os, signal, time
heap, resumed = os.urandom(200 << 20), os.open("/perdure/resumed", os.O_RDONLY)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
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
for name in waiting:
    try:
        perdure("pause", name, timeout=20)
    except subprocess.TimeoutExpired:
        verdict(
            False, f"pause has not ended in 20 s: {perdure('ps', name).stdout.splitlines()[-1]}"
        )
verdict(True, f"{len(waiting)} are paused")
