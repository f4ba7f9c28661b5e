"""The faults. Each method of Faults that is named in KINDS causes one, and mends it before it
returns."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from world import PATIENCE, Stuck, sh

KINDS = """isolate one_way split partial lossy flap cut_servers cut_database power_node power_two
power_server power_all power_in_recovery stall slow stall_then_power full full_all_nodes
full_then_power wipe_node wipe_two wipe_while_down old_node old_while_down old_server wipe_server
rebind freeze kill_programs cut_then_power pause disk_fails rot_node old_server_all_restart
down_while_cut orphans duel old_after_repair amnesia cut_commands checkpoint_then_power
restart_servers kill_parts slow_cpu nothing node_disks_fail_in_sync
server_disks_fail_in_sync power_keeps_journal""".split()

# The units that are shipped give each start of a part a mount namespace.
NEW_MOUNT_NAMESPACE = ["unshare", "--mount", "--propagation", "slave"]


def together(action, items):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(action, items))


def off(*machines):
    together(lambda machine: machine.power_off(), machines)


def on(*machines):
    together(lambda machine: machine.power_on(), machines)


def both_ways(these, those):
    return [pair for a in these for b in those if a is not b for pair in ((a, b), (b, a))]


class Faults:
    target = None  # The machine that the next `pick` takes first.

    def __init__(self, world, load, rng):
        self.world, self.load, self.rng, self.nodes = world, load, rng, world.nodes
        self.settle = load.settle
        self.all = list(world.machines.values())
        self.stores = [m for m in self.all if m.name in ("files", "locks", "books", "pg", "redis")]

    def start(self, *arguments, **options):
        return self.load.start(*arguments, **options)

    def strike(self, kind):
        getattr(self, kind)()

    def wait(self, low=1, high=5):
        time.sleep(self.rng.uniform(low, high))

    def pick(self, machines, count=1):
        chosen = [machine for machine in machines if machine is self.target]
        if chosen:
            self.target = None
        chosen += self.rng.sample([m for m in machines if m not in chosen], count - len(chosen))
        self.world.note("target", machines=[machine.name for machine in chosen])
        return chosen

    def partition(self, pairs, percent=100, longest=7):
        self.world.note("cut", pairs=[f"{a.name}>{b.name}" for a, b in pairs])
        self.world.cut(pairs, percent)
        self.wait(1.5, longest)
        self.world.cut([])

    def nothing(self):
        self.settle()
        self.wait(16, 18)

    def isolate(self):
        """Sometimes it still reaches the servers, as a replaced copy would need to."""
        self.partition(both_ways(self.pick(self.nodes), self.rng.choice([self.all, self.nodes])),
                       longest=11)

    def one_way(self):
        pairs = both_ways(self.pick(self.nodes, self.rng.randint(1, 2)),
                          self.rng.choice([self.all, self.nodes]))
        self.partition(pairs[self.rng.randrange(2)::2])

    def split(self):
        side = self.pick(self.nodes, 2) + self.pick(self.all[5:], 2)
        self.partition(both_ways(side, [machine for machine in self.all if machine not in side]))

    def partial(self):
        self.partition([
            pair for pair in itertools.permutations(self.all, 2) if self.rng.random() < 0.2])

    def lossy(self):
        self.partition(list(itertools.permutations(self.all, 2)), percent=20)

    def flap(self):
        for _ in range(6):
            self.world.cut(both_ways(self.pick(self.nodes), self.nodes))
            self.wait(0.3, 1.2)
        self.world.cut([])

    def cut_servers(self):
        pairs = both_ways(self.pick(self.nodes, 3), self.all[5:])
        self.partition(pairs[self.rng.randrange(2)::2])

    def cut_database(self):
        """Commits arrive, but their answers do not, for longer than the server waits."""
        self.world.cut([
            (self.world.machines[name], self.world.machines["front"]) for name in ("pg", "redis")])
        self.wait(9, 13)
        self.world.cut([])

    def cut_commands(self):
        """Commands and standard input reach the nodes, but the answers are lost, and then some
        nodes crash."""
        for _ in range(2):
            self.world.cut([], mute=self.nodes)
            self.wait(1, 4)
            self.cycle(self.pick(self.nodes, self.rng.randint(1, 5)), 0)
            self.world.cut([])
            self.wait(1, 2)

    def checkpoint_then_power(self):
        self.settle()
        names = [f"silent-{self.rng.randrange(10**6)}-{i}" for i in range(2)]
        together(self.start, names)
        self.wait(2, 3)
        since = time.time()
        status = self.world.command("checkpoint", *names)[0]
        self.cycle(self.all, 0)
        self.world.note("checkpointed", promise="checkpoints", names=names, since=since,
                        status=status)

    def cycle(self, machines, longest=3):
        off(*machines)
        since = time.time()
        self.wait(0, longest)
        if set(self.nodes) <= set(machines):
            self.world.note("dark", since=since)
        on(*machines)

    def power_node(self):
        self.cycle(self.pick(self.nodes), 10)

    def power_two(self):
        self.cycle(self.pick(self.nodes, self.rng.randint(2, 3)))

    def power_server(self):
        for _ in range(3):
            self.cycle(self.pick(self.all[5:], 3), 0.5)
            self.wait(0.3, 2)

    def power_all(self):
        self.cycle(self.all)

    def power_in_recovery(self):
        self.cycle(self.all, 0)
        for _ in range(3):
            self.wait(0.1, 1.5)
            self.cycle(self.pick(self.all, self.rng.randint(2, len(self.all))), 0)

    def power_keeps_journal(self):
        """Files keep the names and sizes that were not synced, but not the bytes."""
        for machine in self.all:
            machine.disk.keeps_journal = True
        self.power_in_recovery()
        for machine in self.all:
            machine.disk.keeps_journal = False

    def stall(self):
        machines = self.pick(self.all, 3)
        together(lambda machine: machine.disk.stall(True), machines)
        self.wait(2, 9)
        together(lambda machine: machine.disk.stall(False), machines)

    def slow(self):
        machines = self.pick(self.all, 5)
        for _ in range(15):
            together(lambda machine: machine.disk.stall(True), machines)
            self.wait(0.1, 0.5)
            together(lambda machine: machine.disk.stall(False), machines)

    def stall_then_power(self):
        """Anything that was acknowledged ahead of its sync is lost."""
        together(lambda machine: machine.disk.stall(True),
                 self.rng.choice([self.nodes, self.all[5:], self.all]))
        self.wait(0.5, 2)
        self.cycle(self.all, 0)

    def disk_fails(self):
        """Every read and write fails under running parts, and what was not synced is gone."""
        machines = self.pick(self.nodes) + self.pick(self.stores, 2)
        together(
            lambda machine: machine.disk.lose_power()
            if machine in self.nodes else machine.fail_disk_between_syncs(), machines)
        self.wait(1, 5)
        self.cycle(machines, 0)

    def fail_in_sync(self, machines):
        """Each device fails under a sync that waits for it. The parts restart on what is left in
        their hosts' caches, until the power is cut."""
        self.settle()
        caught = together(lambda machine: machine.disk.fail_in_sync(), machines)
        since = time.time()
        self.wait(2, 4)
        self.world.note("failed-disks", since=since,
                        caught={machine.name: was for machine, was in zip(machines, caught)})
        self.cycle(machines, 0)
        self.settle()

    def node_disks_fail_in_sync(self):
        """First those of two nodes, and then all at once, so that no sound replica hides a loss."""
        self.fail_in_sync(self.pick(self.nodes, 2))
        self.fail_in_sync(self.nodes)

    def server_disks_fail_in_sync(self):
        for _ in range(3):
            self.fail_in_sync(self.stores)

    def fill(self, machines, meanwhile=lambda: None):
        for _ in range(5):
            for machine in machines:
                machine.disk.fill()
            self.wait(0.5, 1.2)
        meanwhile()
        for machine in machines:
            machine.disk.make_room()

    def full(self):
        self.fill(self.pick(self.nodes) + self.pick(self.stores, 2))

    def full_all_nodes(self):
        self.fill(self.nodes)

    def full_then_power(self):
        machines = self.pick(self.nodes, 3) + self.pick(self.stores, 2)
        self.fill(machines, lambda: (self.cycle(machines, 0), self.wait(1, 2)))

    def whole(self):
        """The documents allow a bad disk only once every shard is `ok`."""
        deadline, states = time.time() + 60, []
        while time.time() < deadline:
            status, text, _ = self.world.command("shard", "list", "--all", "--json")
            states = [shard["state"]
                      for shard in json.loads(text)["shards"]] if status == 0 else states
            if status == 0 and set(states) == {"ok"}:
                return self.world.note("recovered", promise="refill")
            time.sleep(0.5)
        self.world.note("sizes", text=sh("du", "-amt", "9M", self.world.site))
        raise Stuck(
            "refill", f"after 60 s the shards are {set(states)}, "
            f"with {[n.disk.free_mib() for n in self.nodes]} MiB free")

    def bad_disk(self, old, others_down):
        self.whole()
        bad, *down = self.pick(self.nodes, 1 + others_down)
        if old:
            bad.disk.snapshot()
            self.wait(2, 5)
        off(*down)
        self.wait(0, 2 * others_down)
        off(bad)
        os.rename(bad.disk.shelf / "old.img", bad.disk.image) if old else bad.disk.blank()
        on(bad)
        if down:
            self.wait(1, 4)
            self.cycle(self.pick([node for node in self.nodes if node not in down]), 0)
            on(*down)
        self.whole()

    def wipe_node(self):
        self.bad_disk(old=False, others_down=0)

    def wipe_while_down(self):
        self.bad_disk(old=False, others_down=1)

    def old_node(self):
        self.bad_disk(old=True, others_down=0)

    def old_while_down(self):
        self.bad_disk(old=True, others_down=1)

    def old_after_repair(self):
        """The old disk is from before its replicas were rebuilt elsewhere."""
        self.whole()
        [bad] = self.pick(self.nodes)
        bad.disk.snapshot()
        off(bad)
        self.wait(12, 14)
        on(bad)
        self.whole()
        off(*self.nodes)
        os.rename(bad.disk.shelf / "old.img", bad.disk.image)
        on(*self.nodes)
        self.whole()

    def amnesia(self):
        """One node lags, and one forgets. The two then meet, while one or two that know are cut off
        but alive."""
        self.whole()
        lagging, bad, *knowing = self.pick(self.nodes, self.rng.randint(3, 4))
        bad.disk.snapshot()
        self.world.cut(both_ways([lagging], self.nodes))
        self.wait(2, 4)
        off(bad)
        os.rename(bad.disk.shelf /
                  "old.img", bad.disk.image) if self.rng.random() < 0.7 else bad.disk.blank()
        self.world.cut(both_ways(knowing, [node for node in self.nodes if node not in knowing]))
        on(bad)
        self.wait(3, 6)
        self.world.cut([])
        self.whole()

    def duel(self):
        """Second copies of the servers on PostgreSQL and Redis fight with the first, which some
        nodes cannot reach."""
        front, rival = self.world.machines["front"], self.world.machines["scratch"]
        self.world.cut(both_ways([front], self.pick(self.nodes, self.rng.randint(0, 5))))
        for _ in range(3):
            with open(self.world.out / "logs/rivals", "a") as log:
                rivals = [
                    subprocess.Popen([
                        *rival.enter(), *front.command(part), "--machine", rival.name], stdout=log,
                                     stderr=log) for part in ("ledger-1", "queue-1")]
            front.signal_all(self.rng.choice([signal.SIGSTOP, signal.SIGCONT]))
            self.wait(0.5, 2)
            front.signal_all(signal.SIGCONT)
            self.wait(0.2, 1.5)
            for process in rivals:
                process.kill()
                process.wait()
        self.world.cut([])

    def rot_node(self):
        """Bytes change in a node's files, and the other nodes restart with it."""
        self.whole()
        [bad] = self.pick(self.nodes)
        off(*self.nodes)
        bad.power_on(start=False)
        for path in sorted((bad.disk.folder / bad.parts[0]).rglob("*")):
            if path.is_file() and (size := path.stat().st_size) > 4096 and self.rng.random() < 0.5:
                with open(path, "r+b") as file:
                    for _ in range(3):
                        file.seek(int(size * self.rng.random()**3))
                        file.write(self.rng.randbytes(1))
                    os.fsync(file.fileno())
        on(*self.nodes)
        self.whole()

    def wipe_two(self):
        """At most one of them has a member of etcd."""
        self.whole()
        machines = self.pick(self.nodes[:4]) + self.nodes[4:]
        off(*self.nodes)
        together(lambda machine: machine.disk.blank(), machines)
        on(*self.nodes)
        self.whole()

    def wrong_disk(self, machines, put_in, restart=()):
        """The servers must be refused. Then they get their own disks back."""
        down = self.pick(self.nodes)
        off(*{*machines, *down, *restart})
        for machine in machines:
            os.rename(machine.disk.image, machine.disk.shelf / "right.img")
            put_in(machine.disk)
        since = time.time()
        on(*{*machines, *restart} - {*down})
        self.wait(3, 5)
        off(*machines)
        self.world.note("wrong-disk", since=since, machines=[machine.name for machine in machines])
        for machine in machines:
            os.rename(machine.disk.shelf / "right.img", machine.disk.image)
        on(*machines, *down)

    def old_server(self, restart=()):
        self.settle()
        machines = self.pick(self.stores, 2)
        together(lambda machine: machine.disk.snapshot(), machines)
        self.wait(5, 6)  # The name service is said to know all but the last 2 s.
        self.wrong_disk(machines, lambda disk: os.rename(disk.shelf / "old.img", disk.image),
                        restart)

    def old_server_all_restart(self):
        self.old_server(restart=self.all)

    def wipe_server(self, restart=()):
        self.wrong_disk(self.pick([m for m in self.stores if m.name != "pg"], 2),
                        lambda disk: disk.blank(), restart)

    def wipe_server_all_restart(self):
        self.wipe_server(restart=self.all)

    def rebind(self):
        scratch = self.world.machines["scratch"]
        self.settle()
        scratch.disk.snapshot()
        self.wait(0.2, 2)
        off(scratch)
        os.rename(scratch.disk.shelf / "old.img",
                  scratch.disk.image) if self.rng.random() < 0.6 else scratch.disk.blank()
        # The name service may not know that it is old. The clients must, even after a crash.
        if self.rng.random() < 0.7:
            self.cycle(self.rng.choice([[], self.nodes]), 0)
            on(scratch)
            self.wait(2, 4)
            off(scratch)
        scratch.power_on(start=False)
        for part in scratch.parts:  # It is refused while the server is still listed as running.
            self.world.note("rebind", part=part,
                            said=self.world.insist("server", "rebind", part, on=scratch))
        on(scratch)
        self.cycle(self.pick(self.nodes), 1)

    def freeze(self):
        machines = self.pick(self.nodes) + self.pick(self.all[5:])
        together(lambda machine: machine.signal_all(signal.SIGSTOP), machines)
        self.wait(2, 7)
        together(lambda machine: machine.signal_all(signal.SIGCONT), machines)

    def kill_programs(self):
        for _ in range(4):
            self.pick(self.nodes)[0].signal_all(signal.SIGKILL)
            self.wait(0.2, 1.5)

    def restart_servers(self):
        """Unlike a power cut, this leaves what a server had not synced in its host's cache."""

        def restart(machine):
            for part in machine.parts:
                machine.stop(part, self.rng.choice([signal.SIGKILL, signal.SIGTERM]))
            machine.wrapper = self.rng.choice([[], NEW_MOUNT_NAMESPACE])
            machine.release()
            machine.wrapper = []

        for _ in range(5):
            together(restart, [self.world.machines[name] for name in ("files", "books", "front")])
            self.wait(0.3, 1.2)

    def kill_parts(self):
        """A node is killed or frozen by itself, so its programs may run on. None may outlive it."""
        for _ in range(3):
            [node] = self.pick(self.nodes)
            if self.rng.random() < 0.5:
                node.running[node.parts[0]].send_signal(signal.SIGSTOP)
                self.wait(0.3, 1.5)
            programs = node.descendants(node.running[node.parts[0]].pid)
            node.stop(node.parts[0])
            deadline = time.time() + 10
            while (left := programs & node.signal_all(0)) and time.time() < deadline:
                time.sleep(0.05)
            self.world.note("orphans", programs=len(programs), left=len(left))
            node.release()
            self.wait(0.2, 1.5)

    def slow_cpu(self):
        machines = self.pick(self.nodes, 2) + self.pick(self.all[5:])
        for _ in range(15):
            together(lambda machine: machine.signal_all(signal.SIGSTOP), machines)
            self.wait(0.1, 0.6)
            together(lambda machine: machine.signal_all(signal.SIGCONT), machines)

    def cut_then_power(self):
        """A node is cut off, and during the failover others lose power."""
        alone, *others = self.pick(self.nodes, 3)
        self.world.cut(both_ways([alone], self.nodes))
        self.wait(0.4, 2)
        self.cycle(others + self.pick(self.stores), 1)
        self.wait(0.5, 3)
        self.world.cut([])

    def pause(self):
        """Holders of leases and locks stay away for longer than their terms."""
        names = [f"{role}-{self.rng.randrange(3)}" for role in ("locker", "leaser", "taker")]
        lapser = f"lapser-{self.rng.randrange(3)}"  # It may be between two starts.
        self.world.command("pause", lapser)
        status = self.world.command("pause", *names)[0]
        since = time.time()
        self.cycle(self.pick(self.nodes, 2), 1)
        self.wait(2, 3)
        if status == 0:
            self.world.note("paused", since=since, names=names,
                            states=[one["state"] for one in self.load.processes(*names)])
        self.world.insist("resume", "--detach", *names)
        self.world.command("resume", "--detach", lapser)

    def down_while_cut(self):
        """An orderly stop of a machine, while another is cut off."""
        alone, stopped = self.pick(self.nodes, 2)
        self.world.cut(both_ways([alone], self.nodes))
        self.wait(0, 2)
        stopped.supervised = False
        self.world.command("down", "--machine", stopped.name, on=stopped,
                           timeout=self.rng.uniform(1, 8))
        self.cycle([stopped], 1)
        self.world.cut([])

    def await_take(self, queue):
        deadline = time.time() + PATIENCE
        while not json.loads(self.world.insist("queue", "length", "--json", *queue))["taken"]:
            if time.time() > deadline:
                raise Stuck("progress", f"nobody has taken from {queue} in {PATIENCE} s")
            time.sleep(0.1)

    @contextlib.contextmanager
    def requeuing(self, queues):
        """Meanwhile an operator returns what is set aside. A message that is still lent stays."""
        done = threading.Event()

        def requeue():
            while not done.wait(0.5):
                together(lambda queue: self.world.command("queue", "requeue", "--all", *queue),
                         queues)

        threading.Thread(target=requeue, daemon=True).start()
        try:
            yield
        finally:
            done.set()

    def orphans(self):
        """Holders end while their servers are away, and the nodes crash. Others must then get what
        they held."""
        cases = {
            f"{how}{self.rng.randrange(10**6)}": how
            for how in ("kill", "exit", "killrm", "exitrm", "purge")}
        together(lambda case: self.start(f"holder-{case}"), cases)
        queues = [("--server", server, case) for server in ("queue-0", "queue-1") for case in cases]
        together(self.await_take, queues)
        away = self.rng.choice([self.stores, self.all[5:]])
        off(*away)

        def end(case):
            name, how = f"holder-{case}", cases[case]
            self.world.command("kill", "--signal", "TERM" if how.startswith("exit") else "KILL",
                               name, timeout=5)
            if how not in ("kill", "exit"):
                self.world.command("wait", name, timeout=2)
                said = self.world.command("rm", *["--purge"] * (how == "purge"), name, timeout=3)
                self.world.note("rm", name=name, said=said)

        together(end, cases)
        self.rng.choice([self.wipe_node, self.power_two, lambda: self.cycle(self.nodes, 1)])()
        on(*away)
        # Those that exit write first, so their messages are set aside. The rest must return alone.
        with self.requeuing([queue for queue in queues if queue[-1].startswith("exit")]):
            together(lambda case: self.start(f"heir-{case}"), cases)
        for case in (case for case, how in cases.items() if how != "purge"):
            self.world.note(
                "outlived", wrote=case, holds=self.world.insist("journal", f"holder-{case}", "j",
                                                                promise="journals"))
