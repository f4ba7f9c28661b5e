#!/usr/bin/python3
"""A kill keeps a process's private files. A program saves a result in /tmp, and then fills its
`--disk` with output, which is a common reason to kill it. `perdure leftovers` must give the result.
No part is killed. CONTROL=1 pauses the process before the kill."""

import io
import subprocess
import tarfile

from process_case import (
    CONTROL,
    PERDURE,
    SITE,
    await_word,
    give_up,
    logs,
    perdure,
    small_site,
    start,
    state,
    until,
    verdict,
)

small_site()
start(
    "case",
    [
        "/bin/sh",
        "-c",
        "seq 5000 > /tmp/result; echo ready; yes | head -c 2000000; touch /tmp/full; sleep 1000",
    ],
    "--disk",
    "1MiB",
)
await_word("case")
if not until(lambda: "reached their limit" in logs("case")):
    give_up("the output never reached its limit")
if CONTROL:
    perdure("pause", "case")
perdure("kill", "case")
archive = subprocess.run([PERDURE, "leftovers", "case", "--dir", SITE], capture_output=True)
try:
    kept = tarfile.open(fileobj=io.BytesIO(archive.stdout)).extractfile("tmp/result").read()
except (tarfile.TarError, KeyError):
    kept = b""
verdict(
    kept.split() == [b"%d" % n for n in range(1, 5001)],
    f"{len(kept)} bytes of the result are kept; ps says: {state('case').get('reason')}",
)
