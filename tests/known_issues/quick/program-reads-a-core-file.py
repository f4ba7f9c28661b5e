#!/usr/bin/python3
"""On a personal site, `perdure core` writes one process's memory to a file. Right: another program
cannot read that memory there, as it cannot in a backup. CONTROL=1 gives the first process nothing
to find."""

import os
from known_case import CONTROL, TMP, ended, need, perdure, personal, python, reach, verdict

READER = """
try: print("found" if b"route-17" * 4 in open("job.core", "rb").read() else "absent")
except PermissionError: print("refused")
"""
job = python(f"plan = sys.argv[1] * {1 if CONTROL else 4}\nhold()", "route-17")
need(personal("run", "-d", "--name", "job", "--", *job).wait() == 0, "the job did not start")
reach("job")
perdure("checkpoint", "job")
perdure("core", "job", "-o", os.path.join(TMP, "work", "job.core"))
need(
    personal("run", "-d", "--name", "reader", "--", *python(READER)).wait() == 0,
    "the reader did not start",
)
text = ended("reader")
need(text in ("found", "absent", "refused"), text)
verdict(text != "found", "the other process's data: " + text)
