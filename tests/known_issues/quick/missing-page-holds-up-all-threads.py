#!/usr/bin/python3
"""A system call reads a mapped page that its node lacks, while that server is down. Right: the other
threads go on. CONTROL=1 touches it before."""

from known_case import (CONTROL, MOUNT, ONLY_STORAGE, kill, logs, perdure, put, python, reach,
                        start, until, verdict)

perdure("up", *ONLY_STORAGE)
put("matrix", "m" * (1 << 20))
start("job", python(f"""
import ctypes, mmap, signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 1 << 20, mmap.PROT_READ, mmap.MAP_SHARED, os.open("matrix", 0), 0)
touch = lambda: libc.write(os.pipe()[1], ctypes.c_void_p(address + (1 << 19)), 1)
if {CONTROL}: touch()
print("ready")
signal.sigwait([signal.SIGUSR1])
threading.Thread(target=touch).start()
time.sleep(1)
print("went on")
"""), *MOUNT)
reach("job")
kill("storage-0")
perdure("kill", "--signal", "USR1", "job")
verdict(until(lambda: "went on" in logs("job"), 10), f"the job said {logs('job')!r}")
