#!/usr/bin/python3
"""A lock's holder has read a count when its server crashes. The custodian keeps the lock, but its
disk is missing at the next start, so the server lets go. The host takes the lock and changes the
count. Right: once the disk is back the holder is ended before it can print an error, and the host's
count stays. CONTROL=1 has the host do nothing, and the holder goes on."""
import fcntl
import os
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, TMP, ended, kill, mount, need,
                        new_disk, perdure, python, reach, read, sh, start, until, verdict, write)

JOB = """
import fcntl, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
lock = open("disk/lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
count = open("disk/count", "r+b", 0)
number = int(count.read())
print("ready")
signal.sigwait([signal.SIGUSR1])
os.pwrite(count.fileno(), b"%d" % (number + 1), 0)
"""
DISK, ASIDE = FILES + "/disk", TMP + "/aside"
IN_CUSTODY = "for pid in $(pgrep -f 'keep-[l]ocks'); do ls -l /proc/$pid/fd; done || :"

perdure("up", *ONLY_STORAGE)
new_disk(TMP + "/image")
mount(TMP + "/image", DISK)
os.mkdir(ASIDE)
sh("mount", "--bind", DISK, ASIDE)
write(DISK + "/count", "0")
sh("chmod", "-R", "a+rwX", DISK)
start("job", python(JOB), *MOUNT)
reach("job")
need(until(lambda: "/disk/lock" in sh("sh", "-c", IN_CUSTODY)), "no custodian has the lock")
kill("storage-0")
sh("umount", "--lazy", DISK)
perdure("up")
if not CONTROL:
    with open(ASIDE + "/lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write(ASIDE + "/count", "7")
sh("mount", "--bind", ASIDE, DISK)
perdure("kill", "--signal", "USR1", "job", check=False)
words, count = ended("job"), read(DISK + "/count")
is_ended = "lost a file lock" in words and "Errno" not in words
verdict((count, words) == ("1", "") if CONTROL else count == "7" and is_ended,
        f"the count is {count}; the holder said '{words}'")
