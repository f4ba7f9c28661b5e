"""The workers' standard input: a file for some, and for the others a pipe that a command feeds."""

import contextlib
import fcntl
import functools
import os
import subprocess
from pathlib import Path

PIPED_WORKERS = ["w1", "w2", "w5"]


@functools.cache
def content():
    return b"".join(b"%07d\n" % number for number in range(1 << 19))


def readers_of(inode):
    """`run --detach` leaves its feeder in the background, and does not give its pid."""
    pids = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/fd/0").readlink() == Path(f"pipe:[{inode}]"):
                pids.append(int(pid))
    return pids


class Inputs:
    def __init__(self, folder, end_processes):
        self.file = folder / "input"
        self.file.write_bytes(content())
        self.end_processes = end_processes
        self.pipes = {}

    def open(self, name, skipped_bytes=0):
        """A new input for that worker. Whatever fed it before is killed."""
        if name not in PIPED_WORKERS:
            return self.file.open("rb")
        self.cut(name)
        reading, writing = os.pipe()
        # So that it is fed in many pieces, with faults between them.
        fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096)
        writer = subprocess.Popen(["tail", "-c", f"+{skipped_bytes + 1}", self.file],
                                  stdout=writing, stdin=subprocess.DEVNULL)
        self.pipes[name] = writer, os.fstat(writing).st_ino
        os.close(writing)
        return open(reading, "rb")

    def hurry(self):
        """The rest may come in large pieces."""
        for writer, _ in self.pipes.values():
            with contextlib.suppress(OSError):
                pipe = os.open(f"/proc/{writer.pid}/fd/1", os.O_WRONLY | os.O_NONBLOCK)
                fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)
                os.close(pipe)

    def cut(self, name):
        """The feeder goes first, as it would take the writer's end for the input's."""
        if name in self.pipes:
            writer, inode = self.pipes.pop(name)
            self.end_processes(readers_of(inode))
            writer.kill()
            writer.wait()
