#!/usr/bin/python3
"""A lock's holder has read a file that the lock does not guard. The host changes it while the
pinned server is down, and nobody takes the lock. Right: the holder goes on. CONTROL=1 changes a
file that the holder has not read."""

from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, perdure, put, python, reach,
                        start, verdict, write)

JOB = """
import fcntl, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
lock = os.open("lock", os.O_WRONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
print(open("weather").read(), "ready")
signal.sigwait([signal.SIGUSR1])
print("wrote", os.write(lock, b"mine"))
"""
perdure("up", *ONLY_STORAGE)
put("weather", "rain")
start("job", python(JOB), *MOUNT)
reach("job")
perdure("down", "--only", "storage-0")
write(FILES + ("/news" if CONTROL else "/weather"), "sun")
perdure("up")
perdure("kill", "--signal", "USR1", "job")
text = ended("job")
verdict("wrote 4" in text, f"the holder said '{text}'")
