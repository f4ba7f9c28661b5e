#!/usr/bin/python3
"""On a personal site, two processes claim a file in /tmp with O_EXCL and mode 0600, and lock it.
Its name holds a hash. Right: only one gets it. CONTROL=1 has a word in place of the hash."""

import os
from known_case import (
    CONTROL,
    PYTHON,
    PY_HEAD,
    TMP,
    logs,
    need,
    personal,
    reach,
    verdict,
    write,
)

JOB = f"""
import fcntl, hashlib
name = "nightly" if {CONTROL} else hashlib.sha256(b"nightly").hexdigest()[:8]
try:
    fcntl.flock(os.open(os.path.join("/tmp", name + ".run"), os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600), fcntl.LOCK_EX | fcntl.LOCK_NB)
    print("mine")
except OSError as error:
    print(error.strerror)
hold()
"""
os.mkdir(TMP + "/work")
write(os.path.join(TMP, "work", "job.py"), PY_HEAD + JOB)
command = [PYTHON, "-u", "job.py"]
for name in "a", "b":
    need(personal("run", "-d", "--name", name, "--", *command).wait() == 0, "a job did not start")
    reach(name)
holders = sum("mine" in logs(name) for name in "ab")
need(holders, "nobody got the lock: " + logs("a"))
verdict(holders == 1, f"{holders} of 2 processes hold the lock at once")
