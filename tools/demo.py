"""Plans routes on a small site, and checks that each job is paid once through two faults.

The jobs come in through gateways. Mid-plan, the whole site is killed and restarted. Then a rack
is lost, with its disks and servers.
"""

import contextlib
import json
import math
import os
import random
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

BIN = Path(os.environ.get("PERDURE_BUILD", Path(__file__).resolve().parents[1] / "build")) / "bin"
NODES = 4
PLANNERS = 3
SERVERS = ("storage", "queue", "ledger")
TOWNS = ["north", "south", "east", "west", "harbour", "hills", "airport", "docks", "market"]
CUSTOMERS = 200
CAPACITY = 100
SECONDS_PER_JOB = 4
BUDGET_CENTS = 1_000_000
PATIENCE_S = 90

Answer = TypeVar("Answer")


class Failure(Exception):
    pass


def require(condition: bool, complaint: str) -> None:
    if not condition:
        raise Failure(complaint)


def wait_until(condition: Callable[[], Answer], what: str) -> Answer:
    deadline = time.monotonic() + PATIENCE_S
    while not (answer := condition()):
        require(time.monotonic() < deadline, f"gave up waiting for {what}")
        time.sleep(0.05)
    return answer


def say(text: str) -> None:
    print(text, flush=True)


@dataclass
class Job:
    """A random routing problem. Place 0 is the depot."""

    name: str
    places: list[tuple[int, int]]
    demands: list[int]

    @staticmethod
    def generate(name: str) -> "Job":
        chance = random.Random(name)
        places = [(chance.randrange(1000), chance.randrange(1000)) for _ in range(CUSTOMERS)]
        return Job(name, [(500, 500), *places], [0, *(chance.randint(1, 15) for _ in places)])

    @property
    def path(self) -> str:
        return f"/plans/{self.name}.vrp"

    def text(self) -> str:
        return "\n".join([
            f"NAME : {self.name}", "TYPE : CVRP", f"DIMENSION : {len(self.places)}",
            "EDGE_WEIGHT_TYPE : EUC_2D", f"CAPACITY : {CAPACITY}",
            "NODE_COORD_SECTION", *(f"{i} {x} {y}" for i, (x, y) in enumerate(self.places, 1)),
            "DEMAND_SECTION", *(f"{i} {demand}" for i, demand in enumerate(self.demands, 1)),
            "DEPOT_SECTION", "1", "-1", "EOF", ""])

    def cost_of(self, solution: str) -> int:
        """Recomputes a .sol file's cost, once its routes have proved feasible."""
        routes = [list(map(int, stops.split())) for stops in re.findall(r"#\d+:(.*)", solution)]
        require(sorted(stop for route in routes for stop in route) == [*range(1, CUSTOMERS + 1)],
                f"the plan for {self.name} does not visit each customer once")
        require(all(sum(self.demands[stop] for stop in route) <= CAPACITY for route in routes),
                f"the plan for {self.name} overloads a vehicle")
        return sum(int(math.dist(self.places[start], self.places[end]) + 0.5)
                   for route in routes for start, end in zip([0, *route], [*route, 0]))


@dataclass
class Site:
    folder: Path

    def run(self, *args: object, stdin: str = "") -> str:
        """Runs `perdure ARGS`, and gives its output."""
        words = [str(arg) for arg in args]
        result = subprocess.run([str(BIN / "perdure"), *words], input=stdin, capture_output=True,
                                text=True, timeout=PATIENCE_S,
                                env={**os.environ, "PERDURE_DIR": str(self.folder)})
        require(result.returncode == 0, f"`perdure {' '.join(words)}`: {result.stderr.strip()}")
        return result.stdout

    def json(self, *args: object) -> Any:
        return json.loads(self.run(*args, "--json"))

    def parts(self) -> list[dict[str, Any]]:
        return list(self.json("status")["parts"])

    def ports(self) -> dict[str, str]:
        return {part["name"]: part["address"].rpartition(":")[2] for part in self.parts()
                if part["kind"] in SERVERS}

    def racks(self) -> dict[str, str]:
        """The rack of each server and planner that is running."""
        parts = [part for part in self.parts() if part["state"] == "running"]
        nodes = {part["name"]: part["rack"] for part in parts if part["kind"] == "node"}
        places = {part["name"]: part["replicated"]["node"] for part in parts
                  if part["kind"] in SERVERS}
        places |= {process["name"]: process["node"] for process in self.processes()
                   if process["state"] == "running"}
        return {name: nodes[node] for name, node in places.items() if node in nodes}

    def processes(self) -> list[dict[str, Any]]:
        return list(self.json("ps")["processes"])

    def payments(self) -> list[dict[str, Any]]:
        return [entry for entry in self.json("ledger", "entries")["entries"] if entry["from"]]

    def journal(self, planner: int) -> str:
        return self.run("journal", f"plan-{planner}")


@dataclass
class Orders:
    """An outside system, which has only a token and the gateways' addresses."""

    gateways: list[str]
    token: str

    def ask(self, target: str, key: str = "", body: bytes | None = None) -> Any:
        """Tries each gateway, until one answers."""
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": key}
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def attempt() -> Any:
            for gateway in self.gateways:
                url = f"{gateway}/v1/queues/queue-0/jobs/{target}"
                try:
                    with direct.open(urllib.request.Request(url, body, headers),
                                     timeout=PATIENCE_S) as answer:
                        return json.load(answer)
                except urllib.error.HTTPError as refusal:
                    require(refusal.code == 503, f"{url}: {refusal.read().decode()}")
                except OSError:
                    pass
            return None
        return wait_until(attempt, "a gateway")

    def send(self, jobs: list[Job]) -> list[int]:
        return [self.ask("jobs", job.name, job.path.encode())["id"] for job in jobs]

    def result_of(self, job: Job) -> str:
        return str(self.ask(f"jobs/{job.name}?wait=60").get("result"))


def kill(parts: list[dict[str, Any]]) -> int:
    """Sends SIGKILL to those that are running, and says how many there were once they are gone."""
    victims = []
    for pid in [part["pid"] for part in parts if part["pid"]]:
        with contextlib.suppress(ProcessLookupError):
            victims.append(os.pidfd_open(pid))
            signal.pidfd_send_signal(victims[-1], signal.SIGKILL)
    for victim in victims:
        select.select([victim], [], [], PATIENCE_S)
        os.close(victim)
    return len(victims)


@contextlib.contextmanager
def scratch_site() -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="perdure-demo-") as folder:
        site = Site(Path(folder))
        try:
            yield site
        finally:
            # A second Ctrl-C must not leave parts running.
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            if (site.folder / "site.toml").exists():
                kill(site.parts())


def plans_in(journal: str) -> list[tuple[str, str]]:
    """The job and the .sol text of each plan that a planner has journalled, in order."""
    return re.findall(r"^Plan (\S+)\n(.*?^Cost \d+\n)", journal, re.MULTILINE | re.DOTALL)


def start(site: Site, jobs: list[Job]) -> Orders:
    say(f"1. Starting a site of {NODES} nodes in {site.folder}")
    site.run("up", "--nodes", NODES, "--gateway", 2)
    say(f"2. Sending {len(jobs)} jobs of {CUSTOMERS} customers over HTTP to {PLANNERS} planners,"
        " which have no recovery code")
    orders = Orders([part["url"] for part in site.parts() if part["kind"] == "gateway"],
                    site.run("token", "create", "orders", "--grant", "queue-0:queue=jobs").strip())
    site.run("ledger", "open", "customer", BUDGET_CENTS)
    site.run("ledger", "open", "carrier")
    for job in jobs:
        site.run("storage", "put", "-", f"{job.name}.vrp", stdin=job.text())
    orders.send(jobs)
    site.run("run", "--detach", "--name", "plan", "--count", PLANNERS, "--checkpoint-every", 1,
             "--mount", "/plans=storage-0", "--grant", "queue-0", "--grant", "ledger-0",
             "--", BIN / "perdure-planner", "--seconds", SECONDS_PER_JOB)
    return orders


def crash_mid_plan(site: Site, jobs: list[Job]) -> list[str]:
    """Gives what each planner had journalled just before."""
    wait_until(lambda: len(site.payments()) >= PLANNERS, "the first payments")
    time.sleep(SECONDS_PER_JOB / 3)
    journals = [site.journal(planner) for planner in range(PLANNERS)]
    paid = {payment["memo"] for payment in site.payments()}
    killed = kill(site.parts())
    say(f"3. kill -9 to all {killed} parts (nodes, servers, gateways, names, coordinators, etcd),"
        f" with {len(paid)} of {len(jobs)} jobs paid")
    for planner, journal in enumerate(journals):
        for path, plan in plans_in(journal)[-1:]:
            if path not in paid:
                say(f"     plan-{planner} was planning {path}, at a cost of {plan.split()[-1]}")
    return journals


def restart(site: Site, old_ports: dict[str, str]) -> None:
    def all_resumed() -> bool:
        return PLANNERS == len([process for process in site.processes()
                                if process["state"] == "running" and process["resumes"] > 0])

    say("4. Restarting the site")
    began = time.monotonic()
    site.run("up")
    wait_until(all_resumed, "the planners to resume")
    took = time.monotonic() - began
    for server, port in site.ports().items():
        say(f"     {server:<9}  port {old_ports[server]} -> {port}")
    say(f"     all {PLANNERS} planners were running again {took:.2f} s after `perdure up` began")


def send_again(orders: Orders, jobs: list[Job]) -> None:
    require(orders.send(jobs) == [*range(1, len(jobs) + 1)], "a repeated job got a new ID")
    say(f"     all {len(jobs)} jobs were sent again under their keys, which added none")


def lose_rack_mid_plan(site: Site) -> None:
    def all_running() -> dict[str, str]:
        racks = site.racks()
        return racks if len(racks) == len(SERVERS) + PLANNERS else {}

    wait_until(lambda: len(site.payments()) >= 2 * PLANNERS, "the next payments")
    time.sleep(SECONDS_PER_JOB / 3)
    before = wait_until(all_running, "every server and planner to run")
    rack = before["ledger-0"]
    doomed = [part for part in site.parts() if before.get(part["name"], part["rack"]) == rack]
    say(f"5. Destroying {rack}, which runs the ledger: kill -9, and its data is deleted")
    began = time.monotonic()
    kill(doomed)
    for part in doomed:
        if part["kind"] not in SERVERS:  # A server's data is in its node's folder.
            shutil.rmtree(part["dir"])
    after = wait_until(all_running, "the failover")
    took = time.monotonic() - began
    for name in (name for name in before if before[name] == rack):
        say(f"     {name:<9}  {rack} -> {after[name]}")
    say(f"     all were running again {took:.2f} s later, with no command given")


def check_job(site: Site, job: Job, payments: list[dict[str, Any]], journals: list[str]) -> int:
    solution = site.run("storage", "cat", f"{job.name}.sol")
    cost = job.cost_of(solution)
    paid = [payment for payment in payments if payment["memo"] == job.path]
    require([payment["cents"] for payment in paid] == [cost],
            f"{job.name} costs {cost}, but the ledger holds {paid}")
    # A search that began again, or a second planner's, would journal a worse plan after a better.
    plans = [plan for path, plan in plans_in("".join(journals)) if path == job.path]
    costs = [job.cost_of(plan) for plan in plans]
    require(costs == sorted(set(costs), reverse=True) and plans[-1:] == [solution],
            f"the journal for {job.name} is not one search that ends in its .sol file: {costs}")
    say(f"     {job.name:<8} cost {costs[0]} -> {cost}, feasible,"
        f" paid once by {paid[0]['process']}")
    return cost


def check(site: Site, orders: Orders, jobs: list[Job], journals_before: list[str]) -> None:
    wait_until(lambda: not any(site.json("queue", "length", "jobs").values()),
               "every job to be acknowledged")
    say("6. Checking the ledger, the files, the journals and the results")
    payments = site.payments()
    journals = [site.journal(planner) for planner in range(PLANNERS)]
    require(all(map(str.startswith, journals, journals_before)), "a journal changed in the crash")
    require(len(payments) == len(jobs), f"{len(payments)} payments for {len(jobs)} jobs")
    for job in jobs:
        cost = check_job(site, job, payments, journals)
        result = orders.result_of(job)
        require(result.endswith(f"paid {cost} cents"), f"{job.name} has the result '{result}'")
    total = sum(payment["cents"] for payment in payments)
    balances = [site.json("ledger", "balance", name)["cents"] for name in ("customer", "carrier")]
    require(balances == [BUDGET_CENTS - total, total], f"the balances are {balances}")
    say(f"OK: each of the {len(jobs)} jobs was planned and paid exactly once.")


def main() -> int:
    for ending in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(ending, signal.default_int_handler)
    jobs = [Job.generate(town) for town in TOWNS]
    try:
        with scratch_site() as site:
            orders = start(site, jobs)
            ports = site.ports()
            journals = crash_mid_plan(site, jobs)
            restart(site, ports)
            send_again(orders, jobs)
            lose_rack_mid_plan(site)
            check(site, orders, jobs, journals)
    except (Failure, OSError, subprocess.TimeoutExpired) as failure:
        print(f"FAILED: {failure}\n`perdure doctor` checks this machine.", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    return 0


if __name__ == "__main__":
    sys.exit(main())
