"""The scripts of issues that have been fixed. Each must pass."""

from pathlib import Path

from issue_scripts import Outcome, for_each_script_in, needs_root, outcome_of
from issue_scripts import installed  # noqa: F401


@needs_root
@for_each_script_in(Path(__file__).resolve().parent)
def test_fixed_issue(script, installed, tmp_path):  # noqa: F811
    assert outcome_of(script, installed, tmp_path) == Outcome.RIGHT
