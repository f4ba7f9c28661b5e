#!/usr/bin/python3
"""A lock's holder is paused past its term, and a rival takes the lock. Right: the first is ended
with a reason, and prints nothing more. CONTROL=1 has it write to a journal first."""

from known_case import (CONTROL, MOUNT, ONLY_STORAGE, ended, perdure, python, reach, start, state,
                        until, verdict)

JOB = f"""
import fcntl, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
fcntl.flock(os.open("lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
print("ready")
signal.sigwait([signal.SIGUSR1])
if {CONTROL}: open("/perdure/journal/result", "ab", 0).write(b"!")
print("I have the lock".upper())
"""
perdure("up", *ONLY_STORAGE)
start("first", python(JOB), *MOUNT, "--lock-term", 1)
reach("first")
perdure("pause", "first")
start("rival", python(JOB), *MOUNT)
reach("rival")
perdure("resume", "-d", "first", check=False)
until(lambda: state("first").get("state") in ("running", "exited"))
perdure("kill", "--signal", "USR1", "first", check=False)
words = ended("first")
verdict("I HAVE" not in words and "lost a file lock" in words, f"the first holder said '{words}'")
