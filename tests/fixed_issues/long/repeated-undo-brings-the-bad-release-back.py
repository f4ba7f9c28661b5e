#!/usr/bin/python3
"""`fleet undo --wait` is killed while it waits, and is repeated, as guarantees.md and
maintenance.md say to. Right: the fleet ends on the good release, or the repeat is refused.
CONTROL=1 lets the first command finish, and repeats nothing."""


from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet,
    fleet_file,
    history,
    launch,
    main,
    memos,
    need,
    perdure,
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
    first = launch("fleet", "undo", "worker", "--wait")
    if CONTROL:
        need(first.wait(60) == 0, "the undo failed")
        repeat = None
    else:
        need(until(lambda: len(history()) == 3), "the undo stored nothing")
        need(first.poll() is None, "the undo ended too soon")
        first.kill()
        repeat = perdure("fleet", "undo", "worker", "--wait", check=False)
    need(until(lambda: fleet().get("state") == "converged", 60), f"it did not converge: {fleet()}")
    enqueue(*[f"job-{n}" for n in range(20)])
    need(until(lambda: len(memos()) == 20), "the jobs were not done")
    bad = [memo for memo in memos() if memo.endswith(" bad")]
    verdict(
        not bad,
        f"{len(bad)} of 20 later jobs were done by the bad release"
        + (f"; the repeat gave {repeat.returncode}: {said(repeat)}" if repeat else ""),
    )


main(body)
