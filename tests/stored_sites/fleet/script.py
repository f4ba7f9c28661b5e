"""The Python program of a stored fleet. Its jobs and its lines are those of threads.c."""

import fcntl
import os
import queue
import sys
import threading
import time

jobs, letters = queue.Queue(), queue.Queue()


def read_jobs():
    while True:
        with open(jobs.get()) as file:
            letters.put(file.read(1))


def through_a_child(text):
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        os.write(writer, text.encode())
        os._exit(0)
    os.close(writer)
    os.waitpid(child, 0)
    with open(reader) as file:
        return file.read()


threading.Thread(target=read_jobs, daemon=True).start()
home = os.open(".", os.O_PATH)
notes = open("/tmp/notes", "w+")
done = open("done", "a")
job = 1
while True:
    stop = os.path.exists("stop")
    if f"job-{job}" not in os.listdir():
        if stop:
            sys.exit(7)
        time.sleep(0.05)
        continue
    jobs.put(f"job-{job}")
    letter = through_a_child(letters.get(timeout=3600))

    notes.write("x" * job)
    notes.flush()
    for name in ("cmdline", "status", "stat"):
        with open(f"/proc/self/{name}") as file:
            assert file.read()
    os.mkdir("draft")
    os.chdir("draft")
    with open("line", "w") as draft:
        draft.write(f"{letter} {os.fstat(notes.fileno()).st_size} ")
    os.chmod("line", 0o600)
    os.rename("line", "line", dst_dir_fd=home)
    os.fchdir(home)
    os.rmdir("draft")
    with open(os.getcwd() + "/line") as draft:
        line = f"{draft.read()}{os.getpid()}@{os.uname().nodename}\n"

    fcntl.flock(done, fcntl.LOCK_EX)
    for file in (done, sys.stdout):
        print(line, end="", file=file, flush=True)
    fcntl.flock(done, fcntl.LOCK_UN)
    job += 1
