"""Faults for a site whose storage-0, ledger-0 and queue-0 are replicated. It begins as any other,
and `convert` replicates them under load."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

from faults import both_ways, off, on
from features import Features
from world import PATIENCE, Machine, Stuck

SERVERS = {"storage-0": "files", "ledger-0": "books", "queue-0": "books"}
# KIND@ROLE is that kind, aimed first at a node that has this role for one of the servers.
AIMED = """power_node kill_parts freeze isolate one_way stall disk_fails wipe_while_down
old_while_down amnesia rot_copies""".split()
KINDS = [f"{kind}@{role}" for kind in AIMED for role in ("primary", "standby")] + [
    f"{kind}@primary" for kind in """kill_servers power_two cut_then_power power_in_recovery
    stall_then_power wipe_two old_after_repair seeding_loses_power seeding_loses_primary
    seeding_is_cut_off mapped_file restarts narrow_rights split partial lossy flap flap_link full
    full_all_nodes full_then_power slow_disks names_away orphans server_away quorum_away drain
    power_all""".split()]


def signal_servers(machine: Machine, number: int) -> None:
    for pid in machine.signal_all(0):
        with contextlib.suppress(OSError):
            if b"\0serve\0copies\0" in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, number)


class Failovers(Features):

    def strike(self, kind):
        action, _, role = kind.partition("@")
        if role:
            self.target = self.holder(role)
        getattr(self, action)()

    def holder(self, role: str) -> Machine:
        """The machine of some server's primary, or of one of its standbys."""
        return self.rng.choice(self.holders(self.rng.choice(list(SERVERS)))[role])

    def holders(self, server: str) -> dict[str, list[Machine]]:
        """By their roles at one moment, since the server can move."""
        deadline = time.time() + PATIENCE
        while time.time() < deadline:
            parts = json.loads(self.insist("status", "--json"))["parts"]
            state = next(part["replicated"] for part in parts if part["name"] == server) or {}
            roles: dict[str, list[Machine]] = {"primary": [], "standby": []}
            for node in (copy["node"] for copy in state.get("copies", [])):
                roles["primary" if node == state["node"] else "standby"].append(
                    self.nodes[int(node.removeprefix("node-"))])
            if all(roles.values()):
                return roles
            time.sleep(0.2)
        raise Stuck("failover", f"{server} has had no primary and standby for {PATIENCE} s")

    def convert(self):
        """Each conversion is interrupted by a power cut, and repeated."""
        for server, name in SERVERS.items():
            machine = self.world.machines[name]
            machine.parts = [part for part in machine.parts if part != server]
            said = self.command("server", "replicate", server, on=machine,
                                timeout=self.rng.uniform(0.05, 1))
            self.note("conversion", server=server, said=said)
            self.cycle([machine, *self.pick(self.nodes, self.rng.choice([0, 1, 5]))], 0)
            self.insist("server", "replicate", server, on=machine, promise="conversion")
            self.settle("conversion")

    def power_node(self):
        """Every client goes on while the machine is still off."""
        self.whole()
        [machine] = self.pick(self.nodes)
        off(machine)
        self.settle("failover")
        on(machine)

    def kill_servers(self):
        """The servers' own processes are killed or frozen, and their nodes run on."""
        for _ in range(4):
            number = self.rng.choice([signal.SIGKILL, signal.SIGSTOP])
            signal_servers(machine := self.holder("primary"), number)
            self.wait(0.2, 7 if number == signal.SIGSTOP else 1)
            signal_servers(machine, signal.SIGCONT)
        self.settle("failover")

    def restart_ledger(self) -> None:
        for node in self.nodes:
            signal_servers(node, signal.SIGKILL)

    def server_away(self) -> None:
        """Two servers are stopped by name, so that no copy takes over."""
        self.settle()
        self.insist("down", "--only", "ledger-0", "queue-0", on=self.books)
        since = time.time()
        self.wait(11, 12)
        self.load.ask_health()
        self.note("away", since=since)
        self.insist("up", "--no-wait", "--only", "ledger-0", "queue-0", on=self.books)

    def quorum_away(self) -> None:
        """The ledger loses its machine and a standby's at once, and so cannot fail over."""
        self.whole()
        self.settle()
        holders = self.holders("ledger-0")
        lost = holders["primary"] + self.pick(holders["standby"])
        off(*lost)
        since = time.time()
        self.wait(11, 12)
        self.load.ask_health()
        self.note("no-quorum", since=since, server="ledger-0")
        on(*lost)
        self.settle("failover")

    def copies_on(self, machine):
        return machine.disk.folder / machine.parts[0] / "copies"

    def rot_copies(self):
        """Bytes change in each file of a node's copies. Then the others take turns to be off."""
        self.whole()
        [bad] = self.pick(self.nodes)
        off(*self.nodes)
        bad.power_on(start=False)
        for path in sorted(self.copies_on(bad).rglob("*")):
            if path.is_file() and (size := path.stat().st_size):
                with open(path, "r+b") as file:
                    file.seek(self.rng.randrange(size))
                    file.write(self.rng.randbytes(min(3, size - file.tell())))
                    os.fsync(file.fileno())
        on(*self.nodes)
        self.settle()
        for machine in self.pick([node for node in self.nodes if node is not bad], 2):
            self.whole()
            self.cycle([machine], 2)
        # Rot that nobody has read yet must not add up over the turns.
        self.target = bad
        self.wipe_node()

    @contextlib.contextmanager
    def seeding(self):
        """Gives a wiped machine, frozen while it seeds a copy."""
        self.whole()
        [bad] = self.pick(self.nodes)
        off(bad)
        bad.disk.blank()
        on(bad)
        deadline, caught = time.time() + 10, False
        while not caught and time.time() < deadline:
            bad.signal_all(signal.SIGCONT)
            time.sleep(0.003)
            bad.signal_all(signal.SIGSTOP)
            caught = any(self.copies_on(bad).glob("*/copy-spool"))
        yield bad
        bad.signal_all(signal.SIGCONT)
        self.whole()
        self.settle("seeding" if caught else "progress")

    def seeding_loses_power(self):
        with self.seeding() as bad:
            self.cycle(self.rng.choice([[bad], self.nodes]), 0)

    def seeding_loses_primary(self):
        with self.seeding() as bad:
            off(primary := self.holder("primary"))
            if primary is not bad:
                bad.signal_all(signal.SIGCONT)
            self.wait(1, 4)
            on(primary)

    def seeding_is_cut_off(self):
        with self.seeding() as bad:
            self.world.cut(pairs := both_ways([bad], self.pick(self.nodes, 3)))
            bad.signal_all(signal.SIGCONT)
            self.partition(pairs)
