#!/usr/bin/python3
"""Children are killed at various times amid one write of 64 MiB to a journal, or once some of it
shows. Right: each write is whole or absent. CONTROL=1 writes 1 MiB."""

from known_case import CONTROL, ONLY_STORAGE, ended, perdure, python, start, verdict

SIZE = (1 if CONTROL else 64) << 20
perdure("up", *ONLY_STORAGE)
start("job", python(f"""
for round in range(12):
    journal = os.open(f"/perdure/journal/result-{{round}}", os.O_WRONLY | os.O_CREAT)
    ready, tell = os.pipe()
    if (child := os.fork()) == 0:
        data = bytes({SIZE})
        os.write(tell, b"x"), os.write(journal, data), time.sleep(600)
    os.read(ready, 1)
    deadline = time.monotonic() + round * 0.002
    while os.fstat(journal).st_size == 0 and time.monotonic() < deadline: pass
    os.kill(child, 9), os.wait()
    print(os.fstat(journal).st_size)
"""))
sizes = {int(size) for size in ended("job", 120).split(" | ")}
verdict(sizes <= {0, SIZE}, f"the journals have {sizes} of {SIZE} bytes")
