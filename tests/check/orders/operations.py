"""What an operator does to the fleet and the tokens while faults strike, and the list of all this
load's kinds. Sleepers get jobs during each of them."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from traced.crashes import Crashes
from traced.load import until
from traced.sites import send_signal

from .customers import CLIENTS, Json
from .sites import GATEWAYS

OPERATIONS = """scale_up scale_down scale_to_nothing good_release fails_at_start fails_before_paying
fails_after_paying undoes_itself replace_token wake_in_a_crash kill_gateway kill_gateways
freeze_gateway kill_workers""".split()
# Those of traced/crashes.py.
OF_PARTS = """kill_some_parts kill_site kill_during_recovery freeze_parts wipe_node_folder
wipe_names wipe_etcd down hand_over lose_node""".split()
# Those of faults.py.
OF_MACHINES = """power_gateways power_node power_all power_in_recovery isolate split cut_servers
lossy freeze stall_then_power old_node full""".split()
COMMON = OPERATIONS + OF_PARTS + OF_MACHINES
REPLICATED_KINDS = [f"{kind}+orders" for kind in COMMON]
PINNED_KINDS = [f"{kind}+pinned_orders" for kind in COMMON]
COUNT_MAX = 10
FLAWS = ["at-start", "before-paying", "after-paying"]


class Shopkeeping(Crashes):
    def strike(self, kind: str) -> None:
        load = self.load
        load.record["faults"].append(fault := {"kind": kind, "start": time.time()})
        if not kind.startswith("wake_"):
            for index in load.idle_sleepers():
                if self.rng.random() < 0.5:
                    load.wake(index, "wake", self.rng.uniform(0, 2), is_asleep=True)
        getattr(self, kind.partition("+")[0])()
        fault["end"] = time.time()
        if self.all:
            self.world.up()

    def wake_in_a_crash(self) -> None:
        """The site dies before, while or just after the jobs reach their sleepers."""
        for index in until(self.load.idle_sleepers, "a sleeper to fall asleep"):
            self.load.wake(index, "wake", self.rng.uniform(0, 0.3), is_asleep=True)
        self.wait(0, 0.2)
        self.a_crash()

    def kill_and_start(self, victims: list[str]) -> None:
        self.world.kill(victims)
        self.load.look_at_health(victims)
        self.wait(0, 2)
        self.world.up()

    def kill_gateway(self) -> None:
        """The other one must serve alone."""
        self.world.kill([self.rng.choice(GATEWAYS)])
        self.load.settle()
        self.world.up()

    def kill_gateways(self) -> None:
        for _ in range(3):
            self.kill_and_start(self.rng.sample(GATEWAYS, self.rng.randint(1, len(GATEWAYS))))
            self.wait(0, 0.5)

    def freeze_gateway(self) -> None:
        """What it had read reaches the servers after the customers' repeats."""
        self.freeze_some([self.rng.choice(GATEWAYS)])

    def power_gateways(self) -> None:
        for _ in range(2):
            self.cycle(self.pick(self.world.doors, self.rng.randint(1, 2)), 1)
            self.wait(0.5, 2)

    def kill_workers(self) -> None:
        """The host kills their programs, and the sleepers' too."""
        send_signal([pid for process in self.load.processes().values()
                     if (pid := process.get("pid")) and self.rng.random() < 0.7], signal.SIGKILL)

    def down(self) -> None:
        self.world.perdure("down")
        self.wait(0, 1)
        self.world.up()

    def a_crash(self) -> None:
        of_machines = [self.power_all, self.power_node] * bool(self.all)
        self.rng.choice([self.kill_site, self.kill_some_parts, self.kill_during_recovery,
                         *of_machines])()
        self.world.up()

    def change(self, what: str, release: str, *words: object, is_repeatable: bool = True,
               ends: tuple[str, ...] = ("converged", "failed")) -> Json:
        """Gives a command amid a fault, and records the first end that `fleet status` then shows.
        One that gave 0 is not repeated."""
        load = self.load
        change = {"what": what, "release": release, "count": load.count, "start": time.time(),
                  "before": until(load.fleet, "the fleet's status")["revision"]}
        load.record["changes"].append(change)
        with ThreadPoolExecutor() as pool:
            command = pool.submit(self.world.attempt, *words)
            if not is_repeatable:
                command.result()
            self.wait(0, self.rng.choice([0.05, 0.3, 2]))
            self.rng.choice([self.a_crash] * 4 + [self.freeze_parts, lambda: None])()
        if command.result().status != 0:
            self.world.insist(*words)

        def ended() -> Json | None:
            return status if (status := load.fleet()).get("state") in ends else None
        change["status"] = until(ended, f"the fleet to end its {what}")
        change["end"] = time.time()
        change["running"] = sorted(
            process["name"] for process in self.world.all_processes()
            if process["name"].startswith("worker-") and process["state"] != "exited")
        change["problems"] = [one["problem"] for one in self.world.json("status")["problems"]]
        return change

    def scale(self, count: int) -> None:
        self.load.count = count
        self.change("scale", self.load.release, "fleet", "scale", "worker", count)

    def scale_up(self) -> None:
        self.scale(self.rng.randint(min(self.load.count + 1, COUNT_MAX), COUNT_MAX))
        self.load.settle()

    def scale_down(self) -> None:
        self.scale(self.rng.randint(1, max(self.load.count - 1, 1)))
        self.load.settle()

    def scale_to_nothing(self) -> None:
        self.scale(0)
        self.load.look_at_backlog()
        self.scale_up()

    def good_release(self) -> None:
        load = self.load
        load.release = load.new_release()
        self.change("release", load.release, "apply", load.describe(load.release))
        load.settle()

    def bad_release(self, flaw: str) -> None:
        load = self.load
        load.settle()
        self.change("bad release", bad := load.new_release(flaw), "apply", load.describe(bad))
        self.change("undo", load.release, "fleet", "undo", "worker", is_repeatable=False)
        load.settle()

    def fails_at_start(self) -> None:
        self.bad_release("at-start")

    def fails_before_paying(self) -> None:
        self.bad_release("before-paying")

    def fails_after_paying(self) -> None:
        self.bad_release("after-paying")

    def undoes_itself(self) -> None:
        load = self.load
        bad = load.new_release(self.rng.choice(FLAWS))
        self.change("automatic undo", load.release, "apply", load.describe(bad, auto_undo=True),
                    ends=("converged",))
        load.settle()

    def replace_token(self) -> None:
        """The client's keys go on under the new one. The old one is tried for ever after."""
        load, client = self.load, self.rng.choice(CLIENTS)
        load.settle()
        old = load.doors.present[client]
        load.new_token(client)
        load.settle()
        self.world.perdure("token", "revoke", old)
        with load.customer(client) as customer:
            customer.await_refusal(old)
        load.doors.revoked.append(old)
        self.a_crash()
