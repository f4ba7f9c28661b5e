#!/usr/bin/python3
"""The terminal of a `run --replace` is closed. A module that its script imports is edited, and the
command is given again. Right: if that gives 0, the edit has run. CONTROL=1 edits the script too."""

import signal
from known_case import (CONTROL, MOUNT, ONLY_STORAGE, PY_HEAD, PYTHON, launch, logs, perdure, put,
                        reach, until, verdict)

SCRIPT = PY_HEAD + "import rates\nprint(rates.CENTS, 'cents')\nhold()\n"
COMMAND = ["run", "--replace", "--name", "job", *MOUNT, "--", PYTHON, "-B", "/m/job.py"]
perdure("up", *ONLY_STORAGE)
put("job.py", SCRIPT)
put("rates.py", "CENTS = 12")
first = launch(*COMMAND)
reach("job")
first.send_signal(signal.SIGHUP)
first.wait()
put("rates.py", "CENTS = 1500")
if CONTROL:
    put("job.py", SCRIPT + "\n")
second = launch(*COMMAND)
until(lambda: "1500 cents" in logs("job"), 10)
put("go")
text = second.communicate()[0]
verdict(second.returncode != 0 or "1500 cents" in text, f"it gave {second.returncode}: {text}")
