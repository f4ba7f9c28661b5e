#!/usr/bin/env python3
"""A child writes to a mount whose server is down, and dies of a signal. Its parent must go on
working on a mount of a healthy server. With CONTROL=1 the child exits."""
import os

from case import PYTHON, SITE, kill, logs, perdure, ready, start, until, verdict

PARENT = """
import os, sys, time
log = os.open("/logs/log", os.O_WRONLY | os.O_CREAT)
print("ready", flush=True)
while not os.path.exists("/data/go"): time.sleep(0.05)
if os.fork() == 0:
    os.write(log, b"beat")
    os._exit(0) if sys.argv[1] else os.abort()
time.sleep(1)
os.mkdir("/data/step")
print("goes on", flush=True)
"""

perdure("up", "--storage", 2)
start("parent", [PYTHON, "-c", PARENT, os.environ.get("CONTROL", "")],
      "--mount", "/logs=storage-0", "--mount", "/data=storage-1")
ready("parent")
kill("storage-0")
open(SITE + "/storage-1/files/go", "w").close()
verdict(until(lambda: "goes on" in logs("parent"), 15), logs("parent"))
