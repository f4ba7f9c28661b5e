"""Times calls to servers on a one-node site, and prints a table for each part.

Usage: /usr/bin/python3 tools/benchmark/calls.py [PART...], where a part is commands, idle, peak or
files. The site is made in TMPDIR. Run it under `taskset -c 0-15` to compare with a peer.
UP has further options for `perdure up`, such as --one-machine.
"""

import os
import statistics
import sys
import time
from pathlib import Path

from scratch_site import BIN, ROOT, Site, scratch_site, seconds

LEDGERS = 4
ACCOUNTS = 1000
MEASURE_S = 4
FILE_MIB = int(os.environ.get("FILE_MIB", 1024))
REACH = ("--grant", "ledger-*", "--mount", "/files=storage-0")


def heading(*columns: str) -> None:
    print(f"\n| {' | '.join(columns)} |\n|---|{'--:|' * (len(columns) - 1)}")


def row(*cells: object) -> None:
    texts = (f"{cell:,.0f}" if isinstance(cell, float) else str(cell) for cell in cells)
    print(f"| {' | '.join(texts)} |", flush=True)


def start_callers(site: Site, kind: str, count: int, ledgers: int, accounts: int) -> list[str]:
    """Gives each one's output."""
    name = f"callers{time.monotonic_ns()}"
    start = time.time() + 1 + count / 200
    site.perdure("run", "--detach", "--name", name, "--count", count, *REACH, "--", "./callers",
                 kind, ledgers, accounts, start, MEASURE_S)
    names = [f"{name}-{index}" for index in range(count)]
    site.perdure("wait", *names)
    return [site.perdure("logs", one) for one in names]


def build(site: Site, program: str) -> None:
    site.native("g++", "-std=c++23", "-O2", "-static", "-o", program, "-I", ROOT / "include",
                ROOT / f"tools/benchmark/{program}.cc", BIN.parent / "lib/libperdure.a")


def build_callers(site: Site, ledgers: int) -> None:
    """Also opens their accounts."""
    build(site, "callers")
    start_callers(site, "accounts", ledgers, ledgers, ACCOUNTS)


def measure(site: Site, kind: str, count: int, ledgers: int = 1, accounts: int = ACCOUNTS) -> None:
    lines = start_callers(site, kind, count, ledgers, accounts)
    calls, medians, tails = zip(*(map(float, line.split()) for line in lines))
    row(kind, count, ledgers, accounts, sum(calls) / MEASURE_S, statistics.median(medians),
        statistics.median(tails))


def callers_heading() -> None:
    heading("Call", "Callers", "Servers", "Accounts", "A second", "p50, µs", "p99, µs")


def idle(site: Site) -> None:
    callers_heading()
    for kind in ("transfer", "balance", "file"):
        measure(site, kind, 1)


def peak(site: Site) -> None:
    callers_heading()
    measure(site, "transfer", 256)
    measure(site, "transfer", 256, accounts=2)
    measure(site, "transfer", 256, ledgers=LEDGERS)
    measure(site, "file", 256)


def commands(site: Site) -> None:
    heading("Command", "Median of 20, µs")
    for words in (("ledger", "transfer", 0, 1, 1), ("ledger", "balance", 0)):
        times = [seconds(lambda: site.perdure(*words)) for _ in range(20)]
        row(f"`perdure {words[0]} {words[1]}`", statistics.median(times) * 1e6)


def files(site: Site) -> None:
    served = Path(site.env["PERDURE_DIR"]) / "storage-0/files/large"

    def speed(*command: object) -> float:
        """With a cold cache."""
        if served.exists():
            site.native("dd", f"of={served}", "oflag=nocache", "conv=notrunc,fdatasync", "count=0")
        return FILE_MIB / seconds(lambda: site.native(*command))

    def compare(name: str, *words: str) -> None:
        native = speed("dd", *(word.format(served) for word in words))
        durable = speed(BIN / "perdure", "run", *REACH, "--", "dd",
                        *(word.format("/files/large") for word in words))
        row(name, native, durable, f"{durable / native:.2f}")

    heading(f"A file of {FILE_MIB} MiB", "Native, MiB/s", "Perdure, MiB/s", "Ratio")
    for kib in (128, 1024):
        compare(f"write, {kib} KiB at a time", "if=/dev/zero", "of={}", f"bs={kib}K",
                f"count={FILE_MIB * 1024 // kib}", "conv=fsync")
    served.write_bytes(os.urandom(1 << 20) * FILE_MIB)
    for kib in (128, 1024):
        compare(f"read, {kib} KiB at a time", "if={}", "of=/dev/null", f"bs={kib}K")
    for words in (("get", "large", "copy"), ("put", "copy", "large")):
        row(f"`perdure storage {words[0]}`", "", speed(BIN / "perdure", "storage", *words), "")


def main() -> None:
    parts = {part.__name__: part for part in (commands, idle, peak, files)}
    with scratch_site("--ledger", LEDGERS, *os.environ.get("UP", "").split()) as site:
        build_callers(site, LEDGERS)
        for name in sys.argv[1:] or parts:
            parts[name](site)


if __name__ == "__main__":
    main()
