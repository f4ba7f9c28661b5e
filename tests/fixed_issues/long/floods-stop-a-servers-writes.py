#!/usr/bin/python3
"""Eight processes write output without end to three machines with disks of 1,600 MiB, until all are
held. Right: a replicated storage server with large files still takes another. CONTROL=1 has no
floods. Needs root."""

import time

from promises_world import CONTROL, TMP, Machine, found, make_disk, perdure, sh, unable, verdict

COUNT = 8
Machine.wipe = lambda machine: make_disk(machine.image, "1600M")
found(3, ["storage-0"])
sh("sh", "-c", f"head -c 20M /dev/urandom > {TMP}/report")
perdure("storage", "put", TMP + "/report", "/old", check=True)
if not CONTROL:
    perdure("run", "--detach", "--name", "hog", "--count", COUNT, "--", "cat", "/dev/urandom",
            check=True)
    held_since, end = time.time(), time.time() + 170
    while time.time() < held_since + 15:
        if time.time() > end:
            unable("the floods were never all held")
        if perdure("ps", "--stuck").stdout.count("waits for disk space") < COUNT:
            held_since = time.time()
        time.sleep(1)
done = perdure("storage", "put", TMP + "/report", "/new")
verdict(done.returncode == 0, f"put gave {done.returncode}: {done.stderr[:200]}; "
        + perdure("ps", "--stuck").stdout[:170])
