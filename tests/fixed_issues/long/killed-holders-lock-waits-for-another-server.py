#!/usr/bin/python3
"""A paused holder of a file lock is killed while another server that it has used is down. Right:
`kill` blames that server, and a rival gets the lock once no write of the holder's can land there,
which takes 30 s. CONTROL=1 leaves that server running."""
from known_case import CONTROL, MOUNT, attempt, perdure, python, reach, said, start, verdict

JOB = """
import fcntl
open("/other/file", "w").close()
lock = open("lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
hold()
"""
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
start("holder", python(JOB), *MOUNT, "--mount", "/other=storage-1")
reach("holder")
perdure("pause", "holder")
if not CONTROL:
    perdure("down", "--only", "storage-1")
words = said(attempt("kill", "holder", timeout=90))
rival = attempt("run", *MOUNT, "--", "flock", "-w", 90, "lock", "true", timeout=120)
is_freed = rival.returncode == 0
verdict(is_freed and (CONTROL or "but storage-1 does not answer" in words),
        f"the lock was {'freed' if is_freed else 'kept'}; `kill` said '{words}'")
