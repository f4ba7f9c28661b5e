#!/usr/bin/python3
"""A thread dequeues a message, hands it to an older thread, and ends. That one works on it for 30 s
while a third reaches its upgrade point. Right: the work is finished. CONTROL=1 works for 5 s."""

from known_case import CONTROL, WORKER, attempt, perdure, python, reach, said, start, verdict

OLD = f"""
import perdure, queue, threading
handed = queue.SimpleQueue()
def work():
    handed.get()
    print("ready")
    time.sleep({5 if CONTROL else 30})
    print("finished")
def fetch():
    handed.put(perdure.Queue.open("queue-0", "jobs").dequeue())
for each in work, fetch: threading.Thread(target=each).start()
while True: perdure.upgrade_point(); time.sleep(0.05)
"""
perdure("up")
perdure("queue", "enqueue", "jobs", "a-17")
start("p", python(OLD), *WORKER)
reach("p")
done = attempt("upgrade", "p", "--", "/bin/true", timeout=90)
verdict(done.returncode != 0 or "finished" in perdure("logs", "p").stdout, said(done))
