"""The customers, the fleet and the sleepers of one site, and the record of all that they and the
operator do."""

import contextlib
import itertools
import json
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from faults import together
from load import PYTHON
from traced.load import MONEY, SiteLoad, until
from traced.sites import TracedSite

from .client.heap import LAST_KEY
from .customers import CLIENTS, Customer, Doors, Json, Regular, asking, posting

REGULARS_FOR_A_CLIENT, SLEEPERS, FIRST_COUNT = 3, 6, 4
# How many processes try a release first, and how many jobs they must finish.
FIRST, JOBS = 2, 5
GRANTS = ["--grant", "queue-0:queue=jobs", "--grant", "queue-0:queue=night-*", "--grant",
          "ledger-0:account=t*", "--read", "storage-0:/"]


class OrdersLoad(SiteLoad):
    def __init__(self, world: TracedSite, seed: str) -> None:
        self.world, self.folder, self.rng = world, world.out, random.Random(seed)
        self.record: Json = {"exchanges": [], "faults": [], "changes": [], "wakes": [],
                             "health": [], "backlogs": [], "flaws": {}, "first": FIRST,
                             "money": MONEY}
        self.doors: Doors | None = None
        self.regulars: list[Regular] = []
        self.threads = ThreadPoolExecutor(len(CLIENTS) * REGULARS_FOR_A_CLIENT + SLEEPERS)
        self.visits: list[Future[None]] = []
        self.wakes: dict[int, Future[None]] = {}
        self.numbers = itertools.count()
        # What the operator has last asked of the fleet.
        self.release, self.count = self.new_release(), FIRST_COUNT

    def begin(self) -> None:
        world = self.world
        world.found()
        parts = world.json("status")["parts"]
        self.parts = [part["name"] for part in parts]
        self.doors = Doors([part["url"] for part in parts if part["kind"] == "gateway"], world.tls,
                           self.record["exchanges"])
        for account, cents in dict(bank=MONEY, till=MONEY, carrier=0, tips=0).items():
            world.perdure("ledger", "open", account, cents)
        shutil.copytree(Path(__file__).with_name("client"), self.folder / "code")
        shutil.copytree(world.package, self.folder / "code" / "perdure")
        world.perdure("apply", self.describe(self.release), "--wait")
        world.perdure("fleet", "scale", "worker", self.count, "--wait")
        world.perdure("apply", self.write("sleeper", "night", ["asleep"],
                                          f'count = {SLEEPERS}\nrestart = "no"'), "--wait")
        for client in (*CLIENTS, "stranger"):
            self.new_token(client)
        with self.customer("stranger") as stranger:
            stranger.order("jobs", "stranger")
        self.regulars = [Regular(self.doors, client, number, self.dice())
                         for client in CLIENTS for number in range(REGULARS_FOR_A_CLIENT)]
        self.visits = [self.threads.submit(regular.run) for regular in self.regulars]
        self.settle()

    def dice(self) -> random.Random:
        return random.Random(self.rng.random())

    def customer(self, client: str = CLIENTS[0]) -> contextlib.closing[Customer]:
        return contextlib.closing(Customer(self.doors, client, self.dice()))

    def new_token(self, client: str) -> None:
        name = f"{client}-{next(self.numbers)}"
        self.doors.secrets[name] = self.world.perdure(
            "token", "create", name, "--client", client, *GRANTS).strip()
        self.doors.present[client] = name

    def new_release(self, flaw: str = "") -> str:
        self.record["flaws"][release := f"v{next(self.numbers)}"] = flaw
        return release

    def write(self, fleet: str, release: str, arguments: list[str], more: str) -> Path:
        command = [PYTHON, "-B", str(self.folder / "code/worker.py"), *arguments]
        variables = [f"RELEASE={release}", f"FLAW={self.record['flaws'].get(release, '')}"]
        (path := self.folder / f"{fleet}.toml").write_text(
            f'name = "{fleet}"\ncommand = {json.dumps(command)}\nenv = {json.dumps(variables)}\n'
            'bundle = ["code"]\ngrant = ["queue-0", "ledger-0"]\nmount = ["/plans=storage-0"]\n'
            f"{more}\n")
        return path

    def describe(self, release: str, auto_undo: bool = False) -> Path:
        """It has no count, which only `scale` sets."""
        return self.write("worker", release, [], f"[rollout]\nfirst = {FIRST}\njobs = {JOBS}\n"
                          f"watch = 1\nbatch = 2\nauto_undo = {json.dumps(auto_undo)}")

    def fleet(self) -> Json:
        """Its status, or nothing if that cannot be had now."""
        said = self.world.attempt("fleet", "status", "worker", "--json")
        return json.loads(said.output)["fleets"][0] if said.status == 0 else {}

    def idle_sleepers(self) -> list[int]:
        """Those that are asleep, and have no job."""
        processes = self.processes()
        return [index for index in range(SLEEPERS)
                if processes.get(f"sleeper-{index}", {}).get("asleep")
                and (index not in self.wakes or self.wakes[index].done())]

    def wake(self, index: int, key: str, delay: float, is_asleep: bool) -> None:
        """Sends that sleeper a job in the background."""
        customer, key = self.customer(), f"{key}-{next(self.numbers)}"
        self.record["wakes"].append({"key": key, "was_asleep": is_asleep})

        def order() -> None:
            with customer as caller:
                time.sleep(delay)
                caller.order(f"night-{index}", key)
        self.wakes[index] = self.threads.submit(order)

    def look_at_backlog(self) -> None:
        """Adds jobs while the fleet has no process, and records what monitoring says of them."""
        key = f"backlog-{next(self.numbers)}"
        with self.customer() as customer:
            customer.post(order := posting("jobs", key, customer.bodies(key, 9)))
        look = {"bodies": order["bodies"], "start": time.time()}
        [look["row"]] = [row for row in self.world.json("queue", "ls")["queues"]
                         if row["queue"] == "jobs"]
        self.record["backlogs"].append(look | {"end": time.time()})

    def await_threads(self, condition: Callable[[], bool], what: str) -> None:
        def is_met() -> bool:
            for future in (*self.visits, *self.wakes.values()):
                if future.done():
                    future.result()
            self.processes()
            return condition() and all(wake.done() for wake in self.wakes.values())
        until(is_met, what)

    def settle(self) -> None:
        """Until each regular has seen a new order to its end, and each sleeper has done its job."""
        since = time.time()
        self.await_threads(lambda: all(regular.served > since for regular in self.regulars),
                           "every customer and sleeper to be served")
        self.world.note("recovered", promise="progress")

    def entries(self) -> list[Json]:
        return [entry for entry in self.world.json("ledger", "entries")["entries"] if entry["from"]]

    def drain(self) -> None:
        def is_empty() -> bool:
            length = self.world.json("queue", "length", "jobs")
            return not length["waiting"] and not length["taken"]
        until(is_empty, "every job to be done")

    def clear_set_aside(self) -> None:
        """As the runbook says: a job that was paid is discarded, and any other is requeued."""
        paid = {entry["memo"].split("|")[0] for entry in self.entries()}
        messages = self.world.json("queue", "list", "jobs")["messages"]
        self.record["set_aside"] = {one["body"]: one["deliveries"] for one in messages}
        for one in messages:
            self.world.perdure("queue", "discard" if one["body"] in paid else "requeue", "jobs",
                               one["id"])

    def read_results(self, client: str) -> None:
        """Of every job that the client was told is in a queue."""
        orders = {(one["queue"], one["key"]): len(one["bodies"])
                  for one in list(self.record["exchanges"])
                  if (one["client"], one["op"]) == (client, "enqueue")
                  and (one["status"] or 500) < 300}
        with self.customer(client) as customer:
            for (queue, key), count in orders.items():
                for index in range(count):
                    customer.insist(asking(queue, key, index) | {"is_final": True})

    def finish(self, crash: Callable[[], None]) -> None:
        """Lets the work end, crashes the site once more, and reads what is left."""
        for regular in self.regulars:
            regular.leaving.set()
        self.await_threads(lambda: all(visit.done() for visit in self.visits), "the last orders")
        asleep = self.idle_sleepers()
        for index in range(SLEEPERS):
            self.wake(index, LAST_KEY, 0, index in asleep)
        self.await_threads(lambda: True, "the sleepers' last jobs")
        self.drain()
        self.clear_set_aside()
        self.drain()
        crash()
        self.world.up()
        reading = self.threads.submit(together, self.read_results, self.doors.present)
        until(reading.done, "the gateways to give every result")
        reading.result()
        with self.customer() as customer:
            for request in customer.oversteps("final"):
                customer.insist(request)
        self.record["entries"] = self.entries()
        self.record["balances"] = {account: int(self.world.perdure("ledger", "balance", account))
                                   for account in ("bank", "till", "carrier", "tips")}
        self.record["left"] = self.world.json("queue", "ls")["queues"]
        self.record["logs"] = {one["name"]: self.world.perdure("logs", one["name"]).splitlines()
                               for one in self.world.all_processes()}
        self.record["plans"] = [entry["name"] for entry in self.world.json(
            "storage", "ls", "--server", "storage-0")["entries"]]

    def close(self) -> None:
        """Closes the site too."""
        for regular in self.regulars:
            regular.leaving.set()
        if self.doors:
            self.doors.closed.set()
        self.world.close()
        self.threads.shutdown()
        for regular in self.regulars:
            regular.close()
