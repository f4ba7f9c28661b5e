#!/usr/bin/python3
"""A program with a grant and an open queue has three threads, which each write records to one
mounted file while its disk is full. Right: each write fails at once, so no lost record is
announced. With CONTROL=1 each thread has a file of its own. Needs root."""
import os
import subprocess
import sys

if not os.environ.get("IN_NS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"IN_NS": "1"})

from case import FILES, LIBRARY, MOUNT, PYTHON, SITE, TMP, finish, kill, perdure, start
from case import verdict

PROGRAM = """
import os, perdure, sys, threading
queue, said = perdure.Queue.open("queue-0", "records"), []
files = {name: os.open(name, os.O_WRONLY | os.O_CREAT) for name in sys.argv[1:]}
def record(name):
    for _ in range(100):
        try: os.write(files[name], b"r" * 50000)
        except OSError: pass
        else: queue.enqueue(name), said.append(name)
filler = os.open("filler", os.O_WRONLY | os.O_CREAT)
try:
    while True: os.write(filler, b"f" * 50000), os.fsync(filler)
except OSError: pass
try: os.close(filler)
except OSError: pass
threads = [threading.Thread(target=record, args=[name]) for name in sys.argv[1:]]
[thread.start() for thread in threads], [thread.join() for thread in threads]
print(len(said), "of 300 records were announced")
"""

root = SITE + "/storage-0"
perdure("up")
perdure("down")
subprocess.run(f"cp -a {root} {TMP}/kept && mount -t tmpfs -o size=200m,mode=700 tmpfs {root} && "
               f"cp -a {TMP}/kept/. {root}", shell=True, check=True)
perdure("up")
room = os.statvfs(root)
subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_bsize - (40 << 20)), root + "/fill"],
               check=True)
names = "abc" if os.environ.get("CONTROL") else "aaa"
start("writer", [PYTHON, "-c", PROGRAM, *names], *MOUNT, *LIBRARY, "--grant", "queue-0")
finish("writer", 80)
said = perdure("logs", "writer").stdout
size = sum(os.path.getsize(f"{FILES}/{name}") for name in set(names))
kill()
subprocess.run(["umount", "-l", root], check=True)
verdict(int(said.split()[0]) * 50000 <= size, f"{said}; {size} bytes are stored")
