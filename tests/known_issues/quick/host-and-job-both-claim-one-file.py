#!/usr/bin/python3
"""A job and a program of the host both claim a file by renaming it. The host is first, just as
the storage server is about to, and the server is then killed. Its folder is on a tmpfs with
`noatime`. Right: only one of them is told of success. CONTROL=1 leaves out the kill."""

import os
import signal
import subprocess
from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    SITE,
    ended,
    give_up,
    part,
    parts,
    perdure,
    put,
    python,
    reach,
    sh,
    start,
    until,
    verdict,
    write,
)

JOB = """
os.chdir(sys.argv[1])
hold()
try:
    os.rename("order", "claimed")
    print("claimed")
except OSError as error:
    print(error.strerror)
"""
os.mkdir(SITE)
sh("mount", "-t", "tmpfs", "-o", "size=2g,mode=700,noatime", "tmpfs", SITE)
perdure("up", *ONLY_STORAGE)
answers = []
for name in (f"job-{n}" for n in range(3 if CONTROL else 25)):
    perdure("storage", "mkdir", "/" + name)
    put(name + "/order", "a-17")
    start(name, python(JOB, name), *MOUNT)
    reach(name)
    server, trace = part("storage-0")["pid"], b""
    slow_disk = subprocess.Popen(
        [
            "strace",
            "-f",
            "-p",
            str(server),
            "-e",
            "trace=renameat,renameat2",
            "-e",
            "inject=renameat,renameat2:delay_enter=1s",
        ],
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    slow_disk.stderr.readline()
    write(f"{FILES}/{name}/go", "")
    while b"order" not in trace:
        trace += slow_disk.stderr.read(4096) or give_up("strace has ended")
    os.rename(f"{FILES}/{name}/order", f"{FILES}/{name}/claimed")
    if not CONTROL:
        os.kill(server, signal.SIGKILL)
    slow_disk.kill()
    until(lambda: CONTROL or "storage-0" not in parts())
    perdure("up")
    answers.append(ended(name))
    if "claimed" in answers:
        verdict(False, f"in round {len(answers)}, the host's rename and the job's both succeeded")
verdict(
    True, f"each of the host's {len(answers)} renames succeeded, and the jobs said {set(answers)}"
)
