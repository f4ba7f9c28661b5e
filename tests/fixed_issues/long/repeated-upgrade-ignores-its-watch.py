#!/usr/bin/python3
"""Right: `upgrade --watch 30` gives 0 only if the new program has run for 30 s, or else refuses the
option. A program that fails after 5 s with no change gives way to the old one. An earlier `upgrade`
to the same program, with the default watch, was interrupted before the upgrade point. CONTROL=1
leaves it out. """

import os
import signal
import time

from operator_case import (
    CONTROL,
    LIBRARY,
    PYTHON,
    launch,
    logs,
    main,
    need,
    perdure,
    start,
    state,
    until,
    use,
    verdict,
)

OLD = """
import os, time, perdure
print("ready", flush=True)
while True:
    time.sleep(0.1)
    if os.path.exists("/m/point"):
        perdure.upgrade_point()
"""
NEW = [PYTHON, "-c", "import time; time.sleep(5); exit(3)"]


@main
def run():
    use("site")
    perdure("up", "--nodes", 1)
    start("worker", [PYTHON, "-c", OLD], *LIBRARY, "--mount", "/m=storage-0")
    need(until(lambda: "ready" in logs("worker"), 60), "the worker did not start")
    if not CONTROL:
        first = launch("upgrade", "worker", "--", *NEW)
        need(until(lambda: state("worker").get("upgrade") == "asked"), "no upgrade was asked for")
        first.send_signal(signal.SIGINT)
        first.wait()
    second = launch(
        "upgrade",
        "worker",
        "--watch",
        30,
        *["--skip-same"] * (os.environ.get("SKIP") == "1"),
        "--",
        *NEW,
    )
    time.sleep(3)
    perdure("storage", "mkdir", "/point")
    began = time.monotonic()
    told = " ".join(second.communicate(timeout=90)[0].split())
    took = time.monotonic() - began
    time.sleep(6)
    now = state("worker")
    verdict(
        second.returncode != 0,
        f"`upgrade --watch 30` gave {second.returncode} after {took:.0f} s ({told}). The worker is {now['state']}, status {now['exit_status']}",
    )
