#!/usr/bin/python3
"""A Python signal handler raises just as a `dequeue` has started its call, and the program keeps
the exception. Right: the message is back in its queue. CONTROL=1 drops the exception."""

from known_case import CONTROL, WORKER, attempt, need, perdure, python, said, verdict

perdure("up")
done = attempt("run", *WORKER, "--", *python(f"""
import _thread, itertools, perdure, signal
# The handler trips itself again, so it runs wherever Python runs one.
trip = map(_thread.interrupt_main, itertools.repeat(signal.SIGUSR2))
def count_down(*_):
    global left
    left -= 1
    if left == 0: raise InterruptedError
    if left > 0:
        for _ in trip: break
signal.signal(signal.SIGUSR2, count_down)
errors = []
for point in itertools.count(1):
    jobs = perdure.Queue.open("queue-0", f"jobs-{{point}}")
    jobs.enqueue("invoice")
    try:
        left = point
        for _ in trip: break
        jobs.dequeue()
        left = 0
        sys.exit(print("no message was hidden"))
    except InterruptedError as error:
        errors.append({"None" if CONTROL else "error"})
    if not any(time.sleep(0.1 * turn) or jobs.length().waiting for turn in range(10)):
        sys.exit(print("the message was hidden at point", point))
"""))
need("was hidden" in done.stdout, said(done))
verdict("no message" in done.stdout, done.stdout)
