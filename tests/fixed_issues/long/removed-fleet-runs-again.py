#!/usr/bin/python3
"""`fleet rm --yes` is given while one of six workers is still in a job. A new file of the same name
is then applied, and 40 jobs come. Right: the removed release never starts again and pays none of
those jobs, or the apply is refused. CONTROL=1 waits for the removal to end."""

import time

from field_fleets import (
    CONTROL,
    PAYER,
    accounts,
    apply,
    enqueue,
    fleet_file,
    fleet_state,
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

BODY = PAYER.replace(
    "    ledger.", "    time.sleep(8 if job.body == b'long' else 0.2)\n    ledger."
)
perdure("up")
accounts()
apply("old", BODY, count=6)
enqueue(["long"])
time.sleep(1)
perdure("fleet", "rm", "worker", "--yes", *(["--wait"] if CONTROL else []))
need(until(lambda: len(running()) <= 1), "the workers did not stop")
stopped = [name for name in members() if name not in running()]
need(CONTROL or len(stopped) == 5, "the long job had ended")
applied = perdure("apply", fleet_file("new", BODY, count=6, rollout={"jobs": 20}), check=False)
if applied.returncode:
    verdict(True, "the apply was refused: " + applied.stderr)
time.sleep(5)
enqueue(f"job-{n}" for n in range(40))
need(until(lambda: len(memos()) == 41, 60), f"the jobs were not done: {fleet_state()}")
again = [name for name in stopped if logs(name).count("started old") > 1]
paid = sum(release == "old" and job != "long" for job, release in memos())
say(perdure("fleet", "history", "worker").stdout)
verdict(
    not again,
    f"{len(again)} stopped processes started the removed release again, and it paid {paid} of the 40 later jobs",
)
