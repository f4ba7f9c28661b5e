"""perdure-lab, from its command line. The scenarios take over a minute each."""

import json
import shutil

import pytest
from conftest import ROOT
from labs import BRISK, NEEDS_ROOT, lab, passing_run

REFERENCE = ROOT / "workloads" / "fenwick.toml"
FIGURES = {"resume_s", "full_service_s", "calls_per_s", "call_p50_ms", "call_p99_ms",
           "cpu_us_per_call", "false_timeouts", "failovers", "violations"}
TINY_NODES = 8
# At the devices of all machines together. Lower them with each gain: journal/true-counters.md.
BYTES_FOR_A_CALL = {"sent_mb_per_s": 28_000, "written_mb_per_s": 74_000}

# However they are stretched, each of the three is drawn at least once.
MIX = """
[scale.tiny]
machines = 4
processes = 24

[scenario.mix]
warm_s = 6
mix = { of = ["servers", "disks", "rot"], for_s = 11.5 }

[scenario.servers]
steps = [
  { at_s = 0, do = "swap_addresses" },
  { at_s = 1, do = "stop_servers", what = "naming" },
  { at_s = 2, do = "start_servers" },
]

[scenario.disks]
steps = [
  { at_s = 0, do = "fill_disk", count = 1 },
  { at_s = 1, do = "fail_syncs", count = 1 },
  { at_s = 3, do = "mend_disk" },
]

[scenario.rot]
steps = [
  { at_s = 0, do = "power_cut", count = 1 },
  { at_s = 0, do = "corrupt_blobs" },
  { at_s = 0, do = "corrupt_logs" },
  { at_s = 2, do = "power_on" },
]
"""


@pytest.mark.parametrize("scenario", [
    "steady", pytest.param("site-restart", marks=pytest.mark.on_disk), "rack-loss", "storm",
    "dark-rack", "hiccup", "frozen-racks", "stepped-clocks", "rack-gone", "storm-pinned",
    pytest.param("full-disks-pinned", marks=NEEDS_ROOT),
    pytest.param("other-steps-pinned", marks=NEEDS_ROOT),
])
def test_every_promise_holds(tmp_path, scenario):
    workload = tmp_path / "brisk.toml"
    workload.write_text(BRISK)
    out = tmp_path / "out"

    name = scenario.removesuffix("-pinned")
    result = passing_run(workload, "--scenario", name, "--out", out,
                         *(["--pinned"] if name != scenario else []))

    assert FIGURES <= result.keys()
    assert result["servers"] == ("replicated" if name == scenario else "pinned")
    assert result["violations"] == 0
    for figure in ("calls_per_s", "servers_cpu_us_per_call", "sleeps_per_call", "packets_per_call"):
        assert result[figure] > 0
    assert json.loads(lab("check", out).stdout) == result
    assert (out / "plot.svg").exists()
    assert not (out / "machines").exists()
    shutil.rmtree(out)


@NEEDS_ROOT
def test_a_call_stays_within_its_budget_of_bytes(tmp_path):
    workload = tmp_path / "steady.toml"
    workload.write_text("[scenario.steady]\nwarm_s = 20\nmeasure_s = 20\n")

    result = passing_run(workload, "--scenario", "steady", "--out", tmp_path / "out")

    for figure, budget in BYTES_FOR_A_CALL.items():
        used = result[figure] * 1e6 * TINY_NODES / result["calls_per_s"]
        assert budget / 2 < used <= budget, figure
    assert None not in result["stages_ms"].values()
    shutil.rmtree(tmp_path / "out")


@NEEDS_ROOT
def test_every_promise_holds_in_a_short_random_mix(tmp_path):
    workload = tmp_path / "mix.toml"
    workload.write_text(MIX)

    run = lab("run", workload, "--scenario", "mix", "--out", tmp_path / "out")

    assert run.returncode == 0, run.stderr + run.stdout
    result = json.loads(run.stdout.splitlines()[-1])
    assert result["faults"].keys() == {"swap_addresses", "stop_servers", "fill_disk", "fail_syncs",
                                       "power_cut", "corrupt_blobs", "corrupt_logs"}
    assert not [caveat for caveat in result["caveats"] if "disks are in memory" not in caveat]
    shutil.rmtree(tmp_path / "out")


def test_an_unknown_key_is_refused_by_line_before_anything_starts(tmp_path):
    workload = tmp_path / "typo.toml"
    workload.write_text("[calls]\ntimeout = 2\n")

    run = lab("run", workload, "--out", tmp_path / "out")

    assert run.returncode == 2
    assert f"{workload}:2: calls.timeout " in run.stderr
    assert not (tmp_path / "out").exists()


def test_an_earlier_record_is_never_overwritten(tmp_path):
    (tmp_path / "run.json").write_text("earlier")

    run = lab("run", REFERENCE, "--out", tmp_path)

    assert run.returncode == 2
    assert "is not empty" in run.stderr
    assert (tmp_path / "run.json").read_text() == "earlier"
