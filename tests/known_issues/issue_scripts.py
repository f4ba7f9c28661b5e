"""Runs the scripts of tests/known_issues and tests/fixed_issues.

Each script says in its first lines what is right. It exits with 0 if Perdure does that, with 1 if
it shows the bug, and with 2 if its own set-up failed. Those in `long/` may take minutes.
"""

import enum
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("PERDURE_BUILD", HERE.parents[1] / "build"))
LIMITS_S = {"quick": "240", "long": "420"}
# Whatever a script starts or mounts ends with it, even if it hangs. This needs root. The shell
# stays, to reap orphans.
APART = ["unshare", "--pid", "--kill-child", "--mount-proc", "--",
         "bash", "-c", 'env --default-signal timeout --kill-after 5 "$1" "$0"; exit']
VERDICT = re.compile("^(FAIL|WRONG): ", re.MULTILINE)
needs_root = pytest.mark.skipif(os.geteuid() != 0,
                                reason="each script runs in namespaces, which needs root")


def for_each_script_in(folder):
    scripts = sorted([*folder.glob("quick/*-*"), *folder.glob("long/*-*")])
    return pytest.mark.parametrize("script", scripts,
                                   ids=[f"{path.parent.name}/{path.stem}" for path in scripts])


@pytest.fixture(scope="module")
def installed(workers_disk):
    """The build, installed where the unprivileged users of some scripts can run it."""
    # A script with a personal site covers /tmp with a folder of its own.
    with tempfile.TemporaryDirectory(prefix="perdure-known-issues-", dir="/var/tmp") as prefix:
        os.chmod(prefix, 0o755)
        subprocess.run(["cmake", "--install", BUILD, "--strip", "--prefix", prefix], check=True)
        yield prefix


class Outcome(enum.Enum):
    RIGHT = enum.auto()
    WRONG = enum.auto()
    # Its set-up failed, its time ran out, or it died without a verdict.
    UNKNOWN = enum.auto()


def outcome_of(script: Path, prefix: str, folder: Path) -> Outcome:
    """What it kept of its sites goes to `folder`/logs, and is printed after its own output."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as logs, tempfile.TemporaryFile() as output:
        env = {**os.environ, "PERDURE_PREFIX": prefix, "PERDURE": f"{prefix}/bin/perdure",
               "XDG_STATE_HOME": str(folder), "PYTHONPATH": str(HERE / "lib"),
               "PYTHONDONTWRITEBYTECODE": "1", "WORK": "/var/tmp", "LOGS": logs}
        env.pop("PERDURE_DIR", None)
        status = subprocess.run([*APART, script, LIMITS_S[script.parent.name]], env=env,
                                stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode
        output.seek(0)
        print(text := output.read().decode(errors="replace"))
        shutil.copytree(logs, folder / "logs")
    for file in sorted((folder / "logs").rglob("*")):
        if file.suffix == ".status" or file.name in ("log", "servers.log"):
            shown = file.read_text(errors="replace")[0 if file.suffix == ".status" else -2000:]
            print(f"--- {file.relative_to(folder)}\n{shown}")
    if status == 0:
        return Outcome.RIGHT
    # Python also gives 1 for a failed import, and the shell for any last command that failed.
    return Outcome.WRONG if status == 1 and VERDICT.search(text) else Outcome.UNKNOWN
