#!/usr/bin/python3
"""`logs -f 'worker-*'` follows a fleet that is scaled down and up again. HOW=kill kills a process
instead, which the fleet replaces. Right: each line is shown once. CONTROL=1 restarts the processes
by a rollout."""

import os
import subprocess

from ops_fleet import (
    CONTROL,
    PERDURE,
    TMP,
    begin,
    case,
    fleet_file,
    logs,
    main,
    need,
    ours,
    perdure,
    until,
    verdict,
)

HOW = os.environ.get("HOW", "scale")


def body():
    begin()
    perdure("apply", fleet_file("one", 2), "--wait")
    with open(TMP + "/followed", "w") as file:
        ours.append(
            subprocess.Popen(
                [PERDURE, "logs", "-f", "worker-*"],
                env={**os.environ, "PERDURE_DIR": case.SITE},
                stdout=file,
                stderr=subprocess.STDOUT,
            )
        )

    def followed():
        return sorted(
            line
            for line in open(TMP + "/followed").read().splitlines()
            if line.startswith("worker-1:")
        )

    need(until(lambda: len(followed()) == 1), "the follower showed nothing")
    if CONTROL:
        perdure("apply", fleet_file("two", 2), "--wait")
    elif HOW == "kill":
        perdure("kill", "worker-1")
    else:
        perdure("fleet", "scale", "worker", 1, "--wait")
        perdure("fleet", "scale", "worker", 2, "--wait")
    need(until(lambda: logs("worker-1").count("starts") == 2), "worker-1 did not start again")
    until(lambda: len(followed()) > 2, 6)
    written = logs("worker-1").splitlines()
    verdict(
        len(followed()) == len(written),
        f"worker-1 wrote {written}, and the follower showed {followed()}",
    )


main(body)
