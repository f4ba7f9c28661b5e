"""Counts what one restart of a whole site costs each node, and whether it fed on itself.

Usage: sudo taskset -c 0-4 /usr/bin/python3 tools/benchmark/restart.py [options]

It runs the lab on workloads/fan.toml, with ordinary threads carrying the packets, and prints one
row. Give it a core for each eight nodes. The site is made in TMPDIR, which should be in memory and
have 200 MB for each node. It takes about two minutes, and fails if the checker does.

Silences, resignations, calls for spares and seedings should be 0. A node should elect nine owners
and start 6.7 servers. With --carriers 0, core-ms at n80 should be within a tenth of those at n40.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SAMPLE_EVERY_S = 0.1
# As heavy as one ordinary session for each ten machines, as the tunnels of separate hosts are.
LAB_NICE = -6
EVENTS = {"Silences": "has fallen silent", "Resignations": "no longer owned",
          "Calls for spares": "its spares are needed", "Seedings": "seeding the copy",
          "Elections": "owned at ballot", "Server starts": "runs here as incarnation"}


@dataclass
class Sample:
    """Totals since the machines were last turned on."""
    at: float
    machines: int
    dials: int
    cpu_s: float


class Meter:
    """Follows the lab's descendants. A machine gets a new network namespace when it is turned on,
    and all its processes are new, so their counters begin at the restart."""

    def __init__(self, lab: int) -> None:
        self.lab = lab
        self.cpu_s: dict[int, float] = {}
        self.dials: dict[str, int] = {}
        self.namespaces: dict[int, str] = {}
        self.others: set[int] = set()

    def is_descendant(self, pid: int) -> bool:
        while pid > 1 and pid != self.lab and pid not in self.namespaces:
            pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
        return pid > 1

    def sample(self) -> Sample:
        own = os.readlink(f"/proc/{self.lab}/ns/net")
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()}
        seen = {own}
        for pid in pids - self.others:
            with contextlib.suppress(OSError):
                if pid not in self.namespaces:
                    if not self.is_descendant(pid):
                        self.others.add(pid)
                        continue
                    self.namespaces[pid] = os.readlink(f"/proc/{pid}/ns/net")
                namespace = self.namespaces[pid]
                if namespace != own:
                    # As clock_getcpuclockid gives it.
                    self.cpu_s[pid] = time.clock_gettime(~pid << 3 | 2)
                if namespace not in seen:
                    names, values = (line.split() for line in
                                     Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
                                     if line.startswith("Tcp:"))
                    self.dials[namespace] = int(values[names.index("ActiveOpens")])
                    seen.add(namespace)
        return Sample(time.time(), len(self.dials), sum(self.dials.values()),
                      sum(self.cpu_s.values()))


def watch(lab: "subprocess.Popen[str]") -> tuple[float, float, list[Sample]]:
    """Gives the times of the restart and of the lab's last power cut, and the samples between."""
    samples: list[Sample] = []
    is_over = threading.Event()

    def keep_sampling() -> None:
        # Or an overloaded site would starve it.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        meter = Meter(lab.pid)
        while not is_over.wait(SAMPLE_EVERY_S):
            samples.append(meter.sample())

    sampler = threading.Thread(target=keep_sampling, daemon=True)
    start = end = 0.0
    assert lab.stderr
    for line in lab.stderr:
        print(line, end="", file=sys.stderr)
        if "power_on" in line and not start:
            start = time.time()
            sampler.start()
        if "watching until" in line:
            threading.Timer(3, is_over.set).start()
        if "draining" in line:
            end = time.time()
            is_over.set()
    return start, end, samples


def count_events(logs: Path, start: float, end: float) -> list[int]:
    lines = []
    for log in logs.rglob("*.log"):
        for line in log.read_text(errors="replace").splitlines():
            with contextlib.suppress(ValueError):
                if start <= datetime.fromisoformat(line[:23] + "Z").timestamp() < end:
                    lines.append(line)
    return [sum(words in line for line in lines) for words in EVENTS.values()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default=ROOT / "workloads/fan.toml")
    parser.add_argument("--scale", default="n40")
    parser.add_argument("--scenario", default="restart", help="one with a single restart")
    parser.add_argument("--seed", default="3")
    parser.add_argument("--carriers", default="4", help="0 leaves the packets to the kernel")
    parser.add_argument("--lab", default=ROOT / "build/bin/perdure-lab")
    parser.add_argument("--keep", type=Path, help="a folder for the run, which then stays")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        out = args.keep or Path(scratch)
        lab = subprocess.Popen(
            [args.lab, "run", args.workload, "--scale", args.scale, "--scenario", args.scenario,
             "--seed", args.seed, "--carriers", args.carriers, "--out", out],
            stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, start_new_session=True)
        try:
            with contextlib.suppress(FileNotFoundError):
                Path(f"/proc/{lab.pid}/autogroup").write_text(str(LAB_NICE))
            start, end, samples = watch(lab)
        except KeyboardInterrupt:
            lab.terminate()
            raise
        if lab.wait() > 1 or not samples:
            return 2
        result = json.loads((out / "result.json").read_text())
        events = count_events(out / "logs", start, end)

    back_s = result["back_s"]
    launch = next((sample.at for sample in samples if sample.cpu_s > 0), start)
    last = next((s for s in samples if back_s and s.at >= launch + back_s), samples[-1])
    nodes = samples[-1].machines
    row = {"Nodes": nodes, "Checker": result["verdict"], "Back, s": back_s or "never",
           **dict(zip(EVENTS, events)), "A node's dials": round(last.dials / nodes),
           "Its core-ms": round(1000 * last.cpu_s / nodes)}
    print(f"| {' | '.join(row)} |\n|{'--:|' * len(row)}\n| {' | '.join(map(str, row.values()))} |")
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
