#!/usr/bin/python3
"""A healthy new program computes on a job, with no side effect yet, during its watch. The fleet is
scaled down and up. HOW=undo undoes the rollout instead. The queue allows one delivery. Right: the
job is finished, or goes back with no delivery counted, and is paid. CONTROL=1 has a watch that is
over by then."""

import os

from ops_fleet import (
    CONTROL,
    WORKER,
    build_worker,
    enqueue,
    fleet_file,
    logs,
    main,
    memos,
    need,
    open_accounts,
    perdure,
    release_of,
    until,
    verdict,
)

HOW = os.environ.get("HOW", "scale")


def body():
    build_worker(
        WORKER.replace(
            "    ledger.transfer",
            '    std::cout << "computing" << std::endl;\n    std::this_thread::sleep_for(5s);\n    ledger.transfer',
        )
    )
    perdure("up")
    open_accounts()
    perdure("apply", fleet_file("one", 1), "--wait")
    perdure("queue", "limit", "jobs", 1)
    perdure(
        "apply",
        fleet_file("two", 1, rollout=f"watch = {0.5 if CONTROL else 30}"),
        *(["--wait"] if CONTROL else []),
    )
    need(until(lambda: release_of("worker-0") == "two"), "the new program did not start")
    enqueue("job")
    need(until(lambda: "computing" in logs("worker-0")), "it took no job")
    if HOW == "scale":
        perdure("fleet", "scale", "worker", 0, "--wait")
        perdure("fleet", "scale", "worker", 1)
    else:
        perdure("fleet", "undo", "worker", "--wait")

    def aside():
        return perdure("queue", "list").stdout.splitlines()[1:]

    need(until(lambda: memos() or aside()), "the job neither ended nor was set aside")
    verdict(bool(memos()), f"paid: {memos()}; set aside: {aside()}")


main(body)
