#!/usr/bin/python3
"""A job writes a report in its private /tmp, and is killed. Right: `leftovers` gives the report.
CONTROL=1 ends it with SIGTERM."""

from known_case import (
    CONTROL,
    MOUNT,
    ONLY_STORAGE,
    attempt,
    need,
    perdure,
    python,
    reach,
    start,
    state,
    until,
    verdict,
)

perdure("up", *ONLY_STORAGE)
start("job", python("with open('/tmp/report', 'w') as file: file.write('17 routes')\nhold()"), *MOUNT)
reach("job")
perdure("checkpoint", "job")
perdure("kill", "--signal", "TERM" if CONTROL else "KILL", "job")
need(until(lambda: state("job").get("state") == "exited"), "the job did not end")
left = attempt("leftovers", "job")
kept = "17 routes" in left.stdout
verdict(kept, "the report was kept" if kept else "the report is gone: " + left.stderr)
