"""The faults. Each method of `Faults` with a weight is one kind, and leaves every part started."""

import contextlib
import mmap
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench import NODES, SERVERS, send_signal, until
from inputs import PIPED_WORKERS

sys.path.append(str(Path(__file__).parents[1] / "e2e"))
import server_data  # noqa: E402

WEIGHTS = {"kill_parts": 4, "kill_site": 3, "kill_during_recovery": 3, "freeze_node": 3,
           "freeze_parts": 2, "kill_program": 3, "wipe_node": 1, "old_node": 1, "wipe_names": 1,
           "wipe_server": 1, "old_server": 1, "pause": 2, "checkpoint": 1, "down": 1,
           "hand_over": 2, "retire_node": 1, "lose_node": 1, "wipe_etcd": 1, "kill_for_good": 1,
           "replace": 1, "rot_node": 1, "signal": 2, "append_outside": 1}
POWER_CUTS = {"cut_power": 8}


def is_stopped(pid):
    return all(stat.read_text().rpartition(") ")[2].startswith("T")
               for stat in Path(f"/proc/{pid}/task").glob("*/stat"))


class Faults:
    def __init__(self, bench, chance, weights):
        self.weights = weights
        self.bench = bench
        self.chance = chance
        self.deck = []

    def inject_one(self):
        """Draws without replacement, and every kind once before any kind twice."""
        if not self.deck:
            rest = [kind for kind, weight in self.weights.items() for _ in range(weight - 1)]
            self.deck = self.shuffled(rest) + self.shuffled(list(self.weights))
        fault = {"kind": self.deck.pop(), "start": time.time()}
        self.bench.record["faults"].append(fault)
        fault["victims"] = getattr(self, fault["kind"])()
        fault["end"] = time.time()

    def shuffled(self, items):
        return self.chance.sample(items, len(items))

    def some(self, names):
        return self.chance.sample(names, self.chance.randint(1, len(names) // 2))

    def a_worker(self):
        return self.chance.choice(list(self.bench.runs))

    def linger(self, most_s):
        time.sleep(self.chance.random() * most_s)

    def steer(self, command, names, *arguments):
        """Runs a command that makes a promise about these workers, and records when."""
        entry = {"command": command, "runs": [self.bench.runs[name] for name in names],
                 "start": time.time()}
        self.bench.perdure(command, *arguments)
        self.bench.record["commands"].append({**entry, "end": time.time()})

    def kill_parts(self):
        victims = self.some(NODES + SERVERS) + self.some(self.bench.parts)[:2]
        self.bench.kill(victims)
        self.bench.look_at_health(victims)
        self.linger(2.5)
        self.bench.perdure("up")
        return victims

    def kill_site(self):
        self.bench.kill(self.bench.parts)
        start = time.time()
        self.linger(1.5)
        self.bench.record["faults"][-1]["dark"] = [start, time.time()]
        self.bench.perdure("up")

    def cut_power(self):
        """Up to three times, the later ones during the recovery. It ends the feeders too."""
        # The bench's own edits and copies are not under test.
        self.bench.disk.sync()
        self.bench.await_progress()
        self.linger(6)
        cuts = self.chance.choices(["journal", "nothing"], k=self.chance.randint(1, 3))
        piped = [name for name in self.bench.runs if name in PIPED_WORKERS]
        for name in piped:
            self.bench.inputs.cut(name)
        for keeps in cuts:
            self.bench.cut_power(keeps)
            self.bench.perdure("up", "--no-wait")
            self.linger(1.5)
        self.bench.perdure("up")
        for name in piped:
            self.bench.feed(name)
        return cuts

    def kill_during_recovery(self):
        victims = [self.bench.parts] + [self.some(self.bench.parts) for _ in range(3)]
        for group in victims:
            self.bench.kill(group)
            self.bench.perdure("up", "--no-wait")
            self.linger(0.4)
        self.bench.perdure("up")
        return victims[1:]

    def freeze(self, victims):
        pids = [pid for name, pid in self.bench.pids().items() if pid and name in victims]
        send_signal(pids, signal.SIGSTOP)
        time.sleep(0.5)
        self.linger(3)
        send_signal(pids, signal.SIGCONT)
        return victims

    def freeze_node(self):
        """Its programs run on as zombies."""
        self.bench.await_progress()
        return self.freeze([self.bench.processes().get(self.a_worker(), {}).get("node")])

    def freeze_parts(self):
        return self.freeze(self.some(self.bench.parts))

    def kill_program(self):
        name = self.a_worker()
        send_signal([until(lambda: self.bench.processes().get(name, {}).get("pid"), name)],
                    signal.SIGKILL)
        return [name]

    def copy_aside(self, part):
        copy = self.bench.dir.with_name("old")
        self.bench.kill([part])
        shutil.copytree(self.bench.dir / part, copy, symlinks=True)
        self.bench.perdure("up")
        self.bench.await_progress()
        self.linger(2)
        return copy

    def spoil_node(self, node, old):
        self.bench.kill(self.chance.choice([[node], self.bench.parts]))
        shutil.rmtree(self.bench.dir / node)
        if old:
            old.rename(self.bench.dir / node)
        self.bench.perdure("up")
        # Only one disk at a time may be bad.
        self.bench.await_whole_shards()
        return [node]

    def wipe_node(self):
        return self.spoil_node(self.chance.choice(NODES), None)

    def old_node(self):
        node = self.chance.choice(NODES)
        return self.spoil_node(node, self.copy_aside(node))

    def rot_node(self):
        """Damages about one page in eight of the checkpoints that a worker will come back from."""
        name = self.a_worker()
        node = until(lambda: self.bench.processes().get(name, {}).get("node"), name)
        self.bench.kill(self.bench.parts)
        chance = random.Random(self.chance.random())
        (path,) = (self.bench.dir / node).rglob("blobs-*.data")
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            for at in chance.sample(range(len(data)), len(data) >> 15):
                data[at] ^= 1
        self.bench.perdure("up")
        return [node]

    def wipe_names(self):
        self.wipe("names", "coordinator")

    def wipe_etcd(self):
        self.wipe("etcd")

    def wipe(self, *kinds):
        victims = [part for part in self.bench.parts if part.startswith(kinds)]
        self.bench.kill(victims)
        for part in victims:
            shutil.rmtree(self.bench.dir / part)
        self.bench.perdure("up")
        self.bench.await_whole_shards()

    def impersonate(self, server, old):
        """Whatever the wrong folder accepts is missing once the right one is back."""
        folder, real = self.bench.dir / server, self.bench.dir.with_name("real")
        self.bench.kill(self.chance.choice([[server], self.bench.parts]))
        folder.rename(real)
        if old:
            old.rename(folder)
        self.bench.perdure("up", "--no-wait")
        time.sleep(1.5)
        self.bench.kill([server])
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(folder)
        real.rename(folder)
        self.bench.perdure("up")
        return [server]

    def wipe_server(self):
        return self.impersonate(self.chance.choice(SERVERS), None)

    def old_server(self):
        server = self.chance.choice(SERVERS)
        return self.impersonate(server, self.copy_just_before_a_write(server))

    def snapshot(self, server):
        self.bench.await_progress()
        pid = self.bench.pids()[server]
        send_signal([pid], signal.SIGSTOP)
        until(lambda: is_stopped(pid), f"{server} to stop")
        copy = self.bench.dir.with_name("old")
        shutil.copytree(self.bench.dir / server, copy, symlinks=True)
        send_signal([pid], signal.SIGCONT)
        return copy

    def copy_just_before_a_write(self, server):
        """A snapshot of the running server, which is out of date as soon as that can be known."""
        folder = self.bench.dir / server

        def completions():
            return set(server_data.query(folder, "SELECT * FROM kit_completions"))

        copy = self.snapshot(server)
        before = completions()
        until(lambda: completions() - before, f"a write to {server}")
        self.bench.await_progress()
        return copy

    def amid_the_crash_of(self, server, act):
        with ThreadPoolExecutor() as pool:
            crash = pool.submit(lambda: (self.linger(2), self.bench.kill([server]),
                                         self.bench.perdure("up"), self.linger(1)))
            while not crash.done():
                act()
        crash.result()

    def append_outside(self):
        """Another program appends to the workers' file, while its server dies and returns."""
        self.bench.await_progress()
        lines = self.bench.record["outside"]

        def append():
            lines.append(f"outside {len(lines)}\n")
            file.write(lines[-1].encode())
            time.sleep(0.001)
        with self.bench.shared_file().open("ab", 0) as file:
            self.amid_the_crash_of("storage-0", append)

    def pause(self):
        name = self.a_worker()
        self.steer("pause", [name], name)
        self.chance.choice([self.kill_site, self.kill_parts, lambda: self.linger(3)])()
        self.steer("resume", [name], "--detach", name)
        return [name]

    def signal(self):
        """The worker's node dies at about the time when the command reaches it."""
        self.bench.await_progress()
        name = self.a_worker()
        node = until(lambda: self.bench.processes().get(name, {}).get("node"), name)
        pid = self.bench.pids()[node]
        with ThreadPoolExecutor() as pool:
            command = pool.submit(self.bench.attempt, "kill", "--signal", "USR1", name)
            self.linger(0.05)
            send_signal([pid], signal.SIGKILL)
            self.bench.perdure("up")
        self.bench.record["signals"].append([self.bench.runs[name], command.result().returncode])
        # Two that are pending at once would count as one.
        self.bench.await_progress()
        return [name]

    def checkpoint(self):
        self.steer("checkpoint", self.bench.runs, *self.bench.runs)
        self.kill_site()

    def down(self):
        self.bench.await_progress()
        self.steer("down", self.bench.runs)
        self.linger(1)
        self.bench.perdure("up")

    def hand_over(self):
        node = self.chance.choice(NODES)
        self.bench.perdure("down", "--only", node)
        self.linger(2)
        self.bench.perdure("up")
        return [node]

    def retire_node(self):
        """Other faults strike while its replicas move."""
        node = self.chance.choice(NODES)
        self.bench.await_whole_shards()
        self.bench.retiring = node
        self.bench.attempt("node", "retire", node, "--timeout", 1)
        self.chance.choice([self.kill_site, self.kill_parts, self.freeze_parts])()
        self.bench.perdure("node", "retire", node)
        self.bench.perdure("node", "retire", node, "--undo")
        self.bench.retiring = None
        return [node]

    def lose_node(self):
        """It returns when its replicas have been replaced, or are being."""
        node = self.chance.choice(NODES)
        self.bench.kill([node])
        time.sleep(2)
        self.linger(4)
        self.bench.perdure("up")
        return [node]

    def kill_for_good(self):
        name = self.a_worker()
        self.steer("kill", [name], name)
        self.chance.choice([self.kill_site, lambda: self.linger(1)])()
        self.bench.attempt("wait", name)
        self.bench.record["final"].update(self.bench.read_streams(name))
        self.bench.launch(name, "--replace")
        return [name]

    def replace(self):
        name = self.a_worker()
        entry = {"command": "kill", "runs": [self.bench.runs[name]], "start": time.time()}
        self.bench.launch(name, "--replace")
        self.bench.record["commands"].append({**entry, "end": time.time()})
        return [name]
