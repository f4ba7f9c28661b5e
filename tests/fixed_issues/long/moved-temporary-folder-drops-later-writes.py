#!/usr/bin/python3
"""A write that succeeds must not vanish. On a personal site, a script keeps its log open in a
folder from mktemp -d, moves that folder to /tmp/runs/ with mv, and logs on. On Linux the mv is a
rename, and the log has all three lines. Right: the same, or the later write or the mv fails.
WAY=into moves an open /tmp/log into such a folder instead. The control makes the folder under a
fixed name."""

import os

from known_case import CONTROL, personal, read, sh, verdict

make = "work=/tmp/work; mkdir $work" if CONTROL else "work=$(mktemp -d)"
SCRIPT = f"""mkdir -p /tmp/runs; {make}; exec 3> "$work/log"
echo started >&3; mv "$work" "/tmp/runs/$0"; echo booked >&3; echo finished >&3"""
if os.environ.get("WAY") == "into":
    SCRIPT = f"""mkdir -p /tmp/runs; {make}; exec 3> /tmp/log
echo started >&3; mv /tmp/log "$work"; echo booked >&3; echo finished >&3; mv "$work" "/tmp/runs/$0" """
job = personal("run", "--", "bash", "-ec", SCRIPT, "durable")
text, status = job.communicate()[0], job.wait()
sh("bash", "-ec", SCRIPT, "native")
linux, durable = (
    read(path).split() if os.path.exists(path) else []
    for path in ("/tmp/runs/native/log", "/tmp/runs/durable/log")
)
verdict(
    durable == linux or status != 0,
    f"the job gave {status} and said {text!r}; its log has {durable}, and on Linux {linux}",
)
