"""Rolls out a fleet of Python workers that is fed through gateways, while a rack is lost.

Usage: rollout.py site FOLDER DESK HOST... > site.toml
       rollout.py drive SITE_TOML WORKERS JOBS_PER_SECOND

`site` lays out two machines on each host, in ten racks to which the hosts go in turn, and gateways
on the machine `desk`. Start each machine with `perdure up --machine`. Then run `drive` on the desk,
with `perdure` and its Python package on the paths. When it prints "cut a rack", do that for good.
It exits with 0 if the rollout ends, and every job that a gateway accepted is paid for exactly once.
"""

import collections
import http.client
import importlib
import itertools
import json
import multiprocessing
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RACKS = 10
QUEUES = 20
GATEWAYS = 4
GATEWAY_PORT = 12000
CLIENTS_PER_GATEWAY = 64
PATIENCE_S = 300

# A job takes 10 s, which its result leaves out of the time at which it ended.
WORKER = """
import os, sys, time, perdure
number = int(os.environ["PERDURE_INDEX"]) % int(sys.argv[2])
jobs = perdure.Queue.open(f"queue-{number}", "jobs")
ledger = perdure.Ledger.open(f"ledger-{number}")
while True:
    perdure.upgrade_point()
    job = jobs.take()
    time.sleep(5)
    ledger.transfer("firm", "carrier", 1, job.body.decode())
    time.sleep(5)
    job.ack(f"{sys.argv[1]} {time.time() - 10}")
"""


def print_site(folder: str, desk: str, hosts: list[str]) -> None:
    """The parts that steer the site go first, so that the first rack holds some of each kind."""
    count = 2 * len(hosts)
    parts = [[f"node-{number}"] for number in range(count)]
    for kind, copies in [("etcd", 5), ("names", 5), ("coordinator", 2), ("queue", QUEUES),
                         ("ledger", QUEUES)]:
        for number in range(copies):
            parts[(number + (RACKS if kind == "ledger" else 0)) % count].append(f"{kind}-{number}")
    print('version = 1\nkey = "key"\n\n[gateways]')
    for number in range(GATEWAYS):
        print(f'gateway-{number} = {{ host = "127.0.0.1", port = {GATEWAY_PORT + 2 * number} }}')
    machines = [(f"machine-{number}", number % len(hosts) % RACKS, hosts[number % len(hosts)],
                 11000 + 100 * (number // len(hosts)), parts[number]) for number in range(count)]
    machines.append(("desk", 1, desk, 11200, [f"gateway-{number}" for number in range(GATEWAYS)]))
    for name, rack, host, port, its_parts in machines:
        print(f'\n[[machine]]\nname = "{name}"\nrack = "rack-{rack}"\nhost = "{host}"\n'
              f'port = {port}\ndir = "{folder}/{name}"\nparts = {json.dumps(its_parts)}')


@dataclass
class Job:
    path: str
    key: str
    began: float
    accepted_after: float = 0
    #: The release that did it, or else its state.
    result: str = ""
    delay: float = 0


class Client:
    """Repeats each request until a gateway answers it."""

    def __init__(self, gateway: int, token: str) -> None:
        self.link = http.client.HTTPConnection("127.0.0.1", GATEWAY_PORT + 2 * gateway, timeout=40)
        self.token = token
        self.refusals: collections.Counter[str] = collections.Counter()

    def ask(self, path: str, key: str | None = None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}"}
        if key:
            headers["Idempotency-Key"] = key
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                self.link.request("POST" if key else "GET", path, key, headers)
                reply = self.link.getresponse()
                body = reply.read()
            except (OSError, http.client.HTTPException) as problem:
                self.refusals[type(problem).__name__] += 1
                self.link.close()
            else:
                if reply.status < 300:
                    return json.loads(body)
                if reply.status not in (429, 503):
                    return {"state": f"refused with {reply.status}"}
                self.refusals[str(reply.status)] += 1
            time.sleep(0.2)
        return {"state": "unanswered"}

    def result_of(self, job: Job) -> str:
        state = {"state": "waiting"}
        deadline = time.monotonic() + PATIENCE_S
        while state["state"] in ("waiting", "taken") and time.monotonic() < deadline:
            state = self.ask(f"{job.path}/{job.key}?wait=30")
        return state["result" if state["state"] == "done" else "state"]


def feed(gateway: int, token: str, gap_s: float, stop: Path) -> list[Any]:
    """For each client, its jobs and the refusals that it met."""
    def run(number: int) -> Any:
        client = Client(gateway, token)
        jobs: list[Job] = []
        time.sleep(gap_s * number / CLIENTS_PER_GATEWAY)
        while not stop.exists():
            path = f"/v1/queues/queue-{(number + len(jobs)) % QUEUES}/jobs/jobs"
            jobs.append(job := Job(path, f"job-{gateway}-{number}-{len(jobs)}", time.time()))
            client.ask(job.path, job.key)
            job.accepted_after = time.time() - job.began
            time.sleep(max(0, gap_s - job.accepted_after))
        for job in jobs:
            job.result = client.result_of(job)
            if job.result.startswith(("old ", "new ")):
                job.result, ended = job.result.split()
                job.delay = float(ended) - job.began
        return jobs, client.refusals

    with ThreadPoolExecutor(CLIENTS_PER_GATEWAY) as threads:
        return list(threads.map(run, range(CLIENTS_PER_GATEWAY)))


class Desk:
    def __init__(self, site: Path, workers: int) -> None:
        self.site, self.workers, self.began = site, workers, time.time()
        self.folder = site.parent / "fleet"
        shutil.copytree(importlib.import_module("perdure").__path__[0], self.folder / "app/perdure")
        (self.folder / "app/worker.py").write_text(WORKER)

    def say(self, text: str) -> None:
        print(f"[{time.time() - self.began:6.1f} s] {text}", flush=True)

    def run(self, *words: object) -> str:
        return subprocess.run(["perdure", *map(str, words), "--site", self.site], check=True,
                              stdout=subprocess.PIPE, text=True).stdout

    def apply(self, release: str) -> None:
        command = ["/usr/bin/python3", "-S", f"{self.folder}/app/worker.py", release, QUEUES]
        servers = [f"{kind}-{number}" for kind in ("queue", "ledger") for number in range(QUEUES)]
        file = self.folder / "fleet.toml"
        file.write_text(f'name = "worker"\ncount = {self.workers}\nbundle = ["app"]\n'
                        f"command = {json.dumps(command)}\ngrant = {json.dumps(servers)}\n"
                        f"[rollout]\nfirst = {self.workers // 100 + 1}\njobs = 1\n")
        self.say(self.run("apply", file).strip())

    def await_fleet(self, is_there: Callable[[Any], bool]) -> bool:
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                [fleet] = json.loads(self.run("fleet", "status", "worker", "--json"))["fleets"]
            except subprocess.CalledProcessError:
                continue
            self.say(json.dumps({key: value for key, value in fleet.items()
                                 if isinstance(value, int) or key == "state"}))
            if is_there(fleet) or fleet["state"] == "failed":
                return is_there(fleet)
            time.sleep(2)
        return False

    def count_payments(self) -> collections.Counter[str]:
        def memos(number: int) -> list[str]:
            listed = self.run("ledger", "entries", "--server", f"ledger-{number}", "--json")
            return [entry["memo"] for entry in json.loads(listed)["entries"]
                    if entry["from"] == "firm"]

        with ThreadPoolExecutor(QUEUES) as threads:
            return collections.Counter(itertools.chain(*threads.map(memos, range(QUEUES))))


def is_converged(fleet: Any) -> bool:
    return bool(fleet["state"] == "converged")


def drive(desk: Desk, jobs_per_s: float) -> bool:
    grants = [f"--grant=queue-{number}" for number in range(QUEUES)]
    token = desk.run("token", "create", "orders", *grants).strip()
    for number in range(QUEUES):
        desk.run("ledger", "open", "firm", 10**9, "--server", f"ledger-{number}")
        desk.run("ledger", "open", "carrier", "--server", f"ledger-{number}")
    desk.apply("old")
    if not desk.await_fleet(is_converged):
        return False

    stop = desk.folder / "stop"
    gap_s = GATEWAYS * CLIENTS_PER_GATEWAY / jobs_per_s
    with multiprocessing.Pool(GATEWAYS) as pool:
        fed = pool.starmap_async(feed, [(number, token, gap_s, stop) for number in range(GATEWAYS)])
        time.sleep(15)
        desk.apply("new")
        is_under_way = desk.await_fleet(
            lambda fleet: int(fleet["up_to_date"]) >= desk.workers // 5)
        desk.say("cut a rack")
        time.sleep(10)
        is_rolled_out = is_under_way and desk.await_fleet(is_converged)
        ended = time.time()
        time.sleep(10)
        stop.touch()
        clients = list(itertools.chain(*fed.get()))

    jobs: list[Job] = [job for its_jobs, _ in clients for job in its_jobs]
    for second, group in itertools.groupby(sorted(jobs, key=lambda job: job.began),
                                           lambda job: int(job.began - desk.began) // 10 * 10):
        waits, delays = zip(*((job.accepted_after, job.delay) for job in group), strict=True)
        desk.say(f"from {second} s: {len(waits)} jobs. Median and longest: accepted after "
                 f"{statistics.median(waits):.3f} and {max(waits):.1f} s, delayed by "
                 f"{statistics.median(delays):.3f} and {max(delays):.1f}")
    results = collections.Counter(job.result for job in jobs)
    paid = desk.count_payments()
    faults = {"unfinished": len(jobs) - results["old"] - results["new"],
              "not paid once": sum(paid[job.key] != 1 for job in jobs),
              "paid unasked": len(paid.keys() - {job.key for job in jobs}),
              "old too late": sum(job.began > ended and job.result == "old" for job in jobs)}
    refusals = sum((counts for _, counts in clients), collections.Counter[str]())
    desk.say(json.dumps({"rolled out": is_rolled_out, "results": results, "refusals": refusals,
                         "faults": faults}))
    return is_rolled_out and not any(faults.values())


if __name__ == "__main__":
    if sys.argv[1] == "site":
        print_site(sys.argv[2], sys.argv[3], sys.argv[4:])
    else:
        desk = Desk(Path(sys.argv[2]).absolute(), int(sys.argv[3]))
        sys.exit(not drive(desk, float(sys.argv[4])))
