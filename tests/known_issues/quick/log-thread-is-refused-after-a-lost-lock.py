#!/usr/bin/python3
"""A thread appends queued records to a log. The program loses its file lock, logs that, and
unlocks. Right: a later line reaches the file. CONTROL=1 has no rival."""

from known_case import CONTROL, FILES, MOUNT, ended, perdure, python, reach, read, start, verdict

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
start("job", python(JOB), *MOUNT, *LOCKS, "--lock-term", 1)
reach("job")
perdure("pause", "job")
perdure("run", *MOUNT, *LOCKS, "--", *([] if CONTROL else ["flock", "/locks/lock"]), "touch", "go")
perdure("resume", "--detach", "job")
ended("job")
verdict("later" in read(FILES + "/log"), f"the log has {read(FILES + '/log').splitlines()}")
