#!/usr/bin/python3
"""One thread holds a file lock through a pause of 40 s. Another, which never worked under that
lock, has a write in flight to a second server, and then makes a folder on the lock's server.
Right: a rival cannot take the lock, and both succeed. With a term the rival takes it, and the
process is ended before it can report an error or make the folder. CONTROL=1 has no rival."""
import os
import signal
from known_case import (CONTROL, FILES, MOUNT, attempt, ended, need, part, perdure, put, python,
                        reach, remove, start, state, until, verdict)

JOB = """
import fcntl, threading
is_locked, is_done = threading.Event(), threading.Event()
def lock():
    with open("/m/lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        is_locked.set()
        is_done.wait()
other = os.open("/other/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
threading.Thread(target=lock).start()
is_locked.wait()
hold()
try:
    os.write(other, b"!")
    os.mkdir("/m/unrelated")
    print("made")
except OSError as error: print(error)
is_done.set()
"""


def interrupt(name: str, *term: object) -> tuple[bool, bool, str]:
    """Whether the rival got the lock, whether the folder was made, and the program's words."""
    remove(FILES + "/go", FILES + "/unrelated")
    start(name, python(JOB), *MOUNT, "--mount", "/other=storage-1", *term)
    reach(name)
    other = part("storage-1")["pid"]
    os.kill(other, signal.SIGSTOP)
    put("go")
    need(until(lambda: "storage-1" in (state(name).get("waiting_for") or "")), "it never wrote")
    perdure("pause", name)
    os.kill(other, signal.SIGCONT)
    rival = ["run", *MOUNT, "--", "flock", "-w", 40, "/m/lock", "true"]
    is_taken = not CONTROL and attempt(*rival, timeout=100).returncode == 0
    perdure("resume", "--detach", name, check=False)
    words = ended(name)
    return is_taken, os.path.exists(FILES + "/unrelated"), words


perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
kept, lost = interrupt("job"), interrupt("termed", "--lock-term", 1)
is_ended = lost[:2] == (True, False) and "lost a file lock" in lost[2] and "Errno" not in lost[2]
verdict(kept == (False, True, "made") and (CONTROL or is_ended),
        f"with no term: {kept}; with one: {lost}")
