"""A durable process that makes whichever calls a test tells it to, through the C library."""

import contextlib
import re
import select
import subprocess
from typing import NamedTuple

from conftest import PATIENCE_S, PROGRAMS, ROOT


def read_codes():
    header = (ROOT / "include/perdure/ops.h").read_text()
    bits = {"": 0, "READ": 0x10000, "WAIT": 0x20000}
    pattern = r"PERDURE_OP_(\w+) = (0x\w+)(?: \| PERDURE_OP_(\w+)_BIT)?"
    return {name.lower(): int(code, 16) | bits[bit]
            for name, code, bit in re.findall(pattern, header)}


CODES = read_codes()
TIMED_OUT = 1
SECOND = 10**9


class Outcome(NamedTuple):
    error: int
    flags: int = 0
    opened: int = -1
    numbers: tuple = ()


class Status(NamedTuple):
    running_ns: int
    resumes: int
    away_ns: int


class Caller(contextlib.AbstractContextManager):
    def __init__(self, site, name, *options):
        self.front = site.start("run", "--name", name, *options, "--", PROGRAMS / "caller",
                                stdin=subprocess.PIPE, stderr=None)

    def __exit__(self, *exception):
        with self.front:
            self.front.kill()

    def tell(self, *words):
        print(*words, file=self.front.stdin, flush=True)

    def hear(self):
        assert select.select([self.front.stdout], [], [], PATIENCE_S)[0], "the caller is silent"
        line = self.front.stdout.readline()
        assert line, "the caller has ended"
        return [int(word) for word in line.split()]

    def ask(self, *words):
        """For the commands that give one number."""
        self.tell(*words)
        return self.hear()[0]

    def status(self):
        self.tell("status")
        return Status(*self.hear())

    def start(self, handle, operation, *values, token=0, timeout_s=0):
        """Gives the call, or a negated errno value."""
        numbers = [value for value in values if isinstance(value, int)]
        strings = [value for value in values if not isinstance(value, int)]
        return self.ask("start", handle, CODES[operation], token, timeout_s * SECOND, len(numbers),
                        *numbers, *strings)

    def finish(self, call):
        self.tell("finish", call)
        result, error, flags, opened, *numbers = self.hear()
        return Outcome(-result or error, flags, opened, tuple(numbers))

    def call(self, *request, **options):
        call = self.start(*request, **options)
        return self.finish(call) if call > 0 else Outcome(-call)

    def must(self, *request, **options):
        outcome = self.call(*request, **options)
        assert outcome.error == 0
        return outcome
