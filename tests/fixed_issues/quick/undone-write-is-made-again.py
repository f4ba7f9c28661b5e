#!/usr/bin/python3
"""A pinned server dies just after it has written a job's bytes, and its disk is mounted afresh, as
at a boot. The host then puts the old bytes back. Right: they stay. CONTROL=1 writes others."""

import os
import signal
import subprocess
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, SITE, TMP, ended, mount, need,
                        new_disk, part, perdure, put, python, reach, read, start, unmount, until,
                        verdict, write)

DISK, HOSTS = SITE + "/storage-0", "sold" if CONTROL else "free"
new_disk(TMP + "/image", "1G")
mount(TMP + "/image", DISK)
perdure("up", *ONLY_STORAGE)
put("seat", "free")
start("job", python("""
seat = os.open("seat", os.O_WRONLY)
hold()
os.pwrite(seat, b"held", 0)
"""), *MOUNT)
reach("job")
server = part("storage-0")["pid"]
slow_disk = subprocess.Popen(
    ["strace", "-f", "-p", str(server), "-P", FILES + "/seat", "-o", "/dev/null",
     "-e", "inject=pwrite64,pwritev,pwritev2:delay_exit=60s"], stderr=subprocess.PIPE)
assert slow_disk.stderr
slow_disk.stderr.readline()
write(FILES + "/go", "")
need(until(lambda: read(FILES + "/seat") == "held"), "the job did not write")
os.kill(server, signal.SIGKILL)
slow_disk.kill()
unmount(DISK)
mount(TMP + "/image", DISK)
write(FILES + "/seat", HOSTS, "r+")
perdure("up")
ended("job")
seat = read(FILES + "/seat")
verdict(seat == HOSTS, f"the host wrote '{HOSTS}' last, and the file has '{seat}'")
