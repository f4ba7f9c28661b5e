#!/usr/bin/python3
"""A script's child waits for a file lock, whose server then goes down. The script gives up, and
kills the child. Right: `wait` returns, as under release 0.4.0, since the child held nothing.
CONTROL=1 leaves the server up."""

from known_case import CONTROL, SH_HEAD, SITE, kill, logs, perdure, reach, start, until, verdict, write

MOUNTS = ["--mount", "/m=storage-0", "--mount", "/other=storage-1", "--workdir", "/m"]
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
start("holder", ["sh", "-c", "flock /other/lock sh -c 'echo ready; sleep 1000'"], *MOUNTS)
reach("holder")
WAITER = "flock /other/lock true & sleep 3; hold; kill $!; wait $!; echo gave up"
start("job", ["bash", "-c", SH_HEAD + WAITER], *MOUNTS)
reach("job")
if not CONTROL:
    kill("storage-1")
write(SITE + "/storage-0/files/go", "")
verdict(until(lambda: "gave up" in logs("job"), 15), f"the job said {logs('job')!r}")
