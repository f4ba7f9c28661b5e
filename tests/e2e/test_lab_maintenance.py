"""The lab's checker, while a rack is drained, the key rotated and the binary replaced."""

import shutil

from conftest import NEXT
from labs import passing_run

NIGHT = """
[process]
threaded_share = 0.2
python_share = 0.05

[scenario.night]
warm_s = 3
steps = [
  { at_s = 0, do = "drain", what = "rack", count = 1 },
  { at_s = 0, do = "rotate_key" },
  { at_s = 1, do = "undrain" },
  { at_s = 1, do = "replace_binary" },
]
"""


def test_every_promise_holds_and_no_call_fails_on_a_maintenance_night(tmp_path):
    workload = tmp_path / "night.toml"
    workload.write_text(NIGHT)
    out = tmp_path / "out"

    result = passing_run(workload, "--scenario", "night", "--next-perdure", NEXT, "--out", out)

    assert result["errors"] == {}
    steps = result["maintenance"]
    assert [step["step"] for step in steps] == ["drain", "rotate_key", "undrain", "replace_binary"]
    assert steps[0]["strays"] == 0
    assert result["restores"] >= 120, "some process never left the old binary"
    shutil.rmtree(out)
