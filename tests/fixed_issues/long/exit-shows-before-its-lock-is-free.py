#!/usr/bin/python3
"""A child holds a flock on a pinned server, which stalls for 3 s while the child exits. The parent
sees the exit as state Z in /proc/PID/stat, as psutil does, and says so. A program on the server's
host then tries the lock. Right: it is free, as on Linux. The control waits with waitpid.
WAY=rights: the parent uses waitpid, but the child's only reference is a descriptor in flight in its
own socket pair."""

import fcntl
import os
import signal
import threading

from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    part,
    perdure,
    python,
    reach,
    start,
    verdict,
)

WAY = os.environ.get("WAY", "proc")
perdure("up", *ONLY_STORAGE)
start(
    "job",
    python(
        f"""
import fcntl, signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); r, w = os.pipe()
if not (child := os.fork()):
    fd = os.open('lock', os.O_RDWR | os.O_CREAT); fcntl.flock(fd, fcntl.LOCK_EX)
    if {WAY == "rights" and not CONTROL}: a, b = socket.socketpair(); socket.send_fds(a, [b'.'], [fd]); os.close(fd)
    print('ready'); os.read(r, 1); os._exit(0)
signal.sigwait([signal.SIGUSR1]); os.write(w, b'.')
if {WAY == "proc" and not CONTROL}:
    while open(f'/proc/{{child}}/stat').read().split()[2] != 'Z': time.sleep(0.01)
else: os.waitpid(child, 0)
print('gone'); time.sleep(100)
"""
    ),
    *MOUNT,
)
reach("job")
server = part("storage-0")["pid"]
os.kill(server, signal.SIGSTOP)
threading.Timer(3, os.kill, [server, signal.SIGCONT]).start()
perdure("kill", "--signal", "USR1", "job")
reach("job", "gone")
try:
    fcntl.flock(open(FILES + "/lock", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError:
    verdict(False, "the job said that the holder had gone, and the host then got EWOULDBLOCK")
verdict(True, "the lock was free")
