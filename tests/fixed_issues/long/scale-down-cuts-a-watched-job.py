#!/usr/bin/python3
"""A release with `watch = 30` is being rolled out to three workers. Each new program has taken a
job, and plans for 10 s before it pays. The fleet is scaled to one. Right: the surplus workers
finish their jobs, so all three are paid at their first delivery. The queue allows one delivery.
CONTROL=1 has `watch = 1`, so the rollout is over by then."""


from field_fleets import (
    CONTROL,
    LIBRARY,
    PAYER,
    PYTHON,
    accounts,
    apply,
    enqueue,
    logs,
    members,
    memos,
    need,
    perdure,
    running,
    say,
    until,
    verdict,
)

BODY = PAYER.replace("    ledger.", "    print('planning')\n    time.sleep(10)\n    ledger.")
POLICY = {"first": 3, "watch": 1 if CONTROL else 30}
perdure("up")
accounts()
perdure(
    "run",
    *LIBRARY,
    "--grant",
    "queue-0",
    "--",
    PYTHON,
    "-c",
    "import perdure; perdure.Queue.open('queue-0', 'jobs').limit_deliveries(1)",
)
apply("one", BODY, count=3)
apply("two", BODY, count=3, rollout=POLICY, wait=CONTROL)
need(
    until(lambda: list(running().values()) == ["two"] * 3),
    f"the rollout did not begin: {running()}",
)
enqueue(["north", "south", "east"])
need(until(lambda: all("planning" in logs(name) for name in members())), "the workers took no jobs")
perdure("fleet", "scale", "worker", 1, "--wait", "--timeout", 60)
until(lambda: len(memos()) == 3, 35)
say(perdure("events", "-n", 12).stdout)
verdict(
    len(memos()) == 3,
    f"{len(memos())} of 3 jobs were paid. Set aside: {perdure('queue', 'list', 'jobs', check=False).stdout}",
)
