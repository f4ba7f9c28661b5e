#!/usr/bin/python3
"""A thread appends queued records to a log. The program is paused with a file lock that a rival
wants. Right: the rival waits, and both lines reach the log. With a term the rival gets the lock,
the program is ended, and it logs nothing. CONTROL=1 has no rival."""

from known_case import (CONTROL, FILES, MOUNT, attempt, ended, perdure, put, python, reach, read,
                        remove, start, verdict)

JOB = """
import fcntl, logging.handlers, queue
records = queue.Queue()
listener = logging.handlers.QueueListener(records, logging.FileHandler("log"))
listener.start()
logging.getLogger().addHandler(logging.handlers.QueueHandler(records))
with open("/locks/lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    hold()
    logging.warning("under the lock")
    records.join()
logging.warning("later")
listener.stop()
"""
LOCKS = ["--mount", "/locks=storage-1"]
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)


def interrupt(name: str, wait_s: int, *term: object) -> tuple[bool, list[str], str]:
    """Whether the rival got the lock, what the log then has, and how the program ended."""
    remove(FILES + "/go", FILES + "/log")
    start(name, python(JOB), *MOUNT, *LOCKS, *term)
    reach(name)
    perdure("pause", name)
    rival = ["run", *LOCKS, "--", "flock", "-w", wait_s, "/locks/lock", "true"]
    is_taken = not CONTROL and attempt(*rival, timeout=wait_s + 60).returncode == 0
    put("go")
    perdure("resume", "--detach", name, check=False)
    words = ended(name)
    return is_taken, read(FILES + "/log").splitlines(), words


kept, lost = interrupt("job", 3), interrupt("termed", 60, "--lock-term", 1)
verdict(kept == (False, ["under the lock", "later"], "")
        and (CONTROL or (lost[:2] == (True, []) and "lost a file lock" in lost[2])),
        f"with no term: {kept}; with one: {lost}")
