#!/usr/bin/python3
"""A storage server is killed while one thread is in a burst of writes to it. Right: another thread
can still print. CONTROL=1 appends, which makes no burst."""

import os
import shutil

from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, kill, logs, need, perdure, python,
                        reach, start, until, verdict)

perdure("up", *ONLY_STORAGE)
need(shutil.disk_usage(FILES).free > 2 << 30, "the disk is too full for bursts")
start("job", python(f"""
import signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
file = os.open("rows", os.O_WRONLY | os.O_CREAT | (os.O_APPEND if {CONTROL} else 0))
def fill():
    while True: os.write(file, b"r")
print("ready")
threading.Thread(target=fill).start()
signal.sigwait([signal.SIGUSR1])
print("went on")
"""), *MOUNT)
reach("job")
need(until(lambda: os.path.getsize(FILES + "/rows") > 100), "the job did not write")
kill("storage-0")
perdure("kill", "--signal", "USR1", "job")
verdict(until(lambda: "went on" in logs("job"), 10), f"the job said {logs('job')!r}")
