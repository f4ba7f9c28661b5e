#!/usr/bin/python3
"""On a personal site, a job makes a report with mkstemp, and is upgraded. Right: the report is on
the host once the job has ended, even if the upgrade is refused. CONTROL=1 leaves out the
upgrade."""

import os
from known_case import (
    CONTROL,
    LIBRARY,
    TMP,
    ended,
    logs,
    need,
    personal,
    python,
    reach,
    read,
    state,
    until,
    verdict,
    write,
)

JOB = """
import perdure, tempfile
file, path = tempfile.mkstemp(dir="/tmp")
os.write(file, b"17 routes")
os.close(file)
print(path, "ready")
while not os.path.exists("go"):
    perdure.upgrade_point()
    time.sleep(0.05)
"""
need(
    personal("run", "-d", "--name", "job", *LIBRARY, "--", *python(JOB)).wait() == 0,
    "the job did not start",
)
reach("job")
report = logs("job").split()[0]
if not CONTROL:
    print(
        personal(
            "upgrade", "job", "--watch", 0, "--timeout", 30, "--", *python("hold()")
        ).communicate()[0]
    )
write(os.path.join(TMP, "work", "go"), "")
text = ended("job")
need(state("job").get("exit_status") == 0, text)
kept = until(lambda: os.path.exists(report) and read(report) == "17 routes", 3)
verdict(kept, "the report reached the host" if kept else "the report is gone")
