"""The two main scenarios, with real planners. They need SOLVERS: see workloads/planners.toml."""

import json
import os
import shutil

import pytest

from conftest import ROOT
from test_lab import BRISK, lab

PLANNERS = ROOT / "workloads" / "planners.toml"


@pytest.mark.skipif("SOLVERS" not in os.environ,
                    reason="needs SOLVERS, a folder whose bin/python3 has OR-Tools")
@pytest.mark.parametrize("scenario", ["site-restart", "rack-loss"])
def test_every_promise_holds_for_real_planners(tmp_path, scenario):
    workload = tmp_path / "planners.toml"
    workload.write_text(PLANNERS.read_text() + BRISK)
    out = tmp_path / "out"

    run = lab("run", workload, "--scale", "six", "--scenario", scenario, "--out", out,
              "--solvers", os.environ["SOLVERS"])

    assert run.returncode == 0, run.stderr + run.stdout
    result = json.loads(run.stdout.splitlines()[-1])
    assert result["violations"] == 0 and result["restores"] > 0
    shutil.rmtree(out)


def test_without_a_solver_the_lab_says_what_it_needs(tmp_path):
    run = lab("run", PLANNERS, "--solvers", tmp_path, "--scale", "six", "--out", tmp_path / "out")

    assert run.returncode == 2 and "needs --solvers" in run.stderr
