"""Times Debian's programs natively and under `perdure run`, in turn, and prints two tables.

Usage: /usr/bin/python3 tools/benchmark/programs.py [RUNS]. The site is made in TMPDIR.
"""

import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("PERDURE_BUILD", ROOT / "build")) / "bin"
TSP = "/usr/share/doc/glpk-utils/examples/tsp.mod"

TABLE = "DROP TABLE IF EXISTS stops; CREATE TABLE stops (id, name);"
INSERTS = "".join(f"INSERT INTO stops VALUES ({i}, 'stop {i}');" for i in range(300))
PIPELINE = """seq 3000000 | awk '{ print ($1 * 7919) % 10007, $1 }' | sort -n --parallel=1 |
              awk '{ sum += $2 * (NR % 5) } END { print sum }'"""
PROGRAMS = {
    "perdure-planner": [str(BIN / "perdure-planner"), "towns.vrp", "--iterations", "2000000"],
    "glpsol": ["glpsol", "--math", TSP, "--gomory"],
    "cbc": ["cbc", "tsp.lp", "solve"],
    "xz, one thread": ["xz", "--threads=1", "-6", "--keep", "--force", "words"],
    "xz, two threads": ["xz", "--threads=2", "-6", "--block-size=2MiB", "-kf", "words"],
    "bash, sort and awk": ["bash", "-c", PIPELINE],
    "sqlite3, 300 commits": ["sqlite3", "stops.db", TABLE + INSERTS],
    "python3 with threads, asyncio and numpy": ["python3", "planning.py"],
    "python3 -c pass": ["python3", "-c", "pass"],
}
OPERATIONS = {
    "read a clock": ["clock", "500000"],
    "getrusage": ["usage", "500000"],
    "write 32 bytes to the output": ["output", "30000"],
    "write 32 bytes to /tmp": ["scratch", "30000"],
    "write 32 bytes to a mount": ["mount", "30000"],
    "stat on a mount": ["stat", "5000"],
}


class Bench:
    def __init__(self, folder: Path, runs: int) -> None:
        self.work = folder / "work"
        self.work.mkdir()
        self.runs = runs
        self.env = {"PATH": "/usr/bin:/bin", "PERDURE_DIR": str(folder / "site")}

    def run(self, command: list[str]) -> str:
        done = subprocess.run(command, cwd=self.work, env=self.env, capture_output=True, text=True,
                              stdin=subprocess.DEVNULL)
        if done.returncode != 0:
            sys.exit(f"{command[:5]} failed with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout

    def prepare(self) -> None:
        chance = random.Random(1)
        words = [chance.randbytes(chance.randint(1, 5)).hex() for _ in range(5000)]
        (self.work / "words").write_text(" ".join(chance.choices(words, k=1_500_000)))
        shutil.copy(ROOT / "examples/planner/towns.vrp", self.work)
        shutil.copy(ROOT / "tests/e2e/planning.py", self.work)
        self.run(["glpsol", "--math", TSP, "--check", "--wlp", "tsp.lp"])
        self.run(["gcc", "-O2", "-o", "operations", str(ROOT / "tools/benchmark/operations.c")])
        self.run([str(BIN / "perdure"), "run", "--", "true"])

    def seconds(self, command: list[str]) -> float:
        start = time.monotonic()
        self.run(command)
        return time.monotonic() - start

    def compare(self, name: str, command: list[str], measure: Callable[[list[str]], float]) -> None:
        pairs = [(measure(command), measure([str(BIN / "perdure"), "run", "--", *command]))
                 for _ in range(self.runs)]
        native, durable = (statistics.median(side) for side in zip(*pairs))
        worst = max(second for _, second in pairs)
        print(f"| {name} | {native:.3g} | {durable:.3g} | {worst:.3g} | {durable / native:.2f} |",
              flush=True)


def heading(subject: str, unit: str) -> None:
    print(f"\n| {subject} | Native, {unit} | Perdure, {unit} | Its worst | Ratio of medians |")
    print("|---|--:|--:|--:|--:|")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="perdure-benchmark-") as folder:
        bench = Bench(Path(folder), int(sys.argv[1]) if len(sys.argv) > 1 else 5)
        try:
            bench.prepare()
            heading("Program", "s")
            for name, command in PROGRAMS.items():
                bench.compare(name, command, bench.seconds)
            heading("Operation", "µs")
            for name, words in OPERATIONS.items():
                bench.compare(name, ["./operations", *words], lambda run: float(bench.run(run)))
        finally:
            subprocess.run([BIN / "perdure", "down"], env=bench.env, capture_output=True)


main()
