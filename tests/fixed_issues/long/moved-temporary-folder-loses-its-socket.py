#!/usr/bin/python3
"""On a personal site, a job prepares a folder from mkdtemp, with a file and a listening socket, and
gives it its final name with mv. Right: the socket answers under that name, as on Linux and under
release 0.4.0, and the host has the file once the job has ended. WAY=rename uses rename(2), and a
named pipe. CONTROL=1 makes the socket after the move."""

import os

from known_case import CONTROL, personal, python, verdict

JOB = f"""
import socket, subprocess, tempfile
def listen(folder):
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(folder + "/socket")
    listener.listen()
    return listener
draft = tempfile.mkdtemp()
with open(draft + "/settings", "w") as file: file.write("port = 1")
if not {CONTROL}: listener = listen(draft)
if {os.environ.get("WAY") == "rename"}:
    if not {CONTROL}: os.mkfifo(draft + "/pipe")
    os.rename(draft, "/tmp/service")
else:
    subprocess.run(["mv", draft, "/tmp/service"], check=True)
if {CONTROL}: listener = listen("/tmp/service")
socket.socket(socket.AF_UNIX).connect("/tmp/service/socket")
print("connected")
"""
text = personal("run", "--", *python(JOB)).communicate(timeout=60)[0]
verdict("connected" in text.splitlines() and os.path.exists("/tmp/service/settings"), f"the job said {text[-200:]!r}")
