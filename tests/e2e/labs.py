"""Runs `perdure-lab`."""

import json
import os
import subprocess

import pytest
from conftest import BUILD

NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
# The reference scenarios with shorter waits. Keys that are left out keep the reference's values.
BRISK = """
[scenario.steady]
warm_s = 5
measure_s = 10

[scenario.site-restart]
warm_s = 10
steps = [
  { at_s = 0, do = "power_cut", what = "site" },
  { at_s = 3, do = "power_on", what = "site" },
]

[scenario.rack-loss]
warm_s = 10

[scenario.rack-gone]
warm_s = 10
steps = [
  { at_s = 0, do = "power_cut", what = "rack", count = 1 },
  { at_s = 1, do = "wipe_disk" },
]

[scenario.storm]
warm_s = 10
steps = [
  { at_s = 0, do = "power_cut", what = "site" },
  { at_s = 15, do = "power_on", what = "site", late_servers = { share = 0.3, up_to_s = 10 } },
  { at_s = 17, do = "restart_servers", share = 0.3 },
]

[scenario.dark-rack]
warm_s = 10

[scenario.hiccup]
warm_s = 10

[scenario.frozen-racks]
warm_s = 5
steps = [
  { at_s = 0, do = "pause", what = "rack", count = 1 },
  { at_s = 7, do = "unpause" },
  { at_s = 9, do = "pause", what = "rack", count = 1 },
  { at_s = 16, do = "unpause" },
  { at_s = 18, do = "pause", what = "rack", count = 1 },
  { at_s = 25, do = "unpause" },
]

[scenario.stepped-clocks]
warm_s = 5
measure_s = 22
steps = [
  { at_s = 0, do = "step_clock", what = "machine", count = 8 },
  { at_s = 3, do = "power_cut", what = "site" },
  { at_s = 4, do = "power_on" },
  { at_s = 8, do = "power_cut", what = "site" },
  { at_s = 9, do = "power_on" },
  { at_s = 13, do = "power_cut", what = "site" },
  { at_s = 14, do = "power_on" },
  { at_s = 18, do = "power_cut", what = "site" },
  { at_s = 19, do = "power_on" },
]

[scenario.full-disks]       # for longer than a timeout may be late
warm_s = 5
measure_s = 14
steps = [
  { at_s = 0, do = "fill_disk", what = "servers", count = 8 },
  { at_s = 12, do = "mend_disk" },
]

[scenario.other-steps]
warm_s = 10
steps = [
  { at_s = 0, do = "step_clock", what = "machine", count = 4 },
  { at_s = 1, do = "cut_off", what = "rack", count = 1 },
  { at_s = 5, do = "reconnect", what = "rack" },
  { at_s = 8, do = "power_cut", what = "naming", count = 2 },
  { at_s = 9, do = "power_cut", what = "servers", count = 2 },
  { at_s = 9, do = "wipe_disk", what = "servers", count = 1 },
  { at_s = 10, do = "power_on", what = "site" },
]
"""


def lab(*args):
    return subprocess.run([BUILD / "bin" / "perdure-lab", *map(str, args)], text=True,
                          capture_output=True, timeout=900)


def passing_run(workload, *options):
    """Gives the result of a tiny run that broke no promise, and left nothing unchecked."""
    run = lab("run", workload, "--scale", "tiny", *options)
    assert run.returncode == 0, run.stderr + run.stdout
    result = json.loads(run.stdout.splitlines()[-1])
    of_the_host = ("without root", "the disks are in memory", "the lab's own host was frozen")
    assert not [caveat for caveat in result["caveats"] if not caveat.startswith(of_the_host)]
    return result
