"""On top of case.py: several sites in one case, a longer time limit, and status 2 for a failed
set-up."""
import atexit
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback

import case
from case import (
    LIBRARY,
    PERDURE,
    PREFIX,
    PYTHON,
    TMP,
    kill,
    logs,
    ours,
    parts,
    perdure,
    start,
    state,
    until,
    verdict,
)

CONTROL = os.environ.get("CONTROL") == "1"


def use(name):
    """Later commands go to the site in this folder."""
    case.SITE = f"{TMP}/{name}"
    return case.SITE


def launch(*args):
    """A command in the background."""
    ours.append(
        subprocess.Popen(
            [case.PERDURE, *map(str, args)],
            env={**os.environ, "PERDURE_DIR": case.SITE},
            cwd=TMP,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
    )
    return ours[-1]


def said(done):
    return " ".join((done.stdout + done.stderr).split()).replace(TMP + "/", "")


def unsure(text):
    case.result[0] = "ERROR: " + " ".join(text.split())[:400]
    sys.exit(2)


def need(condition, text):
    if not condition:
        unsure(text)


def main(body):
    try:
        body()
    except Exception as error:
        traceback.print_exc()
        unsure(f"{type(error).__name__}: {error}")


@atexit.register
def stop_sites():
    case.keep_evidence()
    for file in glob.glob(TMP + "/*/site.toml"):
        case.SITE = os.path.dirname(file)
        for _ in range(2):
            try:
                for part in parts().values():
                    try:
                        os.kill(part["pid"], signal.SIGKILL)
                    except ProcessLookupError:
                        pass
            except ValueError:
                pass
    case.SITE = TMP + "/none"


signal.signal(signal.SIGALRM, lambda *_: unsure("not finished after 220 s"))
signal.alarm(220)

PAYER = """
import secrets, time, perdure
ledger = perdure.Ledger.open("ledger-0")
while True:
    paid = ledger.transfer("customer", "carrier", 1, secrets.token_hex(4))
    print("entry", paid.entry, flush=True)
    time.sleep(0.1)
"""


def open_accounts():
    perdure("ledger", "open", "customer", 1000000)
    perdure("ledger", "open", "carrier")


def start_payer(name="pay"):
    start(name, [PYTHON, "-c", PAYER], *LIBRARY, "--grant", "ledger-0")
    need(until(lambda: "entry" in logs(name), 60), "the payer did not start")
