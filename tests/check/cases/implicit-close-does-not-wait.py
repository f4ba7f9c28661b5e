#!/usr/bin/env python3
"""A shell writes a file on a mount by redirection, so that it is closed by dup2 or by a child's
exit, and then says 'saved'. A close confirms a write. So while the storage server is down, 'saved'
must not appear; or else the bytes must be there after `perdure kill`. WAYS=control, where the
writer calls close itself, is the control."""
import os
import signal
import sys
from pathlib import Path

from case import (FILES, MOUNT, SITE, broke, finish, kill, logs, parts, perdure, start, until,
                  verdict)

sys.excepthook = lambda *error: (broke(*error), sys.exit(2))
signal.alarm(270)

# Each writes only once a second server shows it a file, which is made when the first is down.
WAIT = "echo ready >&2; until [ -e /gate/$0 ]; do sleep 0.1; done; echo writing >&2"
SCRIPTS = {"builtin": "{ %s; echo tour; } > builtin; echo saved; sleep 600" % WAIT,
           "child": "sh -c '%s; echo tour' $0 > child && echo saved; sleep 600" % WAIT,
           "control": "exec 3> control; %s; /bin/echo tour >&3; echo saved; sleep 600" % WAIT}
GATE = SITE + "/storage-1/files"
perdure("up", "--storage", 2)
for folder in FILES, GATE:
    os.chmod(folder, 0o777)
lost = []
for name in os.environ.get("WAYS", "builtin child control").split():
    start(name, ["/bin/bash", "-c", SCRIPTS[name], name], *MOUNT, "--mount", "/gate=storage-1")
    assert until(lambda: "ready" in logs(name), 60), logs(name)
    kill("storage-0")
    assert "storage-0" not in parts(), "the server is not down"
    Path(GATE, name).touch()
    assert until(lambda: "writing" in logs(name), 40), f"{name} did not write: {logs(name)}"
    said_saved = until(lambda: "saved" in logs(name), 12)
    # It ends the process, and gives 1 while the server is away.
    killed = perdure("kill", name, check=False)
    assert killed.returncode == 0 or "has ended, but" in killed.stderr, killed.stderr
    finish(name)
    perdure("up")
    if said_saved and not until(lambda: Path(FILES, name).read_text() == "tour\n", 8):
        lost.append(name)
verdict(not lost, "said 'saved', and the file is empty for good: " + (", ".join(lost) or "none"))
