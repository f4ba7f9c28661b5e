"""Runs the lab's scenarios, on several builds in turn, and prints a row of figures for each run.

It needs root. This checkout's lab drives every build, so all are measured by the same counters.
Each round has a seed of its own.
"""

import argparse
import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

from scratch_site import BIN, ROOT

COLUMNS = {
    "Checker": "verdict",
    "Back, s": "back_s",
    "p99 after, ms": "p99_after_ms",
    "Resumed, s": "resume_s",
    "Return, s": "rack_return_s",
    "p50, ms": "call_p50_ms",
    "p99, ms": "call_p99_ms",
    "Survivors' p99, ms": "survivor_p99_ms",
    "CPU a call, µs": "cpu_us_per_call",
    "Servers' CPU, µs": "servers_cpu_us_per_call",
    "Sleeps": "sleeps_per_call",
    "Packets": "packets_per_call",
    "Written, MB/s": "written_mb_per_s",
    "Sent, MB/s": "sent_mb_per_s",
    "Added KiB": "added_kib_per_process",
    "Age p99, s": "checkpoint_age_p99_s",
    "False timeouts": "false_timeouts",
    "Failovers": "failovers",
}
RECORD = ("trace", "servers", "journals")


def cell(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
    return "" if value is None else str(value)


def lab_for(build: Path, folder: Path) -> Path:
    """Gathers this checkout's lab and that build's `perdure` in `folder`."""
    shutil.copytree(BIN, folder, dirs_exist_ok=True)
    shutil.copy(build / "bin/perdure", folder)
    return folder


def run_lab(options: argparse.Namespace, programs: Path, scenario: str, seed: int,
            out: Path) -> dict[str, Any]:
    done = subprocess.run(
        [programs / "perdure-lab", "run", options.workload, "--scale", options.scale,
         "--scenario", scenario, "--seed", str(seed), "--out", out], capture_output=True, text=True)
    try:
        figures: dict[str, Any] = json.loads(done.stdout.splitlines()[-1])
    except (IndexError, ValueError):
        print(done.stdout[-1000:], done.stderr[-1000:], file=sys.stderr)
        return {"verdict": "no verdict"}
    if done.returncode == 0:
        for folder in RECORD:
            shutil.rmtree(out / folder)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--out", type=Path, required=True,
                        help="gets each run's plot and logs, and its record unless it passed")
    parser.add_argument("--builds", type=Path, nargs="+", default=[BIN.parent])
    parser.add_argument("--workload", default=ROOT / "workloads/fenwick.toml")
    parser.add_argument("--scale", default="small")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    options = parser.parse_args()
    labs = [lab_for(build, options.out / f"programs-{number}")
            for number, build in enumerate(options.builds)]

    print("| Scenario | Seed | Build | " + " | ".join(COLUMNS) + " |")
    print("|---|--:|---|---|" + "--:|" * (len(COLUMNS) - 1))
    for seed in options.seeds:
        for scenario in options.scenarios:
            for number, build in enumerate(options.builds):
                out = options.out / f"{options.scale}-{scenario}-{seed}-{number}"
                figures = run_lab(options, labs[number], scenario, seed, out)
                cells = [scenario, seed, build, *map(figures.get, COLUMNS.values())]
                print("| " + " | ".join(map(cell, cells)) + " |", flush=True)


if __name__ == "__main__":
    main()
