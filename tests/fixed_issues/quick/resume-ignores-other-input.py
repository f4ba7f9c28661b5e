#!/usr/bin/python3
"""A job has read Monday's piped input when its command dies, and never asks for more. `resume` is
then given Tuesday's. Right: it does not give 0. CONTROL=1 gives it Monday's again."""

import subprocess

from known_case import CONTROL, MOUNT, launch, perdure, put, python, reach, verdict

JOB = python("day = sys.stdin.readline()\nhold()\nprint('loaded', day)")
perdure("up")
first = launch("run", "--name", "load", *MOUNT, "--", *JOB, stdin=subprocess.PIPE)
first.stdin.write("monday\n")
first.stdin.flush()
reach("load")
first.kill()
put("go")
second = launch("resume", "load", stdin=subprocess.PIPE)
text = second.communicate("monday\n" if CONTROL else "tuesday\n")[0]
verdict((second.returncode == 0) == CONTROL, f"`resume` gave {second.returncode}, and said: {text}")
