#!/usr/bin/python3
"""Just as a pinned server is about to append a job's line, the host appends the same. The server is
killed, and stays down for 35 s. Right: the file has both, or the job gets an error. CONTROL=1
appends another line."""

import subprocess
import time
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, kill, need, part, perdure, put,
                        python, reach, read, start, verdict, write)

perdure("up", *ONLY_STORAGE)
put("tally")
start("job", python("""
tally = os.open("tally", os.O_WRONLY | os.O_APPEND)
hold()
os.write(tally, b"sold;")
print("counted")
"""), *MOUNT)
reach("job")
slow_disk = subprocess.Popen(
    ["strace", "-f", "-p", str(part("storage-0")["pid"]), "-e", "trace=pwritev2",
     "-e", "inject=pwritev2:delay_enter=5s"], stderr=subprocess.PIPE, bufsize=0)
assert slow_disk.stderr
trace = slow_disk.stderr.readline()
write(FILES + "/go", "")
while b"sold;" not in trace:
    need(more := slow_disk.stderr.read(4096), "strace has ended")
    trace += more
write(FILES + "/tally", "lost;" if CONTROL else "sold;", "a")
kill("storage-0")
slow_disk.kill()
time.sleep(35)
perdure("up")
words, tally = ended("job"), read(FILES + "/tally")
verdict(words != "counted" or len(tally) == 10, f"the job said '{words}', and the file has {tally}")
