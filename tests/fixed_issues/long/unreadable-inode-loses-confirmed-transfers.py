#!/usr/bin/python3
"""A pinned ledger, which is the default on one node, confirms 20 transfers and is killed. During
its next start, its ext4 disk fails reads of one block: the one with the inode of `server.db-redo`.
The disk loses nothing, and works again afterwards. Right: the ledger then serves every confirmed
transfer. With CONTROL=1 no read fails. Needs root, /dev/fuse, g++ and debugfs."""

import atexit
import os
import re
import signal
import subprocess
import time

from failover_site import (
    CONTROL,
    SITE,
    TMP,
    attempt,
    case,
    image,
    mounted,
    perdure,
    say,
    sh,
    unable,
    unmount,
    verdict,
)
from faulty_disks import build_cache_disk

FOLDER, IMAGE, DRIVE = SITE + "/ledger-0", image("ledger-0"), TMP + "/drive"
build_cache_disk(DRIVE + ".exe")
sh("truncate", "-s", "500M", IMAGE), sh("mkfs.ext4", "-q", "-b4096", IMAGE)
os.makedirs(FOLDER), os.makedirs(DRIVE)
drive = subprocess.Popen([DRIVE + ".exe", IMAGE, DRIVE, "0"], stdout=subprocess.PIPE)
case.ours.append(drive), drive.stdout.readline()
atexit.register(
    lambda: (
        case.kill(),
        subprocess.run(["umount", "-q", FOLDER]),
        subprocess.run(["umount", "-l", DRIVE]),
    )
)


def plug():
    sh(
        "mount",
        "-o",
        "loop,noatime,noinit_itable,inode_readahead_blks=0,errors=continue",
        DRIVE + "/disk",
        FOLDER,
    )
    os.chmod(FOLDER, 0o700), mounted.add("ledger-0")


def block_of(name):
    return int(re.search(r"located at block (\d+)", sh("debugfs", "-R", f"imap /{name}", IMAGE))[1])


plug()
perdure("up")
# The log is made at the first write. Sixteen inodes share a block, so other files that are made on the disk meanwhile put it in one of its own.
others = [f"{FOLDER}/other-{number}" for number in range(32)]
for path in others:
    open(path, "w").close()
perdure("ledger", "open", "bank", 1000), perdure("ledger", "open", "shop", 0)
for path in others:
    os.unlink(path)
for _ in range(20):
    perdure("ledger", "transfer", "bank", "shop", 1)
case.kill("ledger-0")
names = os.listdir(FOLDER)
unmount("ledger-0")  # Everything is on the disk, and nothing is cached.
if (
    "server.db-redo" not in names
    or [block_of(name) for name in names].count(block := block_of("server.db-redo")) > 1
):
    unable("the log's inode has no block of its own")
with open(IMAGE + ".bad", "w") as ranges:
    print(block * 4096, (block + 1) * 4096, file=ranges)
plug()

if not CONTROL:
    drive.send_signal(signal.SIGRTMIN + 3), time.sleep(0.2)
    if os.path.exists(FOLDER + "/server.db-redo"):
        unable("the read does not fail")
say(
    "up, while the read fails:",
    (done := attempt("up", "--timeout", 5)).returncode,
    done.stderr.replace(SITE, ""),
)
case.kill("ledger-0"), drive.send_signal(signal.SIGRTMIN)
unmount("ledger-0"), plug()
say("reads work again, and the log has", os.path.getsize(FOLDER + "/server.db-redo"), "bytes")
say("up:", (done := attempt("up")).returncode, done.stderr.replace(SITE, ""))


def balance():
    return ((done := attempt("ledger", "balance", "shop", timeout=10)).stdout + done.stderr).strip()


if done.returncode != 0:
    say(
        "rebind:",
        attempt("server", "rebind", "ledger-0").returncode,
        "up:",
        attempt("up").returncode,
    )
    verdict(
        False,
        f"the ledger never starts again. After the rebind that it advises, the balance of 20 is: {balance()}",
    )
verdict(balance().split()[-1] == "20", f"the balance of 20 is: {balance()}")
