"""The planted defects keep up with the sources."""

import subprocess

import pytest
from plant import HERE, PATCH, ROOT


@pytest.mark.parametrize("patch", sorted(HERE.rglob("*.patch")), ids=lambda patch: patch.stem)
def test_each_defect_still_applies_exactly(patch):
    done = subprocess.run([*PATCH, patch, "--forward", "--dry-run"], cwd=ROOT, text=True,
                          capture_output=True)
    assert done.returncode == 0, done.stdout
