"""A test for each scripted known issue, which is expected to fail.

Some aim at a race, so a pass and a failed set-up count as errors only under `xfail_strict`.
"""

from pathlib import Path

import pytest
from issue_scripts import for_each_script_in, status_of
from issue_scripts import installed  # noqa: F401


@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@for_each_script_in(Path(__file__).resolve().parent)
def test_known_issue(script, installed, tmp_path, pytestconfig):  # noqa: F811
    status = status_of(script, installed, tmp_path)

    if status not in (0, 1) and pytestconfig.getini("xfail_strict"):
        pytest.fail("the script's set-up failed, or its time ran out")
    assert status == 0
