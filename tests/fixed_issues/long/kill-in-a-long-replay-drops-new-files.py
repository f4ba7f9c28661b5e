#!/usr/bin/python3
"""A job computes for 45 s with no checkpoint, and writes a private file. Its node crashes, and it
is killed while it resumes. Right: `leftovers` has the file. CONTROL=1 computes for 3 s."""

from known_case import (CONTROL, MOUNT, ONLY_STORAGE, attempt, kill, logs, need, perdure, python,
                        start, until, verdict)

perdure("up", *ONLY_STORAGE)
start("job", python(f"""
end = time.monotonic() + {3 if CONTROL else 45}
while time.monotonic() < end: sum(range(10 ** 6))
open("/tmp/result", "w").write("hours of work")
print("saved")
time.sleep(999)
"""), *MOUNT, "--checkpoint-every", 86400)
need(until(lambda: "saved" in logs("job"), 70), "the job did not finish")
kill("node-0")
perdure("up")
perdure("kill", "job", timeout=60)
verdict("hours of work" in attempt("leftovers", "job", timeout=120).stdout,
        perdure("ps", "job").stdout)
