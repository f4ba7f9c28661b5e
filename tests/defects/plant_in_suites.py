#!/usr/bin/env python3
"""Plants each defect of SUITE/*.patch alone, and sees that the named tests of that suite fail.

They must also pass without it. Prints one row for each defect, and exits with 1 if any is missed.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from plant import HERE, PATCH, Scratch


def passes(scratch: Scratch, suite: str, tests: str) -> bool:
    scratch.command("ninja", "-C", "build", f"-j{scratch.jobs}", f"{suite}_test")
    program = scratch.sources / "build" / "tests" / f"{suite}_test"
    return subprocess.run([program, f"--gtest_filter={tests}"], capture_output=True).returncode == 0


def is_caught(scratch: Scratch, patch: Path) -> bool:
    header = patch.read_text().split("\n\n")[0]
    fields = dict(line.split(": ", 1) for line in header.splitlines())
    suite, tests = patch.parent.name, fields["Caught-by"]
    is_sound = passes(scratch, suite, tests)
    scratch.command(*PATCH, patch, "--forward")
    caught = is_sound and not passes(scratch, suite, tests)
    scratch.command(*PATCH, patch, "--reverse")
    print(f"| {fields['Defect']} | {tests} |", "" if caught else "WRONG", flush=True)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="for the builds")
    parser.add_argument("suite", nargs="?", default="*", help="only the defects of this one")
    options = parser.parse_args()
    patches = sorted(HERE.glob(f"{options.suite}/*.patch"))
    if not patches:
        parser.error(f"{options.suite} has no defects")
    with tempfile.TemporaryDirectory(prefix="perdure-defects-") as folder:
        scratch = Scratch(Path(folder), options.jobs)
        scratch.command("cmake", "--preset", "default", "-DBUILD_TESTING=ON")
        verdicts = [is_caught(scratch, patch) for patch in patches]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
