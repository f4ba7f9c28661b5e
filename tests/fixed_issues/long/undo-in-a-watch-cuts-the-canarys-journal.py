#!/usr/bin/python3
"""A revision sets a far too small keep_journals, with a watch of 120 s. Its canary does one job.
Seconds later the operator runs `fleet undo`. Right: "lower keep_ limits take effect in a running
process only after its watch", which never ended, so the journal is whole. CONTROL=1 gives the
canary no job. HOW=fails has the canary fail in its watch, after its job, with auto_undo. HOW=apply
applies a mended file."""

import json
import os
import time

from ops_fleet import (
    CONTROL,
    WORKER,
    build_worker,
    enqueue,
    fleet,
    fleet_file,
    main,
    memos,
    need,
    open_accounts,
    perdure,
    release_of,
    state,
    until,
    verdict,
)

HOW = os.environ.get("HOW", "undo")


def body():
    build_worker(
        WORKER.replace(
            "job.ack().value();", 'job.ack().value();\n    if (manner == "fails-later") return 5;'
        )
    )
    perdure("up", timeout=120)
    open_accounts()
    perdure("apply", fleet_file("one", 1), "--wait")
    jobs = [f"job-{n}-" + "x" * 500 for n in range(100)]
    enqueue(*jobs)

    def journal():
        return perdure("journal", "worker-0", "paid", check=False).stdout.split()

    need(until(lambda: journal() == jobs), "the journal was never whole")
    perdure(
        "apply",
        fleet_file(
            "two",
            1,
            "fails-later" * (HOW == "fails"),
            top='keep_journals = "1KiB"',
            rollout="watch = 120\n" + "auto_undo = true" * (HOW == "fails"),
        ),
    )
    need(until(lambda: release_of("worker-0") == "two"), "the canary did not start")
    if not CONTROL:
        jobs.append("one-more")
        enqueue("one-more")
        need(until(lambda: "one-more two" in memos()), "the canary did no job")
    if HOW != "fails" or CONTROL:
        time.sleep(3)
        need(
            journal() == jobs and state("worker-0")["upgrade"] == "watched",
            f"before the undo: {len(journal())} writes, {state('worker-0')}",
        )
        perdure(
            *(["apply", fleet_file("three", 1)] if HOW == "apply" else ["fleet", "undo", "worker"]),
            "--wait",
        )
    need(
        until(lambda: fleet()["revision"] == 3 and fleet()["state"] == "converged"),
        f"it was not undone: {fleet()}",
    )
    until(lambda: journal() != jobs, 4)
    limit = json.loads(perdure("retain", "worker-0", "--json").stdout)["processes"][0][
        "keep_journal_bytes"
    ]
    verdict(
        journal() == jobs,
        f"the revision never passed its watch, and the journal has {len(journal())} of its {len(jobs)} confirmed writes; the limit is now {limit}",
    )


main(body)
