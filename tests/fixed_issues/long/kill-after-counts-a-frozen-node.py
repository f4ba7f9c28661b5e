#!/usr/bin/python3
"""Each job takes 3 s, and kill_after is 8 s. The site's only node is frozen for 9 s just after a
rollout has begun. Right: the worker finishes its job and is upgraded, since it has had under 3 s in
which to reach its point. CONTROL=1 leaves the freeze out."""

import os
import signal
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
    parts,
    perdure,
    release_of,
    until,
    verdict,
)


def body():
    build_worker(
        WORKER.replace(
            "    job.ack()",
            "    for (int step = 0; step < 30; ++step) std::this_thread::sleep_for(100ms);\n    job.ack()",
        )
    )
    perdure("up")
    open_accounts()
    node = parts()["node-0"]["pid"]
    perdure("apply", fleet_file("one", 1, rollout="kill_after = 8"), "--wait")
    enqueue("job")
    need(until(memos), "it took no job")
    perdure("apply", fleet_file("two", 1, rollout="kill_after = 8"))
    time.sleep(0.8)
    need(release_of("worker-0") == "one", "the job ended too soon")
    if not CONTROL:
        os.kill(node, signal.SIGSTOP)
        time.sleep(9)
        os.kill(node, signal.SIGCONT)
    need(until(lambda: fleet().get("state") == "converged"), f"it did not converge: {fleet()}")
    aside = perdure("queue", "list").stdout.splitlines()[1:]
    verdict(not aside, f"set aside: {aside}")


main(body)
