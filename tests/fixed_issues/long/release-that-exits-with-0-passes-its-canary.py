#!/usr/bin/python3
"""A bad release exits with 0 at once, as one does that only prints its usage. With restart =
"always", fleets.md counts that as a failure. Right: the rollout fails, only the canary gets the
release, and the fleet goes on working. CONTROL=1 exits with 4 instead."""

import os
import time

from ops_fleet import (
    CONTROL,
    begin,
    fleet,
    fleet_file,
    history,
    logs,
    main,
    need,
    perdure,
    processes,
    said,
    verdict,
)

COUNT = int(os.environ.get("COUNT", 4))


def body():
    begin()
    perdure("apply", fleet_file("good", COUNT), "--wait")
    for attempt in range(int(os.environ.get("TRIES", 5))):
        bad = f"bad{attempt}"
        applied = perdure(
            "apply",
            fleet_file(
                bad,
                COUNT,
                "exits-with-4" if CONTROL else "exits-with-0",
                rollout=os.environ.get("ROLLOUT", ""),
            ),
            "--wait",
            "--timeout",
            30,
            check=False,
        )
        time.sleep(4)
        reached = [name for name in processes() if bad + " starts" in logs(name)]
        outcome, now = history()[-1]["rollout"], fleet()
        if applied.returncode == 0 or outcome == "done" or len(reached) > 1:
            verdict(
                False,
                f"try {attempt}: apply --wait gave {applied.returncode}, history says '{outcome}', the release reached {len(reached)} of {COUNT} processes, "
                f"and the fleet is {now['state']} with {now['running']} running",
            )
        need(outcome == "failed", "the rollout did not end: " + said(applied))
    verdict(True, "each rollout failed at its canary")


main(body)
