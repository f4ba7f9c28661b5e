#!/usr/bin/python3
"""One program, with four threads, looks at a file on a network share of its host, and the share's
server goes away. Right: only that program waits. The node's other programs, which never touch the
share, go on, and so do `run` and `journal`. With CONTROL=1 the share stays. Needs root and
/dev/fuse."""

import time

from promises_world import (
    CONTROL,
    ask,
    each,
    found,
    perdure,
    python,
    say,
    state,
    unable,
    until,
    verdict,
)
from core_share import Share

share = Share("/mnt")
found(4, ["ledger-0"])
OTHER = "import time\nwhile True: open('/etc/passwd').close(); print(time.time()); time.sleep(0.2)"
python(
    "reader",
    """import os, threading, time
def look():
    while True: print(os.path.getsize('/mnt/rates'), 'bytes'); time.sleep(0.2)
for _ in range(4): threading.Thread(target=look).start()""",
)
for n in range(16):
    python(f"other-{n}", OTHER)
if not until(lambda: "bytes" in perdure("logs", "reader").stdout):
    unable("the program cannot read the share: " + perdure("logs", "reader").stderr)
node = state("reader")["node"]
neighbours = [p["name"] for p in ask("ps", "other-*")["processes"] if p["node"] == node]
if not neighbours or not until(lambda: all(perdure("logs", name).stdout for name in neighbours)):
    unable("it has no running neighbours")
share.away = not CONTROL
time.sleep(10)
say("kill:", perdure("kill", "reader").returncode)
time.sleep(15)

since, still, mute = time.time() - 10, [], []


def look(name):
    done = perdure("logs", name, timeout=10)
    if done.returncode:
        mute.append(name)
    elif float(done.stdout.split()[-1]) < since:
        still.append(name)


each(look, neighbours)
say(perdure("ps", "--stuck").stdout, perdure("status").stdout.split("\n\n", 1)[-1])
started = (
    perdure(
        "run", "--replace", "--name", neighbours[0], "--", "/bin/echo", "hello", timeout=15
    ).returncode
    == 0
)
share.away = False
say(
    "they go on once the share is back:",
    bool(
        until(
            lambda: all(
                float(perdure("logs", name).stdout.split()[-1]) > time.time() - 2
                for name in neighbours[1:]
            )
        )
    ),
)
verdict(
    not still and not mute and started,
    f"15 s after the share's only user was killed, of {len(neighbours)} other programs on {node} {len(still)} stand still and {len(mute)} show no logs; a new program there {'runs' if started else 'does not start'}",
)
