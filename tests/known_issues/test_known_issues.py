"""Shows that each scripted limit or known issue is still there, as its script describes it.

Each script beside this file says in its first lines what is right. It exits with 0 if Perdure does
that, with 1 if it shows the bug, and with 2 if its own set-up failed.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("PERDURE_BUILD", HERE.parents[1] / "build"))
SCRIPTS = sorted(path for path in HERE.glob("*-*") if path.suffix in (".py", ".sh"))
LIMIT_S = 240
# Whatever a script starts or mounts ends with it, even if it hangs. This needs root. The shell
# stays, to reap orphans.
APART = ["unshare", "--pid", "--kill-child", "--mount-proc", "--",
         "bash", "-c", f'timeout {LIMIT_S} "$0"; exit']


@pytest.fixture(scope="module")
def installed():
    """The build, installed where the unprivileged users of some scripts can run it."""
    with tempfile.TemporaryDirectory(prefix="perdure-known-issues-") as prefix:
        os.chmod(prefix, 0o755)
        subprocess.run(["cmake", "--install", BUILD, "--strip", "--prefix", prefix], check=True)
        yield prefix


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_known_issue(script, installed, tmp_path):
    env = {**os.environ, "PERDURE_PREFIX": installed, "PERDURE": f"{installed}/bin/perdure",
           "XDG_STATE_HOME": str(tmp_path)}
    env.pop("PERDURE_DIR", None)

    status = subprocess.run([*APART, script], env=env, stdin=subprocess.DEVNULL,
                            timeout=LIMIT_S + 10).returncode

    assert status != 0, "it did not show: if it is fixed, delete this script and its README row"
    assert status == 1, "the script's set-up failed, or its time ran out"
    pytest.xfail("a known issue")
