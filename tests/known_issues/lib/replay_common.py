"""What the cases of checkpoints, replay and the emulated kernel share."""
import os
import sys

import case
import signal
from case import (
    PERDURE,
    parts,
    LIBRARY,
    kill,
    PYTHON,
    same,
    verdict,
    crash,
    build,
    TMP,
    MOUNT,
    FILES,
    SITE,
    C_HEAD,
    broke,
    finish,
    give_up,
    logs,
    native,
    output,
    perdure,
    result,
    start,
    state,
    until,
)

CONTROL = os.environ.get("CONTROL") == "1"
signal.signal(signal.SIGALRM, lambda *_: give_up("not finished after 220 s"))
signal.alarm(220)


def small_site():
    perdure("up", "--queue", 0, "--ledger", 0)


def stdout(name):
    return perdure("logs", name, check=False).stdout


def await_word(name, word="ready", limit=60):
    until(lambda: word in stdout(name) or state(name).get("state") in ("exited", "parked"), limit)
    if word not in stdout(name):
        give_up(f"{name} never printed '{word}': {logs(name)!r}")


def both(command, *options, limit=90):
    """Its output on Linux and under Perdure, with no fault."""
    expected = output(native(command), limit)
    small_site()
    start("case", command, *options)
    return expected, finish("case", limit)
