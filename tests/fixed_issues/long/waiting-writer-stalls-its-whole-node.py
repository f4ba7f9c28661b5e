#!/usr/bin/python3
"""Right: on a full storage server only the writer waits. Other processes read on, and can remove
files to make room. `dd` writes to a mount when a large file fills the server's disk, so its
buffered writes wait. A shell script on the same node then reads a small file 300 times, and removes
the large one. It must finish within 40 s. With CONTROL=1 the script runs on another node. Needs
root."""

import os
import subprocess
import time

from limits_world import (
    CONTROL,
    four,
    lay_out,
    lines,
    machines,
    names_by_machine,
    perdure,
    start,
    state,
    unable,
    until,
    verdict,
)

lay_out([*four(), ["storage-0"]], "pinned = true")
there, here = sorted(names_by_machine(16).values(), key=len)[-2:]
writer, cleaner = here[0], there[0] if CONTROL else here[1]
files, mount = machines[4].folder + "/storage-0/files", ("--mount", "/m=storage-0")
perdure("storage", "put", "-", "/small", text="hello\n", check=True)
start(writer, "/bin/dd", "if=/dev/zero", "of=/m/output", "bs=4k", "count=200000", options=mount)
until(
    lambda: os.path.exists(files + "/output") and os.path.getsize(files + "/output") > 8 << 20,
    step=0.01,
) or unable("dd wrote nothing")
subprocess.run(["fallocate", "-l", "5G", files + "/large"], stderr=subprocess.DEVNULL)
time.sleep(3)
size = os.path.getsize(files + "/output")
time.sleep(3)
size == os.path.getsize(files + "/output") and state(writer)["state"] == "running" or unable(
    f"dd does not wait: {state(writer)}"
)
start(
    cleaner,
    "/bin/sh",
    "-c",
    "i=0; while [ $i -lt 300 ]; do read word < /m/small; i=$((i + 1)); echo read $i; done; rm /m/large; echo removed",
    options=mount,
)
is_done = until(lambda: lines(cleaner, "removed"), 40, 1)
verdict(
    bool(is_done),
    f"the script read the file {len(lines(cleaner, 'read'))} times, and "
    + ("removed the large one" if is_done else "then hung: " + perdure("ps", "--stuck").stdout),
)
