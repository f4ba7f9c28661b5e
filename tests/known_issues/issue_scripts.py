"""Runs the scripts of tests/known_issues and tests/fixed_issues.

Each script says in its first lines what is right. It exits with 0 if Perdure does that, with 1 if
it shows the bug, and with 2 if its own set-up failed. Those in `long/` take minutes or gigabytes.
"""

import os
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


def status_of(script, prefix, state_folder):
    env = {**os.environ, "PERDURE_PREFIX": prefix, "PERDURE": f"{prefix}/bin/perdure",
           "XDG_STATE_HOME": str(state_folder), "PYTHONPATH": str(HERE / "lib"),
           "PYTHONDONTWRITEBYTECODE": "1", "WORK": "/var/tmp"}
    env.pop("PERDURE_DIR", None)
    return subprocess.run([*APART, script, LIMITS_S[script.parent.name]], env=env,
                          stdin=subprocess.DEVNULL).returncode
