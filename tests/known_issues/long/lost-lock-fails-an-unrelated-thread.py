#!/usr/bin/python3
"""One thread loses its file lock in a pause. Another, which never worked under that lock, then
makes a folder on the same server.
Right: that succeeds. CONTROL=1 lets no rival take the lock."""
from known_case import CONTROL, MOUNT, ended, perdure, python, reach, start, verdict

JOB = """
import fcntl, threading, time
def lock():
    with open("/m/lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        print("ready", flush=True)
        time.sleep(12)
threading.Thread(target=lock).start()
time.sleep(6)
try: os.mkdir("/m/unrelated"); print("made")
except OSError as error: print(error)
"""
perdure("up", "--pinned", "--queue", 0, "--ledger", 0)
start("job", python(JOB), *MOUNT, "--lock-term", 1)
reach("job")
perdure("pause", "job")
if not CONTROL:
    perdure("run", *MOUNT, "--", "flock", "/m/lock", "true")
perdure("resume", "--detach", "job")
text = ended("job")
verdict("made" in text, text)
