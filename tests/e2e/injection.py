"""Runs a command under strace, which makes some of its system calls fail or kill it."""

import contextlib
import itertools
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from conftest import Site


@contextlib.contextmanager
def with_fault(site: Site, calls: str, fault: str, paths: tuple[Path, ...] = ()) -> Iterator[None]:
    """For commands that start in the block. `fault` is in strace's words. With `paths`, it strikes
    only the calls on those files."""
    plain = site.command
    # LeakSanitizer cannot work under a tracer.
    site.command = ["strace", "-o", "/dev/null", "-E", "LSAN_OPTIONS=detect_leaks=0",
                    *(f"--trace-path={path}" for path in paths),
                    f"--trace={calls}", f"--inject={calls}:{fault}", *plain]
    try:
        yield
    finally:
        site.command = plain


def run_with_fault(site: Site, calls: str, fault: str, *args: object,
                   paths: tuple[Path, ...] = ()) -> subprocess.CompletedProcess[str]:
    with with_fault(site, calls, fault, paths):
        return site.run(*args, check=False)


class Kills:
    """Has a command killed at its first `call`, then at its second, until it has made them all."""

    def __init__(self, call: str) -> None:
        self.call = call
        self.number = 0
        self.has_survived = False

    def __iter__(self) -> Iterator[int]:
        for self.number in itertools.count(1):
            print(f"a kill at {self.call} number {self.number}")
            yield self.number
            if self.has_survived:
                assert self.number > 1, f"the command has no {self.call}"
                return

    def run(self, site: Site, *args: object) -> None:
        done = run_with_fault(site, self.call, f"signal=KILL:when={self.number}", *args)
        assert done.returncode in (0, -signal.SIGKILL), done.stderr
        self.has_survived = done.returncode == 0
