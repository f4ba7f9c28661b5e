"""The lab's checker, on faults that reach a replicated server otherwise than a pinned one."""

import json
import shutil
from pathlib import Path

from labs import NEEDS_ROOT, passing_run

WORKLOAD = """
[scenario.row]
warm_s = 8
steps = [
  { at_s = 0, do = "step_clock", what = "machine", count = 4 },
  { at_s = 1, do = "cut_off", what = "rack", count = 1 },
  { at_s = 5, do = "reconnect", what = "rack" },
  { at_s = 8, do = "power_cut", what = "naming", count = 2 },
  { at_s = 10, do = "power_on", what = "site" },
  { at_s = 12, do = "fill_disk", what = "rack", count = 1 },
  { at_s = 24, do = "mend_disk" },
  { at_s = 27, do = "stop_servers", count = 4 },
  { at_s = 28, do = "rebind_servers" },
  { at_s = 29, do = "start_servers" },
]
"""


@NEEDS_ROOT
def test_every_promise_holds_through_a_partition_full_disks_and_rebinds(tmp_path: Path) -> None:
    workload = tmp_path / "row.toml"
    workload.write_text(WORKLOAD)
    out = tmp_path / "out"

    result = passing_run(workload, "--scenario", "row", "--out", out)

    assert result["servers"] == "replicated"
    assert result["errors"]["ESTALE"] > 0
    record = json.loads((out / "run.json").read_text())
    assert record["placements"].keys() == set(record["replicated"])
    shutil.rmtree(out)
