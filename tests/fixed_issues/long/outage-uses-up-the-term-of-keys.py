#!/usr/bin/python3
"""A queue keeps keys for 20 s. A program orders three jobs, works for 6 s, and then collects their
results. If a key is unknown, it orders that job again. The site crashes once the jobs are done, and
is down for 25 s. Right: the program gets its three results, and each job is paid once. CONTROL=1 is
down for 1 s."""


from field_fleets import (
    CONTROL,
    LIBRARY,
    PAYER,
    accounts,
    apply,
    attempt,
    case,
    finish,
    logs,
    memos,
    need,
    perdure,
    python,
    until,
    verdict,
)

perdure("up")
accounts()
perdure("queue", "keep", "jobs", "--for", "20s")
apply("one", PAYER.replace("job.ack()", "job.ack('planned')"))
python(
    "orders",
    """
import perdure, time
jobs, keys = perdure.Queue.open("queue-0", "jobs"), ["north", "south", "east"]
for key in keys:
    jobs.enqueue_once(key, key)
time.sleep(6)
for key in keys:
    again = jobs.enqueue_once(key, key)
    print(key, "was kept" if again.repeated else "was forgotten", jobs.await_job(key).result.decode())
""",
    *LIBRARY,
    "--grant",
    "queue-0",
)

need(
    until(lambda: attempt("queue", "result", "jobs", "east").returncode == 0, 20)
    and not logs("orders"),
    "the jobs were not done in time",
)
case.crash(down=1 if CONTROL else 25)
told = finish("orders")
verdict(len(memos()) == 3, f"3 orders were paid {len(memos())} times. The program saw: {told}")
