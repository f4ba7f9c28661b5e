#!/usr/bin/python3
"""A job has two mounts. One child holds a lock on storage-1, and closes it while that server is
down. Another child uses only storage-0, where it takes a lock and closes it. Right: the second
carries on, as under release 0.4.0. WAY=exit ends both locks by exits. CONTROL=1 closes the first
lock before the outage."""

import os

from known_case import CONTROL, SITE, ended, kill, logs, perdure, python, reach, start, until, verdict, write

JOB = f"""
import fcntl
def lock(path):
    fd = os.open(path, os.O_RDWR | os.O_CREAT)
    fcntl.flock(fd, fcntl.LOCK_EX)
    return fd
def end(fd):
    if {os.environ.get("WAY") != "exit"}: os.close(fd)
    os._exit(0)
told, tell = os.pipe()
if os.fork() == 0:
    fd = lock("/other/lock")
    if {CONTROL}: os.close(fd); fd = os.dup(0)
    hold()
    os.write(tell, b".")
    end(fd)
os.read(told, 1)
time.sleep(0.5)
if (second := os.fork()) == 0: end(lock("/m/lock"))
os.waitpid(second, 0)
print("carried on")
os.wait()
"""
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
start("job", python(JOB), "--mount", "/m=storage-0", "--mount", "/other=storage-1", "--workdir", "/m")
reach("job")
kill("storage-1")
write(SITE + "/storage-0/files/go", "")
has_carried_on = until(lambda: "carried on" in logs("job"), 15)
perdure("up")
verdict(has_carried_on, f"carried on while storage-1 was down: {has_carried_on}; in the end: {ended('job')}")
