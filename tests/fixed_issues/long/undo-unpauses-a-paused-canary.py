#!/usr/bin/python3
"""An operator pauses a canary during its watch, and then undoes the rollout. HOW=apply applies a
third revision instead. Right: the process stays paused, and takes no job, until `perdure resume`.
CONTROL=1 pauses it before the rollout."""

import os

from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet_file,
    main,
    memos,
    need,
    perdure,
    release_of,
    state,
    until,
    verdict,
)

HOW = os.environ.get("HOW", "undo")


def body():
    begin()
    perdure("apply", fleet_file("one", 1), "--wait")
    if CONTROL:
        perdure("pause", "worker-0")
    perdure("apply", fleet_file("two", 1, rollout="watch = 60"))
    if not CONTROL:
        need(until(lambda: release_of("worker-0") == "two"), "the canary did not start")
        perdure("pause", "worker-0")
    need(state("worker-0")["state"] == "paused", "it was not paused")
    perdure(*(["fleet", "undo", "worker"] if HOW == "undo" else ["apply", fleet_file("three", 1)]))
    enqueue(*[f"job-{n}" for n in range(5)])
    until(lambda: len(memos()) == 5, 6)
    now = state("worker-0")["state"]
    verdict(
        now == "paused" and not memos(),
        f"with no `resume`, worker-0 is {now}, and has paid for {memos()}",
    )


main(body)
