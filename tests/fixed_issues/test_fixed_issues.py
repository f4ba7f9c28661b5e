"""The scripts of issues that have been fixed. Each must pass."""

import os
from pathlib import Path

import pytest
from issue_scripts import for_each_script_in, status_of
from issue_scripts import installed  # noqa: F401


@pytest.mark.skipif(os.geteuid() != 0, reason="each script runs in namespaces, which needs root")
@for_each_script_in(Path(__file__).resolve().parent)
def test_fixed_issue(script, installed, tmp_path):  # noqa: F811
    assert status_of(script, installed, tmp_path) == 0
