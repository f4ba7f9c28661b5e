"""The two main scenarios, with planners that sleep. Real ones need SOLVERS: see planners.toml."""

import json
import os
import shutil

import pytest
from conftest import ROOT
from labs import BRISK, lab

PLANNERS = ROOT / "workloads" / "planners.toml"

# The same fleet with no solver. Its rests are spread over 20 s, and a sleep begins 10 s into one.
RESTING = """
[scale.six]
racks = 5
machines = 5
processes = 20
servers = { storage = 2, queue = 2, ledger = 1 }

[process]
idle_share = 0.8
rest_s = 20
heap_kib = { fixed = 12288 }
handles = { storage = 2, queue = 3, ledger = 1 }

[scenario.site-restart]
warm_s = 25
steps = [
  { at_s = 0, do = "power_cut", what = "site" },
  { at_s = 3, do = "power_on", what = "site" },
]
"""


def test_every_promise_holds_for_planners_that_sleep_through_a_restart(tmp_path):
    workload = tmp_path / "resting.toml"
    workload.write_text(RESTING)
    out = tmp_path / "out"

    run = lab("run", workload, "--scale", "six", "--scenario", "site-restart", "--out", out)

    assert run.returncode == 0, run.stderr + run.stdout
    result = json.loads(run.stdout.splitlines()[-1])
    assert result["violations"] == 0 and result["restores"] > 0 and result["asleep_max"] > 0
    shutil.rmtree(out)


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
