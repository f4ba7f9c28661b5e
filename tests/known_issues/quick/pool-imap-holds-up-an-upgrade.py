#!/usr/bin/python3
"""A point follows each result of `Pool.imap` over many slow tasks. Right: the upgrade does not wait
for the tasks in the pool's pipe. CONTROL=1 gives the pool two at a time."""

from known_case import CONTROL, WORKER, attempt, perdure, python, reach, said, start, verdict

OLD = f"""
import multiprocessing, perdure
pool = multiprocessing.Pool(2)
while True:
    for _ in pool.imap(time.sleep, [0.5] * {2 if CONTROL else 5000}):
        print("ready")
        perdure.upgrade_point()
"""
perdure("up")
start("p", python(OLD), *WORKER)
reach("p")
done = attempt("upgrade", "p", "--timeout", 15, "--", "/bin/true")
verdict(done.returncode == 0, said(done)[-120:])
