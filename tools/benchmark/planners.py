"""Measures real planners: their recovery, their sleep, their starts, their speed and their reads.

Usage: /usr/bin/python3 tools/benchmark/planners.py --solvers FOLDER [options] [PART...]

FOLDER comes from `micromamba create -p FOLDER -c conda-forge ortools-python`. Each part makes a
site of four machines in TMPDIR, on loopback, and prints rows of a table with each run's figure.
PERDURE_BUILD names another build's folder. It fails if a job is not paid exactly once.

  busy    three solvers, through kills of the site and of a node
  jvm     the same for a JVM that rewrites 300 MB
  fleet   idle planners that all share one node, through restarts and the loss of that node's rack
  start   a repeated start of Python with numpy and OR-Tools
  solve   searches, in turn with native runs
  read    a large file on a mount, and a read-only open there

Each machine is held to --cores of the CPUs that this script may use, and the commands to the rest,
so it wants ten. The fleet takes up to 8 GiB of memory on each of two machines, and 15 GB of disk.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import select
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from scratch_site import BIN, Site, seconds

HERE = Path(__file__).resolve().parent
MACHINES = 4
PATIENCE_S = 900

BUSY = """import random, sys, time
sys.path.insert(0, sys.argv[1])
import fleet_programs
fleet_programs.STOPS, fleet_programs.SOLUTIONS = 60, 20
table = fleet_programs.make_table(random.randrange(1000), 100)
while True:
    fleet_programs.route(table, str(random.random()))
    print(time.time(), flush=True)"""
START = "import numpy, ortools.constraint_solver.pywrapcp"
READ = """import os, time
began = time.monotonic()
with open("/m/large", "rb", buffering=0) as file:
    size = sum(len(piece) for piece in iter(lambda: file.read(1 << 20), b""))
read = time.monotonic()
for _ in range(200): os.close(os.open("/m/large", os.O_RDONLY))
print(size / 1e6 / (read - began), (time.monotonic() - read) / 200 * 1000)"""


def row(figure: str, values: Iterable[float], digits: int = 2) -> None:
    print(f"| {figure} | {'; '.join(f'{value:.{digits}f}' for value in values)} |", flush=True)


def until(condition: Callable[[], object], what: str, every_s: float = 0.05) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting for {what}")
        time.sleep(every_s)


def number_in(path: str, field: str) -> int:
    found = re.search(rf"^{field}:\s+(\d+)", Path(path).read_text(), re.MULTILINE)
    return int(found[1]) if found else 0


class Racks(Site):
    """Four machines, each in a rack of its own and on its own cores."""

    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        super().__init__(folder)
        self.options = options
        self.folder = folder / "site"
        self.python = Path(options.solvers, "bin/python3")
        self.app = self.work / "app"
        shutil.copytree(BIN.parent / "python/perdure", self.app / "perdure")
        for name in ("fleet_programs.py", "searches.py"):
            shutil.copy(HERE / name, self.app)

    def create(self, shards: int) -> None:
        self.perdure("up", "--nodes", MACHINES, "--only", "names-0", "--no-wait")
        described = self.folder / "site.toml"
        text = re.sub(r"(?m)^shards = .*\n", "", described.read_text())
        size = (f"[[machine]]\ncores = {self.options.cores}\n"
                f"memory_mib = {self.options.memory_mib}\n")
        described.write_text(f"shards = {shards}\n" + text.replace("[[machine]]\n", size))
        self.crash()
        self.power_on(range(MACHINES))
        self.perdure("up")

    def power_on(self, machines: Iterable[int]) -> None:
        cpus, cores = self.options.cpus, self.options.cores
        launches = []
        for machine in machines:
            own = ",".join(str(cpus[(machine * cores + core) % len(cpus)]) for core in range(cores))
            launches.append(subprocess.Popen(
                ["taskset", "-c", own, BIN / "perdure", "up", "--no-wait", "--machine",
                 f"machine-{machine}"], env=self.env, stdout=subprocess.DEVNULL))
        if any([launch.wait() for launch in launches]):
            sys.exit("a machine could not be launched")

    def parts(self) -> list[dict[str, Any]]:
        return list(json.loads(self.perdure("status", "--json"))["parts"])

    def restart(self) -> float:
        """Kills it all and launches it with cold caches. Gives the time of day of the launch."""
        self.crash()
        for path in self.folder.rglob("*"):
            if path.is_file():
                with path.open("rb") as file:
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.time()
        self.power_on(range(MACHINES))
        return began

    @contextlib.contextmanager
    def rack_lost(self, node: str, is_silent: bool) -> Iterator[float]:
        """Gives the time of day of the loss. A silent rack is stopped, so it sends no resets."""
        machine = int(node.removeprefix("node-"))
        handles = [os.pidfd_open(part["pid"]) for part in self.parts()
                   if part["pid"] and part["machine"] == f"machine-{machine}"]

        def send(number: signal.Signals) -> None:
            for handle in handles:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(handle, number)

        began = time.time()
        send(signal.SIGSTOP if is_silent else signal.SIGKILL)
        try:
            yield began
        finally:
            send(signal.SIGKILL)
            for handle in handles:
                select.select([handle], [], [])
                os.close(handle)
        self.power_on([machine])
        self.perdure("up")

    def launch(self, name: str, count: int, *command: object) -> None:
        self.perdure("run", "--detach", "--name", name, "--count", count, "--grant", "*-0",
                     "--bundle", self.app, "--keep-output", "64KiB", "--", *command)

    def written_bytes(self) -> int:
        return sum(number_in(f"/proc/{part['pid']}/io", "write_bytes")
                   for part in self.parts() if part["pid"])


@contextlib.contextmanager
def racks(options: argparse.Namespace, shards: int = 8 * MACHINES) -> Iterator[Racks]:
    with tempfile.TemporaryDirectory(prefix="perdure-benchmark-") as folder:
        site = Racks(Path(folder), options)
        try:
            site.create(shards)
            yield site
        finally:
            site.crash()


def recover(site: Racks, what: str, count: int, *command: object) -> None:
    """The programs print the time of day. A replay prints nothing new, so the first that is later
    than a fault shows when its program was back."""
    names = [f"busy-{index}" for index in range(count)]

    def printed_after(name: str, began: float) -> list[float]:
        lines = site.perdure("logs", name).splitlines()[1:-1]
        return [at - began for at in map(float, lines) if at > began]

    def back_after(began: float, struck: list[str]) -> float:
        # Asking would slow the restart that it times.
        time.sleep(8)
        until(lambda: all(printed_after(name, began) for name in struck), "new output", 1)
        return max(printed_after(name, began)[0] for name in struck)

    site.launch("busy", count, *command)
    back_after(time.time(), names)
    restarts, losses = [], []
    for _ in range(site.options.runs):
        time.sleep(10)
        restarts.append(back_after(site.restart(), names))
        time.sleep(10)
        homes = {process["name"]: process["node"] for process in site.processes()}
        struck = [name for name in names if homes[name] == homes[names[0]]]
        with site.rack_lost(homes[names[0]], is_silent=False) as began:
            losses.append(back_after(began, struck))
    row(f"{what}: back after the site is killed, s", restarts)
    row(f"{what}: back after a node is killed, s", losses)


def busy(options: argparse.Namespace) -> None:
    with racks(options) as site:
        recover(site, "Busy planners", 3, site.python, "-c", BUSY, site.app)


def jvm(options: argparse.Namespace) -> None:
    with racks(options) as site:
        site.native("javac", "-d", site.app, HERE / "Churn.java")
        recover(site, "A JVM that rewrites 300 MB", 1, "java", "-Xmx600m", "-cp", site.app, "Churn")


class Fleet:
    def __init__(self, site: Racks) -> None:
        self.site = site
        self.count: int = site.options.count
        self.rounds = 0
        self.jobs: list[str] = []

    def planners(self) -> list[dict[str, Any]]:
        return [process for process in self.site.processes() if process["name"].startswith("plan-")]

    def send(self, kind: str, count: int | None = None) -> str:
        self.rounds += 1
        key = f"{kind}-{self.rounds}"
        if kind == "job":
            self.jobs.append(key)
        body = f"{key} {count or self.count}"
        self.site.perdure("queue", "enqueue", "--key", key, "rounds", body)
        return key

    def answered(self, key: str) -> dict[str, float]:
        result = self.site.perdure("queue", "result", "--wait", f"{PATIENCE_S}s", "rounds", key)
        return dict(json.loads(result))

    def took(self, kind: str, count: int | None = None, until_field: str = "heard_at") -> float:
        times = self.answered(self.send(kind, count))
        return times[until_field] - times["sent_at"]

    def await_sleep(self) -> None:
        until(lambda: sum(planner["asleep"] for planner in self.planners()) == self.count,
              "every planner to sleep", 1)
        time.sleep(1)

    def mean_mb(self) -> float:
        return statistics.mean(number_in(f"/proc/{planner['pid']}/smaps_rollup", "Pss") * 1024 / 1e6
                               for planner in self.planners())

    def cpu_s(self) -> float:
        """Of the planners and their node, since those were launched."""
        planners = self.planners()
        nodes = [part for part in self.site.parts() if part["name"] == planners[0]["node"]]
        # As clock_getcpuclockid gives it.
        return sum(time.clock_gettime(~one["pid"] << 3 | 2) for one in planners + nodes)

    def check_payments(self) -> None:
        entries = json.loads(self.site.perdure("ledger", "entries", "--json"))["entries"]
        paid = collections.Counter(entry["memo"] for entry in entries)
        del paid["opening balance"]
        owed = collections.Counter(f"{job} {at}" for job in self.jobs for at in range(self.count))
        if paid != owed:
            sys.exit(f"not paid: {sorted(owed - paid)}; paid too often: {sorted(paid - owed)}")
        row("Jobs, each paid once", [len(paid)], 0)


def fleet(options: argparse.Namespace) -> None:
    # With one shard, one node has them all, and one other gets them all when that is lost.
    with racks(options, shards=1) as site:
        planners, runs = Fleet(site), range(options.runs)
        site.perdure("ledger", "open", "customer", 10 ** 15)
        site.perdure("ledger", "open", "carrier")
        program = [site.python, site.app / "fleet_programs.py"]
        began = time.time()
        site.launch("dispatcher", 1, *program, "dispatcher", options.count)
        site.launch("plan", options.count, *program, "planner", options.table_mib)
        row(f"{options.count} planners: the first start, s",
            [planners.answered(planners.send("ping"))["heard_at"] - began], 1)
        planners.await_sleep()
        row("Memory of an idle planner, MB", [planners.mean_mb()], 1)

        wakes, restarts, restart_cpu, restored_mb, losses, jobs = [], [], [], [], [], []
        for _ in runs:
            wakes.append(planners.took("ping", 1, "first_at") * 1000)
            planners.await_sleep()
        row("From a message until a sleeper has it, ms", wakes, 0)
        for _ in runs:
            began = site.restart()
            restarts.append(planners.answered(planners.send("ping"))["heard_at"] - began)
            restart_cpu.append(planners.cpu_s())
            restored_mb.append(planners.mean_mb())
            jobs.append(planners.took("job"))
            planners.await_sleep()
        row("From a restart until each has answered one message, s", restarts)
        row("The CPU time of them and their node until then, s", restart_cpu)
        row("Memory of each just then, MB", restored_mb, 1)
        row("Until each has then planned and paid for a job, s", jobs)
        for _ in runs:
            with site.rack_lost(planners.planners()[0]["node"], is_silent=True) as began:
                losses.append(planners.answered(planners.send("ping"))["heard_at"] - began)
            planners.await_sleep()
        row("From their rack's loss until each has answered one message, s", losses)

        # Both faults strike while some jobs are done, some under way and some not begun.
        key = planners.send("job")
        time.sleep(min(jobs) / 2)
        began = site.restart()
        row("From a restart amid jobs until all are done, s",
            [planners.answered(key)["heard_at"] - began])
        key, home = planners.send("job"), planners.planners()[0]["node"]
        time.sleep(min(jobs) / 2)
        with site.rack_lost(home, is_silent=True) as began:
            row("From a rack's loss amid jobs until all are done, s",
                [planners.answered(key)["heard_at"] - began])
        row("Until each has read and checked all its table, s", [planners.took("check")], 1)
        evictions = site.perdure("events", "--kind", "evicted", "--count", 0).count(" evicted ")
        row("Times that one was stopped for memory", [evictions], 0)
        planners.check_payments()


def start(options: argparse.Namespace) -> None:
    with racks(options) as site:
        command = [site.python, "-c", START]
        native, durable, written = [], [], []
        # Each start goes to some shard, and the first on each node uploads the libraries there.
        for run in range(-3 * MACHINES, options.runs):
            before = site.written_bytes()
            took = seconds(lambda: site.perdure("run", "--", *command))
            time.sleep(3 if run >= -1 else 0)
            if run >= 0:
                durable.append(took)
                written.append((site.written_bytes() - before) / 1e6)
                native.append(seconds(lambda: site.native(*command)))
        row("A native start, s", native)
        row("A repeated start, s", durable)
        row("What the site writes for it, MB", written, 1)


def solve(options: argparse.Namespace) -> None:
    with racks(options) as site:
        own_cpus = ",".join(map(str, options.cpus[:options.cores]))
        for model in options.models:
            command = [site.python, site.app / "searches.py", model, options.seed, 1]
            row(f"Time of a search over native: {model}",
                [float(site.perdure("run", "--bundle", site.app, "--", *command))
                 / float(site.native("taskset", "-c", own_cpus, *command))
                 for _ in range(options.runs)])


def read(options: argparse.Namespace) -> None:
    with racks(options) as site:
        (site.work / "large").write_bytes(os.urandom(256 << 20))
        site.perdure("storage", "put", "large", "/")
        runs = [site.perdure("run", "--mount", "/m=storage-0", "--", "python3", "-c", READ).split()
                for _ in range(options.runs)]
        row("Reading a large file on a mount, MB/s", [float(run[0]) for run in runs], 0)
        row("A read-only open and close there, ms", [float(run[1]) for run in runs])


def main() -> None:
    parts = {part.__name__: part for part in (busy, jvm, fleet, start, solve, read)}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART", choices=[[], *parts])
    parser.add_argument("--solvers", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cores", type=int, default=2, help="of each machine")
    parser.add_argument("--memory-mib", type=int, default=8192, help="of each machine")
    parser.add_argument("--count", type=int, default=133, help="of the fleet's planners")
    parser.add_argument("--table-mib", type=int, default=100, help="of distances, in each of those")
    parser.add_argument("--models", nargs="+", default=["loads", "job-shop"], help="of searches.py")
    parser.add_argument("--seed", type=int, default=int(time.time()), help="of those models")
    options = parser.parse_args()
    options.cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, options.cpus[MACHINES * options.cores:] or options.cpus)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    print("| Figure | Runs |\n|---|--:|")
    for name in options.parts or parts:
        parts[name](options)


if __name__ == "__main__":
    main()
