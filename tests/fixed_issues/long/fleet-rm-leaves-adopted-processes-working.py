#!/usr/bin/python3
"""A fleet adopts four processes of `perdure run`, and is removed while its canary still waits for
jobs. HOW=scale scales it to 0 instead. Right: once the command has given 0, none of the four takes
a job. CONTROL=1 lets the rollout finish first."""

import os
import time

from ops_fleet import (
    CONTROL,
    TMP,
    begin,
    enqueue,
    fleet,
    fleet_file,
    main,
    memos,
    need,
    perdure,
    processes,
    release_of,
    said,
    start,
    until,
    verdict,
)

HOW = os.environ.get("HOW", "rm")


def body():
    begin()
    start(
        "worker",
        [TMP + "/worker"],
        "--count",
        4,
        "--grant",
        "queue-0",
        "--grant",
        "ledger-0",
        "-e",
        "RELEASE=old",
    )
    need(until(lambda: all(release_of(f"worker-{n}") for n in range(4))), "they did not start")
    perdure(
        "apply",
        fleet_file("new", 4, rollout="" if CONTROL else "jobs = 5"),
        *(["--wait"] if CONTROL else []),
    )
    need(
        until(lambda: release_of("worker-0") == "new" and fleet()["running"] == 4),
        f"the fleet did not adopt them: {fleet()}",
    )
    asked = said(perdure("fleet", "rm", "worker", check=False))
    done = perdure(
        "fleet",
        *(["rm", "worker", "--yes"] if HOW == "rm" else ["scale", "worker", 0]),
        "--wait",
        "--timeout",
        30,
        check=False,
    )
    if done.returncode:
        verdict(True, "it does not claim success: " + said(done))
    enqueue(*[f"job-{n}" for n in range(20)])
    time.sleep(4)
    running = [name for name, p in processes().items() if p["state"] != "exited"]
    verdict(
        not running and not memos(),
        f"'{asked}'. After `fleet {HOW} --wait` gave 0, {running} run, and have paid for {len(memos())} later jobs",
    )


main(body)
