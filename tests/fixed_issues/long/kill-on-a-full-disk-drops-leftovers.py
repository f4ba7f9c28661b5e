#!/usr/bin/python3
"""A job's private file is in a completed checkpoint. The node's disk fills, the job is killed, and
room is made. Right: `leftovers` has the file. CONTROL=1 leaves the disk free."""

import os
import shutil
import time

from known_case import (CONTROL, ONLY_STORAGE, SITE, attempt, need, perdure, python, reach, said,
                        sh, start, state, until, verdict)

node = SITE + "/node-0"
os.makedirs(node)
sh("mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", node)
perdure("up", *ONLY_STORAGE)
start("job", python("""
open("/tmp/result", "w").write("hours of work" + os.urandom(2 << 20).hex())
print("ready")
time.sleep(999)
"""))
reach("job")
perdure("checkpoint", "job")


def fill():
    """It fails if the node takes more than that MiB meanwhile."""
    with open(node + "/filler", "w") as filler:
        try:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node).free - (1 << 20))
        except OSError:
            return False
    return True


need(CONTROL or until(fill), "the disk could not be filled")
time.sleep(4)

killed = attempt("kill", "job", timeout=60)
if not CONTROL:
    os.remove(node + "/filler")
time.sleep(6)

left = attempt("leftovers", "job")
words = said(killed) + str(state("job").get("reason") or "")
verdict("hours of work" in left.stdout,
        f"kill gave {killed.returncode}; it and ps said {words!r}; leftovers said {left.stderr!r}")
