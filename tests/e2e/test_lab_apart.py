"""`perdure-lab judge` and `join`, with two machines on each of four hosts."""

import json
import os
import shutil

import pytest

from hosts import Hosts

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

BRISK = """
[scale.tiny]
processes = 40

[scenario.steady]
warm_s = 2
measure_s = 4

[scenario.dark-rack]
warm_s = 6
steps = [
  { at_s = 0, do = "power_cut", what = "site" },
  { at_s = 1, do = "restore_old_disk", what = "machine", count = 1 },
  { at_s = 2, do = "power_on", what = "site" },
]

[scenario.leaders-loss]
warm_s = 6
steps = [
  { at_s = 0, do = "power_cut", what = "rack", leaders = true },
  { at_s = 6, do = "power_on" },
]
"""


def play(folder, *options):
    (folder / "brisk.toml").write_text(BRISK)
    with Hosts(folder, 4) as hosts:
        status, output = hosts.play(folder / "brisk.toml", *options)
    assert status == 0, output
    results = [json.loads(line) for line in output.splitlines()]
    for result in results:
        assert result["violations"] == 0
        assert result["caveats"] == []
        assert result["cpu_us_per_call"] and result["added_kib_per_process"]
        assert result["cpu_cores"]["lab"] > 0
        assert result["clock_error_ms"] > 0
    shutil.rmtree(folder)
    return results, hosts


@pytest.mark.on_disk
def test_a_series_goes_on_through_real_cuts(tmp_path):
    (steady, restart), hosts = play(tmp_path, "--scenario", "steady,dark-rack", "--real-cuts")

    assert hosts.cuts == [hosts.addresses] * 3
    assert steady["restores"] == 0
    assert restart["seed"] == steady["seed"] + 1
    assert restart["resume"]["processes"] == 40
    assert restart["resume"]["ready_s"] > 0
    assert restart["faults"] == {"power_cut": 4, "restore_old_disk": 1}
    assert restart["arrivals"]["names"]["connections"] > 0
    (table,) = restart["recoveries"]
    assert " ".join(table["phases"]) == "leaders servers restored released ready answered"
    assert table["phases"]["ready"]["count"] == 40
    assert table["hosts_until_ninety_answered"]["nodes"] is not None
    assert len(restart["steady_hosts"]["each"]) == 4


def test_a_rack_loss_can_take_the_leaders(tmp_path):
    (result,), hosts = play(tmp_path, "--scenario", "leaders-loss")

    assert hosts.cuts == []
    assert result["faults"] == {"power_cut": 1}
    assert result["failovers"] > 0
    assert result["resume"]["ready_s"] > 0
    assert [table["kind"] for table in result["recoveries"]] == ["loss"]
