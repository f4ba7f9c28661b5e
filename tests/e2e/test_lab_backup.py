"""The lab's checker, on a site that is backed up under load, destroyed and restored."""

import shutil

from labs import passing_run

DISASTER = """
[scenario.disaster]
warm_s = 3
steps = [{ at_s = 0, do = "restore_backup" }, { at_s = 0, do = "power_on" }]
"""


def test_every_promise_holds_from_the_cut_on(tmp_path):
    workload = tmp_path / "disaster.toml"
    workload.write_text(DISASTER)
    out = tmp_path / "out"

    result = passing_run(workload, "--scenario", "disaster", "--out", out)

    assert result["restores"] >= 120
    shutil.rmtree(out)
