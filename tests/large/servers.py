#!/usr/bin/python3
"""Takes a large ledger, queue and storage volume through all that copies a server's data.

Each is converted, seeded, failed over, backed up, restored and rebound, and all its data is checked
after each step. One runs at a time, and needs about 12 times its size in $TMPDIR. The folder of a
failed run is kept.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

PREFIX = Path(os.environ.get("PERDURE_PREFIX", "/usr/local"))
LIBRARY = PREFIX / "lib/python3/dist-packages"
CLIENT = Path(__file__).with_name("client.py").read_text()
KINDS = ["ledger", "queue", "storage"]
ITEMS_PER_MIB = 16
# More than the log keeps for a member that is away.
MISSED_MIB = 40


class Trial:
    def __init__(self, kind: str, mib: int, folder: Path) -> None:
        self.kind, self.name, self.mib, self.folder = kind, f"{kind}-0", mib, folder
        self.site = folder / "site"
        self.patience_s = 120 + mib
        self.items = 0

    def perdure(self, *args: object) -> str:
        return subprocess.run([PREFIX / "bin/perdure", *map(str, args)], check=True, text=True,
                              cwd=self.folder / "work", stdin=subprocess.DEVNULL,
                              env={**os.environ, "PERDURE_DIR": str(self.site)},
                              stdout=subprocess.PIPE, timeout=self.patience_s).stdout

    def up(self, *options: object) -> None:
        self.perdure("up", "--timeout", self.patience_s, *options)

    def part(self, name: str) -> Any:
        parts = json.loads(self.perdure("status", "--json"))["parts"]
        return next(part for part in parts if part["name"] == name)

    def wait_for(self, what: str, condition: Callable[[Any], object]) -> Any:
        """Gives the server's state, once that meets the condition."""
        deadline = time.monotonic() + self.patience_s
        while not ((state := self.part(self.name)["replicated"]) and condition(state)):
            assert time.monotonic() < deadline, f"gave up waiting for {what}: {state}"
            time.sleep(0.5)
        return state

    def settle(self) -> Any:
        return self.wait_for("four whole copies", lambda state: state["node"] and [
            (copy["state"], copy["records"]) for copy in state["copies"]
        ] == [("whole", state["records"])] * 4)

    def client(self, *args: object) -> None:
        access = (["--mount", f"/data={self.name}"] if self.kind == "storage"
                  else ["--grant", self.name])
        self.perdure("run", *access, "--bundle", LIBRARY, "-e", f"PYTHONPATH={LIBRARY}", "--",
                     "/usr/bin/python3", "-c", CLIENT, self.kind, *args)

    def add(self, mib: int) -> None:
        first, self.items = self.items, self.items + mib * ITEMS_PER_MIB
        self.client("add", first, self.items)

    def fill(self) -> None:
        self.up("--nodes", 4, "--pinned", *(f"--{kind}={int(kind == self.kind)}" for kind in KINDS))
        self.add(self.mib)

    def convert(self) -> None:
        # A rebind would otherwise pin it again.
        file = self.site / "site.toml"
        file.write_text(file.read_text().replace("pinned = true", "pinned = false"))
        self.perdure("server", "replicate", self.name)
        self.settle()

    def seed(self) -> None:
        """Each copy in turn, so that the last check reads a seeded one. Two lose their folders."""
        for turn, copy in enumerate(self.settle()["copies"]):
            log = self.site / copy["node"] / "log"
            seedings = log.read_text().count("seeding the copy")
            self.perdure("down", "--only", copy["node"])
            if turn % 2:
                shutil.rmtree(copy["dir"])
            else:
                self.add(MISSED_MIB)
            self.up()
            self.settle()
            assert log.read_text().count("seeding the copy") > seedings

    def fail_over(self) -> None:
        first = self.settle()["node"]
        self.add(1)
        os.kill(self.part(first)["pid"], signal.SIGKILL)
        self.wait_for("a failover", lambda state: state["node"] not in (None, first))
        self.add(1)

    def restore(self) -> None:
        self.up()
        self.settle()
        self.perdure("backup", self.folder / "backup")
        self.add(1)
        self.settle()
        self.perdure("down")
        shutil.rmtree(self.site)
        self.items -= ITEMS_PER_MIB
        self.site = self.folder / "restored"
        self.perdure("restore", self.folder / "backup")
        shutil.rmtree(self.folder / "backup")
        self.up()
        self.settle()

    def rebind(self) -> None:
        self.perdure("down", "--only", self.name)
        self.perdure("server", "back-up", self.name, self.folder / "saved")
        shutil.rmtree(self.site / self.name)
        (self.folder / "saved").rename(self.site / self.name)
        self.perdure("server", "rebind", self.name)
        self.up()
        self.add(1)
        self.settle()

    def run(self) -> None:
        (self.folder / "work").mkdir()
        try:
            for step in (self.fill, self.convert, self.seed, self.fail_over, self.restore,
                         self.rebind):
                began = time.monotonic()
                step()
                self.client("check", self.items)
                print(f"{self.kind}, {step.__name__}: {self.items // ITEMS_PER_MIB} MiB are right "
                      f"({time.monotonic() - began:.0f} s)", flush=True)
        finally:
            self.perdure("down")
        shutil.rmtree(self.folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=4200, help="each server's size")
    parser.add_argument("--only", choices=KINDS)
    options = parser.parse_args()
    for kind in [options.only] if options.only else KINDS:
        Trial(kind, options.mib, Path(tempfile.mkdtemp(prefix=f"perdure-large-{kind}-"))).run()


if __name__ == "__main__":
    main()
