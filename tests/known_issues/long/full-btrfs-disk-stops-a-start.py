#!/usr/bin/python3
"""A site's disk has Btrfs and a snapshot, and is full after a crash. Right: the site starts, so
that an operator can free space. CONTROL=1 leaves some room."""

import subprocess
from known_case import (CONTROL, ONLY_STORAGE, TMP, attempt, kill, mount, perdure, put, said, sh,
                        use, verdict)

DISK = TMP + "/disk"
sh("truncate", "-s", "1G", TMP + "/image")
sh("mkfs.btrfs", "-q", "--mixed", TMP + "/image")
mount(TMP + "/image", DISK)
use("disk/site")
perdure("up", *ONLY_STORAGE)
put("old-report", "r" * (20 << 20))
kill()
sh("btrfs", "subvolume", "snapshot", "-r", DISK, DISK + "/snapshot")
for turn in range(0 if CONTROL else 3):
    subprocess.run(["dd", "if=/dev/zero", f"of={DISK}/filler-{turn}", "bs=4k"], capture_output=True)
    sh("sync", "-f", DISK)
done = attempt("up", "--timeout", 20)
verdict(done.returncode == 0, f"up gave {done.returncode}: {said(done)[:300]}")
