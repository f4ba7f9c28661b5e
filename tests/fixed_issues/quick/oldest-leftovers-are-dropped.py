#!/usr/bin/python3
"""Each of a process's 18 runs leaves a file in its private /tmp. Right: `leftovers` has them all.
CONTROL=1 has 17 runs."""

from known_case import CONTROL, PYTHON, perdure, start, verdict

RUNS = 17 if CONTROL else 18
perdure("up")
start("job", [PYTHON, "-c", "import tempfile; tempfile.mkstemp(prefix='report-')"])
for _ in range(RUNS - 1):
    perdure("wait", "job")
    perdure("restart", "job")
perdure("wait", "job")
kept = perdure("leftovers", "job").stdout.count("tmp/report-")
verdict(kept == RUNS, f"{kept} of {RUNS} files are kept")
