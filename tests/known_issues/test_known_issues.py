"""A test for each scripted known issue, which is expected to fail.

A script that cannot set itself up shows nothing, so it fails the run. Some aim at a race, so a pass
does that only under `xfail_strict`.
"""

from pathlib import Path

import pytest
from issue_scripts import Outcome, for_each_script_in, needs_root, outcome_of
from issue_scripts import installed  # noqa: F401


@needs_root
@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@for_each_script_in(Path(__file__).resolve().parent)
def test_known_issue(script, installed, tmp_path):  # noqa: F811
    outcome = outcome_of(script, installed, tmp_path)

    if outcome == Outcome.UNKNOWN:
        pytest.fail("the script's set-up failed, or its time ran out")
    assert outcome == Outcome.RIGHT
