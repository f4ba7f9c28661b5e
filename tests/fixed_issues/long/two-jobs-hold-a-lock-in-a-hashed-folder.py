#!/usr/bin/python3
"""On a personal site, two processes never hold one lock in /tmp. A tool keeps its lock in a folder
that only its user may enter, /tmp/planner-HASH/lock, where the hash is that of the project's path.
Under that flock it adds 1 to a counter. Two jobs run it at once. Right: the counter ends at 2, or a
job fails. The control makes the folder with mode 0755."""


from known_case import CONTROL, TMP, logs, need, personal, python, read, until, verdict, write

TOOL = python(
    f"""
import fcntl, hashlib
folder = "/tmp/planner-" + hashlib.sha256(os.getcwd().encode()).hexdigest()[:16]
os.makedirs(folder, {0o755 if CONTROL else 0o700}, exist_ok=True)
with open(folder + "/lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    count = int(open("counter").read()); hold()
    with open("counter", "w") as counter: counter.write(str(count + 1))
"""
)
need(personal("run", "--", "sh", "-c", "echo 0 > counter").wait() == 0, "no site")
jobs = []
for name in "first", "second":
    jobs.append(personal("run", "--name", name, "--", *TOOL))
    until(lambda: "ready" in logs(name), 30 if name == "first" else 6)
need("ready" in logs("first"), "the first job did not get the lock")
both = "ready" in logs("second")
write(TMP + "/work/go", "")
statuses = [job.wait(60) for job in jobs]
count = read(TMP + "/work/counter")
verdict(
    count == str(statuses.count(0)) and not both,
    f"{'both jobs' if both else 'one job'} held the lock at once; they gave {statuses}, and the counter is {count}",
)
