#!/usr/bin/python3
"""A revision sets a far too small keep_journals, with a watch of 120 s. Seconds into the watch the
operator stops the fleet with `fleet scale 0`, and then undoes the revision. Right: "lower keep_
limits take effect only once a process has passed its watch", so the journal is whole. HOW=up scales
up again in place of the undo. CONTROL=1 does not scale down."""

import os
import time

from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet_file,
    main,
    need,
    perdure,
    release_of,
    until,
    verdict,
)


def journal():
    return perdure("journal", "worker-0", "paid", check=False).stdout.split()


def body():
    begin()
    perdure("apply", fleet_file("one", 1), "--wait")
    jobs = [f"job-{n}-" + "x" * 500 for n in range(100)]
    enqueue(*jobs)
    need(until(lambda: journal() == jobs), "the journal was never whole")
    perdure("apply", fleet_file("two", 1, top='keep_journals = "1KiB"', rollout="watch = 120"))
    need(until(lambda: release_of("worker-0") == "two"), "the canary did not start")
    jobs.append("one-more")
    enqueue("one-more")
    need(until(lambda: journal() == jobs), "the canary did no job")
    if not CONTROL:
        perdure("fleet", "scale", "worker", 0, "--wait")
    time.sleep(3)
    is_up = os.environ.get("HOW") == "up"
    perdure("fleet", *(["scale", "worker", 1] if is_up else ["undo", "worker"]), "--wait")
    until(lambda: journal() != jobs, 4)
    verdict(
        journal() == jobs,
        f"no watch was passed, and the journal has {len(journal())} of {len(jobs)} writes",
    )


main(body)
