"""Clocks that are read so often that the stub uses the host's readings again."""

import pytest
from conftest import BUILD

PROGRAM = BUILD / "tests" / "kernel_programs" / "clock_bursts"


@pytest.mark.parametrize("options", [[], ["--parallel"]], ids=["serial", "parallel"])
def test_they_show_sleeps_and_computing_and_never_go_back(lone, options):
    assert lone.run("run", *options, "--", PROGRAM).stdout == "sound\n"
