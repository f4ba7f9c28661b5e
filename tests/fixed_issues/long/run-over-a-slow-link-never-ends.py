#!/usr/bin/python3
"""Right: a command over a slow link takes longer, and ends. One that cannot succeed fails, and says
why. The site is sound, but the operator's own machine sends at 5 Mbit/s. `perdure run` uploads a
bundle of 8 MiB, which that link carries in 14 s. It must succeed within 75 s. With CONTROL=1
`perdure storage put` sends the same file over the same link. RATE sets the rate, and COUNT the
processes. With OUTPUT=1 the nodes send at that rate, and `perdure logs` fetches 8 MiB. Needs
root."""

import json
import os
import subprocess
import time

from limits_world import (
    CONTROL,
    PERDURE,
    TMP,
    four,
    lay_out,
    machines,
    perdure,
    sh,
    slow_link,
    verdict,
)

RATE, OUTPUT = float(os.environ.get("RATE", 5)), os.environ.get("OUTPUT") == "1"
lay_out(four("storage-0"))
os.mkdir(TMP + "/bundle")
with open(TMP + "/bundle/map", "wb") as file:
    file.write(os.urandom(8 << 20))
if OUTPUT:
    perdure(
        "run",
        "--detach",
        "--name",
        "plan",
        "--",
        "/bin/head",
        "-c",
        8 << 20,
        "/dev/urandom",
        check=True,
    ), perdure("wait", "plan", check=True)
    time.sleep(6)
    [slow_link(machine, RATE) for machine in machines]
    words, links = ["logs", "plan"], [(machine.enter(), "eth0") for machine in machines]
else:
    sh(
        "tc",
        "qdisc",
        "add",
        "dev",
        "hub",
        "root",
        "tbf",
        "rate",
        f"{RATE}mbit",
        "burst",
        "16k",
        "latency",
        "50ms",
    )
    words, links = [
        "run",
        "--detach",
        "--name",
        "plan",
        "--count",
        os.environ.get("COUNT", 1),
        "--bundle",
        TMP + "/bundle",
        "--",
        "/bin/true",
    ], [([], "hub")]
if CONTROL:
    words = ["storage", "put", TMP + "/bundle/map", "/map"]
since = time.time()
with open(TMP + "/output", "wb") as output, open(TMP + "/errors", "w+") as errors:
    status = subprocess.call(
        ["timeout", "75", PERDURE, *map(str, words)],
        stdin=subprocess.DEVNULL,
        stdout=output,
        stderr=errors,
        cwd="/",
        env={**os.environ, "PERDURE_DIR": TMP + "/operator"},
    )
    said = errors.seek(0) or errors.read()[-300:]
carried = (
    sum(
        json.loads(sh(*prefix, "tc", "-s", "-j", "qdisc", "show", "dev", device))[0]["bytes"]
        for prefix, device in links
    )
    / 1e6
)
verdict(
    status == 0,
    f"`{words[0]}` "
    + ("had not ended" if status == 124 else f"gave status {status}")
    + f" after {time.time() - since:.0f} s, when the link had carried {carried:.0f} MB. "
    f"It had printed {os.path.getsize(TMP + '/output')} bytes, and said: {said or 'nothing'}",
)
