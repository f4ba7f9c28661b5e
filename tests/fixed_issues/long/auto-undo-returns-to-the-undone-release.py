#!/usr/bin/python3
"""A bad release is rolled out completely, and the operator undoes it. While that undo is under way,
a third release is applied with auto_undo, and fails. Right: the fleet goes back to the good
release, and not to the one that was just undone. CONTROL=1 waits for the undo to finish first."""


from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet,
    fleet_file,
    history,
    main,
    memos,
    need,
    perdure,
    release_of,
    said,
    until,
    verdict,
)


def body():
    begin()
    perdure("apply", fleet_file("good", 4), "--wait")
    perdure(
        "apply", fleet_file("bad", 4, rollout="watch = 0.5"), "--wait"
    )  # It runs, but its results are wrong.
    perdure("fleet", "undo", "worker", *(["--wait"] if CONTROL else []))
    need(until(lambda: release_of("worker-0") == "good"), "the undo did not begin")
    need(CONTROL or history()[-1]["rollout"] == "rolling", "the undo ended too soon")
    applied = perdure(
        "apply",
        fleet_file("third", 4, "exits-with-4", rollout="auto_undo = true"),
        "--wait",
        check=False,
    )
    need(
        applied.returncode == 1 and until(lambda: fleet().get("state") == "converged", 60),
        f"it was not undone: {said(applied)}",
    )
    enqueue(*[f"job-{n}" for n in range(20)])
    need(until(lambda: len(memos()) == 20), "the jobs were not done")
    bad = [memo for memo in memos() if memo.endswith(" bad")]
    verdict(
        not bad,
        f"{fleet()['remarks'][-1]}; {len(bad)} of 20 later jobs were done by the bad release",
    )


main(body)
