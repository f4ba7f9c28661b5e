"""The two main scenarios, with threaded and Python planners among the load."""

import json
import shutil

import pytest
from conftest import ROOT
from labs import BRISK, lab


@pytest.mark.parametrize("scenario, extra",
                         [pytest.param("site-restart", "", marks=pytest.mark.on_disk),
                          ("rack-loss", ""), ("site-restart", "parallel = true\n")],
                         ids=["site-restart", "rack-loss", "parallel"])
def test_every_promise_holds_for_threads_and_python(tmp_path, scenario, extra):
    workload = tmp_path / "mixed.toml"
    workload.write_text((ROOT / "workloads" / "mixed.toml").read_text() + extra + BRISK)
    out = tmp_path / "out"

    run = lab("run", workload, "--scale", "tiny", "--scenario", scenario, "--out", out)

    assert run.returncode == 0, run.stderr + run.stdout
    result = json.loads(run.stdout.splitlines()[-1])
    assert result["violations"] == 0 and result["restores"] > 0
    shutil.rmtree(out)
