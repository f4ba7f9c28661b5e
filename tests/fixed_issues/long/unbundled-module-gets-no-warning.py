#!/usr/bin/python3
"""A fleet runs `python3 -m planner` from a host folder that is in no bundle. A new version is
copied over it, applied, and undone. Right: `apply` warns of it, as docs/fleets.md says, or refuses,
or the undo brings the old code back. CONTROL=1 runs `python3 planner.py`."""

import os
import shutil

os.environ["WORK"] = "/opt"  # A program has its own /tmp and /var/tmp.
from operator_case import (  # noqa: E402
    CONTROL,
    PREFIX,
    PYTHON,
    TMP,
    logs,
    main,
    need,
    perdure,
    said,
    until,
    verdict,
)


def deploy(version):
    open(TMP + "/app/planner.py", "w").write(
        f"import time, perdure\nprint('{version}', flush=True)\nwhile True: perdure.upgrade_point(); time.sleep(0.1)\n"
    )
    words = '"planner.py"' if CONTROL else '"-m", "planner"'
    open(TMP + "/fleet.toml", "w").write(
        f'name = "worker"\ncommand = ["{PYTHON}", {words}]\nworkdir = "app"\nenv = ["VERSION={version}"]\n'
    )
    return perdure("apply", "fleet.toml", "--wait", "--timeout", 40, check=False)


def body():
    shutil.copytree(PREFIX + "/lib/python3/dist-packages", TMP + "/app")
    perdure("up")
    first = deploy("old")
    if "bundle" in first.stderr:
        verdict(True, said(first))
    need(first.returncode == 0 and until(lambda: logs("worker-0").split() == ["old"]), said(first))
    need(
        deploy("faulty").returncode == 0
        and until(lambda: logs("worker-0").split() == ["old", "faulty"]),
        "the second apply",
    )
    undo = perdure("fleet", "undo", "worker", "--wait", "--timeout", 40, check=False)
    need(until(lambda: len(logs("worker-0").split()) == 3), "no third start: " + said(undo))
    now = logs("worker-0").split()[-1]
    verdict(
        now == "old",
        f"apply gave no warning; the undo gave {undo.returncode} and said '{said(undo)}', and the worker runs the {now} code",
    )


main(body)
