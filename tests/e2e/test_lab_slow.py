"""The scenarios of machines that are slow but alive, from workloads/faults.toml."""

import json
import os
import shutil
import tomllib

import pytest
from conftest import ROOT
from labs import lab, passing_run

SCENARIOS = tomllib.loads((ROOT / "workloads" / "faults.toml").read_text())["scenario"]


def in_a_row(names, speed):
    """A workload whose scenario `row` plays those, so that they share one start and one end."""
    lines, start = [], 0
    for name in names:
        for step in SCENARIOS[name]["steps"]:
            step = {**step, "at_s": start + step["at_s"] / speed}
            lines.append(", ".join(f"{key} = {json.dumps(value)}" for key, value in step.items()))
        start = step["at_s"] + 1
    steps = "".join(f"  {{ {line} }},\n" for line in lines)
    return f"[scenario.row]\nwarm_s = 6\nsteps = [\n{steps}]\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_every_promise_holds_on_slow_machines(tmp_path):
    workload = tmp_path / "slow.toml"
    names = ["slow-disk", "stalled-disk", "slow-cpu", "slow-link", "lossy-link"]
    workload.write_text(in_a_row(names, speed=4))

    result = passing_run(workload, "--scenario", "row", "--out", tmp_path / "out")

    assert result["faults"].keys() == {"slow_disk", "stall_disk", "slow_cpu", "slow_link",
                                       "lossy_link", "power_cut"}
    shutil.rmtree(tmp_path / "out")


@pytest.mark.parametrize("workload, scale, scenario, step", [
    ("crowded", "four", "four", "power_cut"), ("uneven", "ten", "uneven", "slow_cpu"),
    ("uneven", "ten", "uneven-restart", "slow_cpu")])
def test_the_crowded_and_uneven_workloads_can_be_played(workload, scale, scenario, step):
    hosts = ",".join(f"127.0.0.{1 + host}" for host in range(4 if scale == "four" else 10))

    timeline = lab("timeline", ROOT / "workloads" / f"{workload}.toml", "--scale", scale,
                   "--scenario", scenario, "--hosts", hosts)

    assert timeline.returncode == 0, timeline.stderr
    assert step in timeline.stdout
