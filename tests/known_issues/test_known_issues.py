"""A test for each scripted known issue, which is expected to fail.

Each script says in its first lines what is right. It exits with 0 if Perdure does that, with 1 if
it shows the bug, and with 2 if its own set-up failed. Some aim at a race, so the first and the last
count as errors only under `xfail_strict`. Those in `long/` take minutes or gigabytes.
"""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("PERDURE_BUILD", HERE.parents[1] / "build"))
SCRIPTS = sorted([*HERE.glob("quick/*-*"), *HERE.glob("long/*-*")])
LIMITS_S = {"quick": "240", "long": "420"}
# Whatever a script starts or mounts ends with it, even if it hangs. This needs root. The shell
# stays, to reap orphans.
APART = ["unshare", "--pid", "--kill-child", "--mount-proc", "--",
         "bash", "-c", 'env --default-signal timeout --kill-after 5 "$1" "$0"; exit']


@pytest.fixture(scope="module")
def installed():
    """The build, installed where the unprivileged users of some scripts can run it."""
    with tempfile.TemporaryDirectory(prefix="perdure-known-issues-") as prefix:
        os.chmod(prefix, 0o755)
        subprocess.run(["cmake", "--install", BUILD, "--strip", "--prefix", prefix], check=True)
        yield prefix


@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: f"{path.parent.name}/{path.stem}")
def test_known_issue(script, installed, tmp_path, pytestconfig):
    env = {**os.environ, "PERDURE_PREFIX": installed, "PERDURE": f"{installed}/bin/perdure",
           "XDG_STATE_HOME": str(tmp_path), "PYTHONPATH": str(HERE / "lib"),
           "PYTHONDONTWRITEBYTECODE": "1"}
    env.pop("PERDURE_DIR", None)

    status = subprocess.run([*APART, script, LIMITS_S[script.parent.name]], env=env,
                            stdin=subprocess.DEVNULL).returncode

    if status not in (0, 1) and pytestconfig.getini("xfail_strict"):
        pytest.fail("the script's set-up failed, or its time ran out")
    assert status == 0
