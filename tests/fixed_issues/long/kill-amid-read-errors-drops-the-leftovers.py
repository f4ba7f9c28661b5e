#!/usr/bin/python3
"""On a site of one node, a program writes its result to its private /tmp after its last checkpoint.
The node crashes, and its disk then fails reads of the blobs. The operator kills the process, which
cannot resume. 40 s later reads work again. The disk has lost nothing. Right: `perdure leftovers`
then has the result. With CONTROL=1 no read fails. Needs root, /dev/fuse and g++."""

import glob
import time

from core_world import (
    CONTROL,
    found,
    machines,
    perdure,
    python,
    say,
    state,
    unable,
    until,
    verdict,
    whole,
)

found(1, ["queue-0"])
m = machines[0]
python(
    "planner",
    """
import os, signal, time
memory = os.urandom(8 << 20)
signal.signal(signal.SIGUSR1, lambda *_: (open("/tmp/result", "w").write("the plan"), print("written")))
print("ready")
while True:
    time.sleep(1000)
""",
)
until(lambda: "ready" in perdure("logs", "planner").stdout)
perdure("checkpoint", "planner", check=True), perdure(
    "kill", "--signal", "USR1", "planner", check=True
)
if not until(lambda: "written" in perdure("logs", "planner").stdout, 10, 0.02):
    unable("it does not write its result")
m.hold(m.node), time.sleep(0.5)
m.fail_reads(
    0 if CONTROL else 3, glob.glob(f"{m.folder}/{m.node}/store/blobs-*.data")
), m.forget_cache(), m.release()
time.sleep(3)
say("before the kill:", state("planner").get("state"), state("planner").get("reason"))
say("kill:", perdure("kill", "planner", timeout=5).returncode)
time.sleep(40)
m.fail_reads(0), time.sleep(3), m.hold(m.node), m.release(), until(whole), time.sleep(3)
done = perdure("leftovers", "planner")
verdict(
    "result" in done.stdout,
    f"`leftovers` gives {done.returncode}, {done.stderr.strip() or 'an archive'}, and `ps` says {state('planner').get('reason')!r}",
)
