"""The lab's checker, while every planner is upgraded under load."""

import json
import shutil

from labs import passing_run

# A step starts once the upgrade before it has ended. So one is undisturbed, and one is cut.
TWICE = """
[process]
threaded_share = 0.2
python_share = 0.05

[scenario.twice]
warm_s = 3
steps = [
  { at_s = 0, do = "upgrade", share = 0.5 },
  { at_s = 0, do = "upgrade", share = 0.34 },
  { at_s = 2, do = "power_cut", what = "site" },
  { at_s = 3, do = "power_on" },
]
"""


def test_every_promise_holds_through_an_upgrade_and_a_power_cut_in_another(tmp_path):
    workload = tmp_path / "twice.toml"
    workload.write_text(TWICE)
    out = tmp_path / "out"

    passing_run(workload, "--scenario", "twice", "--out", out)

    record = json.loads((out / "run.json").read_text())
    (first, second), (cut,) = record["upgrades"], record["faults"]
    assert first["until"] <= second["from"] < cut["start"] < second["until"]
    shutil.rmtree(out)
