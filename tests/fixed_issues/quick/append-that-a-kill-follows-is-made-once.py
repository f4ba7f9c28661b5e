#!/usr/bin/python3
"""A pinned server is killed just after it has appended a job's line, and before it has noted that.
Right: the job succeeds, and the file has the line once."""

import subprocess
from known_case import (FILES, MOUNT, ONLY_STORAGE, ended, kill, need, part, perdure, put, python,
                        reach, read, start, until, verdict, write)

perdure("up", *ONLY_STORAGE)
put("tally")
start("job", python("""
tally = os.open("tally", os.O_WRONLY | os.O_APPEND)
os.write(tally, b"open;")
hold()
os.write(tally, b"sold;")
print("counted")
"""), *MOUNT)
reach("job")
slow_disk = subprocess.Popen(
    ["strace", "-f", "-p", str(part("storage-0")["pid"]), "-o", "/dev/null",
     "-e", "inject=pwritev2:delay_exit=5s"], stderr=subprocess.PIPE)
assert slow_disk.stderr
slow_disk.stderr.readline()
write(FILES + "/go", "")
need(until(lambda: "sold;" in read(FILES + "/tally")), "the job did not append")
kill("storage-0")
slow_disk.kill()
perdure("up")
words, tally = ended("job"), read(FILES + "/tally")
verdict((words, tally) == ("counted", "open;sold;"), f"the job said '{words}', and left {tally}")
