"""Durable processes that use a file on a mount, one statement at a time."""

import subprocess

import pytest
from crashes import MOUNT

ON_MOUNT = ("--mount", f"{MOUNT}=storage-0", "--workdir", MOUNT)
# Runs each line of its input as Python, and prints the value or the name of the error.
PUPPET = """
import errno, mmap, os, signal, struct, sys
from fcntl import *
def test(fd, start, size):
    asked = struct.pack("hhqqi", F_WRLCK, 0, start, size, 0)
    kind, _, start, size, _ = struct.unpack("hhqqi", fcntl(fd, F_GETLK, asked))
    return "free" if kind == F_UNLCK else f"{'rw'[kind]} {start} {size}"
fd = os.open("file", os.O_RDWR | os.O_CREAT)
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


class Puppet:
    """A durable process that has `file` open as `fd`, and does as it is told."""

    def __init__(self, site, name, *options):
        self.front = site.start("run", "--name", name, *ON_MOUNT, *options, "--", "python3", "-Sc",
                                PUPPET, stdin=subprocess.PIPE)

    def begin(self, line):
        print(line, file=self.front.stdin, flush=True)

    def answer(self):
        return self.front.stdout.readline().strip()

    def __call__(self, line):
        self.begin(line)
        return self.answer()


@pytest.fixture(params=["pinned", "replicated"])
def site_of_each_kind(empty_site, request):
    """storage-0 serves a shared folder, or an owned volume."""
    empty_site.run("up", "--nodes=4", f"--{request.param}")
    return empty_site


@pytest.fixture
def puppet(site):
    made = []

    def make(name, *options):
        made.append(Puppet(site, name, *options))
        return made[-1]

    yield make
    for one in made:
        one.front.kill()
        one.front.communicate()
