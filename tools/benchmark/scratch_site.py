"""A site in TMPDIR, for one benchmark."""

import contextlib
import json
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("PERDURE_BUILD", ROOT / "build")) / "bin"


def seconds(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return time.monotonic() - start


class Site:
    def __init__(self, folder: Path) -> None:
        self.work = folder / "work"
        self.work.mkdir()
        self.env = {"PATH": "/usr/bin:/bin", "PERDURE_DIR": str(folder / "site")}

    def native(self, *command: object) -> str:
        words = [str(word) for word in command]
        done = subprocess.run(words, cwd=self.work, env=self.env, capture_output=True, text=True,
                              stdin=subprocess.DEVNULL)
        if done.returncode != 0:
            sys.exit(f"{words[:5]} failed with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout

    def perdure(self, *words: object) -> str:
        return self.native(BIN / "perdure", *words)

    def processes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.perdure("ps", "--json"))["processes"])

    def wait_until_running(self, count: int) -> None:
        while sum(process["state"] == "running" for process in self.processes()) < count:
            time.sleep(0.02)

    def crash(self) -> None:
        """Kills every part, and waits until they have gone."""
        parts = json.loads(self.perdure("status", "--json"))["parts"]
        handles = [os.pidfd_open(part["pid"]) for part in parts if part["pid"]]
        for handle in handles:
            with contextlib.suppress(ProcessLookupError):  # A server ends with its node.
                signal.pidfd_send_signal(handle, signal.SIGKILL)
        for handle in handles:
            select.select([handle], [], [])
            os.close(handle)


@contextlib.contextmanager
def scratch_site(*up_options: object) -> Iterator[Site]:
    """With no options for `perdure up`, it is the one-node site that `perdure run` starts."""
    with tempfile.TemporaryDirectory(prefix="perdure-benchmark-") as folder:
        site = Site(Path(folder))
        site.perdure(*(("up", *up_options) if up_options else ("run", "--", "true")))
        try:
            yield site
        finally:
            site.crash()
