#!/usr/bin/python3
"""A child is killed amid one write of 64 MiB to a journal. Right: that write is whole or absent.
CONTROL=1 writes 1 MiB."""

from known_case import CONTROL, ONLY_STORAGE, ended, perdure, python, start, verdict

SIZE = (1 if CONTROL else 64) << 20
perdure("up", *ONLY_STORAGE)
start("job", python(f"""
journal = os.open("/perdure/journal/result", os.O_WRONLY | os.O_CREAT)
if (child := os.fork()) == 0: os.write(journal, bytes({SIZE})), time.sleep(600)
while os.fstat(journal).st_size == 0: pass
os.kill(child, 9), os.wait()
print(os.fstat(journal).st_size)
"""))
size = int(ended("job"))
verdict(size in (0, SIZE), f"the journal has {size} of {SIZE} bytes")
