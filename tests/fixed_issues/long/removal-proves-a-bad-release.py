#!/usr/bin/python3
"""A bad release's canary acknowledges no job, so its rollout waits. The operator runs `fleet rm`,
and applies a mended file while one long job still holds the removal up. Right: the bad release
never reaches more than its canary. CONTROL=1 applies the mended file with no `fleet rm`."""

import json
import time

from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet,
    fleet_file,
    history,
    logs,
    main,
    memos,
    need,
    perdure,
    processes,
    release_of,
    until,
    verdict,
)


def body():
    begin()
    perdure("apply", fleet_file("good", 6), "--wait")
    perdure("pause", "worker-0")  # So that another takes the long job.
    enqueue("long")
    need(until(memos), "nobody took the long job")
    perdure("resume", "--detach", "worker-0")
    perdure("apply", fleet_file("bad", 6, "sets-aside", rollout="jobs = 20"))
    need(
        until(lambda: "0 of 20 jobs" in str(fleet()["remarks"])),
        f"the canary does not wait: {fleet()}",
    )
    if not CONTROL:
        perdure("fleet", "rm", "worker", "--yes")
        need(until(lambda: fleet()["stopping"] == 1), "the others did not stop")
    perdure("apply", fleet_file("mended", 6, rollout="jobs = 20"))
    need(
        until(lambda: release_of("worker-0") == "mended" and fleet()["running"] == 6),
        f"it did not start: {fleet()}",
    )
    outcome = [revision["rollout"] for revision in history()]
    enqueue(*[f"job-{n}" for n in range(20)])
    time.sleep(2)
    reached = [name for name in processes() if "bad starts" in logs(name)]
    aside = json.loads(perdure("queue", "ls", "--json").stdout)["queues"][0]["set_aside"]
    verdict(
        len(reached) == 1,
        f"the history says {outcome}; the bad release reached {sorted(reached)}, and has set {aside} of 20 jobs aside",
    )


main(body)
