"""Faults of single parts and programs, and the commands that steer those. Each method that is named
in KINDS is one."""

import mmap
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from faults import Faults

from .load import MOUNTS, until
from .sites import NODES, SERVERS, send_signal

KINDS = """kill_some_parts kill_site kill_during_recovery freeze_node freeze_parts kill_program
wipe_node_folder wipe_names wipe_etcd rot_checkpoints pause_worker signal checkpoint down hand_over
lose_lock retire_node lose_node kill_for_good replace""".split()


class Crashes(Faults):
    def strike(self, kind):
        """Afterwards every part must start. What can be read then must not be taken back later."""
        load = self.load
        load.record["faults"].append(fault := {"kind": kind, "start": time.time()})
        fault["victims"] = getattr(self, kind.partition("+")[0])()
        fault["end"] = time.time()
        if self.all:
            self.world.up()
        load.record["samples"] += load.read_streams(self.a_worker()).items()
        if load.relays.runs:
            load.relays.sample(self.a_relay())

    def shuffled(self, items):
        return self.rng.sample(items, len(items))

    def some(self, names):
        return self.rng.sample(names, self.rng.randint(1, len(names) // 2))

    def a_worker(self):
        return self.rng.choice(list(self.load.runs))

    def a_relay(self):
        return self.rng.choice(list(self.load.relays.runs))

    def steer(self, command, names, *arguments):
        """Runs a command that makes a promise about these workers, and records when."""
        entry = {"command": command, "runs": [self.load.runs[name] for name in names],
                 "start": time.time()}
        self.world.perdure(command, *arguments)
        self.load.record["commands"].append({**entry, "end": time.time()})

    def kill_some_parts(self):
        victims = self.some(NODES + SERVERS) + self.some(self.load.parts)[:2]
        self.world.kill(victims)
        self.load.look_at_health(victims)
        self.wait(0, 2.5)
        self.world.up()
        return victims

    def kill_site(self):
        self.world.kill(self.load.parts)
        start = time.time()
        self.wait(0, 1.5)
        self.load.record["faults"][-1]["dark"] = [start, time.time()]
        self.world.up()

    def kill_during_recovery(self):
        victims = [self.load.parts] + [self.some(self.load.parts) for _ in range(3)]
        for group in victims:
            self.world.kill(group)
            self.world.up("--no-wait")
            self.wait(0, 0.4)
        self.world.up()
        return victims[1:]

    def freeze_some(self, victims):
        pids = self.world.pids_of(victims)
        send_signal(pids, signal.SIGSTOP)
        time.sleep(0.5)
        self.wait(0, 3)
        send_signal(pids, signal.SIGCONT)
        return victims

    def freeze_node(self):
        """Its programs run on as zombies."""
        self.load.settle()
        return self.freeze_some([self.load.processes().get(self.a_worker(), {}).get("node")])

    def freeze_parts(self):
        return self.freeze_some(self.some(self.load.parts))

    def kill_program(self):
        name = self.a_worker()
        send_signal([until(lambda: self.load.processes().get(name, {}).get("pid"), name)],
                    signal.SIGKILL)
        return [name]

    def wipe_node_folder(self, node=None):
        node = node or self.rng.choice(NODES)
        self.world.kill(self.rng.choice([[node], self.load.parts]))
        shutil.rmtree(self.world.folder_of(node))
        self.world.up()
        # Only one disk at a time may be bad.
        self.load.await_whole_shards()
        return [node]

    def rot_checkpoints(self):
        """Damages about one page in eight of the checkpoints that a worker will come back from."""
        name = self.a_worker()
        node = until(lambda: self.load.processes().get(name, {}).get("node"), name)
        self.world.kill(self.load.parts)
        chance = random.Random(self.rng.random())
        (path,) = self.world.folder_of(node).rglob("blobs-*.data")
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            for at in chance.sample(range(len(data)), len(data) >> 15):
                data[at] ^= 1
        self.world.up()
        return [node]

    def wipe_names(self):
        self.wipe("names", "coordinator")

    def wipe_etcd(self):
        self.wipe("etcd")

    def wipe(self, *kinds):
        victims = [part for part in self.load.parts if part.startswith(kinds)]
        self.world.kill(victims)
        for part in victims:
            shutil.rmtree(self.world.folder_of(part))
        self.world.up()
        self.load.await_whole_shards()

    def pause_worker(self):
        name = self.a_worker()
        self.steer("pause", [name], name)
        self.rng.choice([self.kill_site, self.kill_some_parts, lambda: self.wait(0, 3)])()
        self.steer("resume", [name], "--detach", name)
        return [name]

    def lose_lock(self):
        """A holder with a short term is paused, and a rival takes its lock."""
        name, load = self.rng.choice(["lapser-0", "lapser-1"]), self.load

        def run(*command):
            self.world.perdure("run", "--name", "rival", *MOUNTS, "--", *command)
            self.world.attempt("rm", "--purge", "--yes", "rival")  # `settle` wants none exited.

        def lives():
            # If it has ended, this cuts short the pause before its restart.
            self.world.attempt("restart", name)
            return load.lives_of(name).splitlines()

        def pause_while_holding():
            if lives()[-1:] != ["holding"] or self.world.attempt("pause", name).status != 0:
                return None
            if (told := load.lives_of(name).splitlines())[-1:] == ["holding"]:
                return told
            self.world.attempt("resume", "--detach", name)
            return None
        load.settle()
        run("touch", f"/data/hold-{name}")
        lines = until(pause_while_holding, f"{name} to hold its lock")
        run("flock", "/locked/lapse-flock", "rm", f"/data/hold-{name}")
        load.record["lapsers"]["taken"].append([name, len(lines)])
        self.world.attempt("resume", "--detach", name)
        until(lambda: len(lives()) > len(lines), f"{name} to start again")
        return []

    def signal(self):
        """The worker's node dies at about the time when the command reaches it."""
        self.load.settle()
        name = self.a_worker()
        node = until(lambda: self.load.processes().get(name, {}).get("node"), name)
        pid = self.world.pids()[node]
        with ThreadPoolExecutor() as pool:
            command = pool.submit(self.world.attempt, "kill", "--signal", "USR1", name)
            self.wait(0, 0.05)
            send_signal([pid], signal.SIGKILL)
            self.world.up()
        self.load.record["signals"].append([self.load.runs[name], command.result().status])
        # Two that are pending at once would count as one.
        self.load.settle()
        return [name]

    def checkpoint(self):
        self.steer("checkpoint", self.load.runs, *self.load.runs)
        self.kill_site()

    def down(self):
        self.load.settle()
        self.steer("down", self.load.runs)
        self.wait(0, 1)
        self.world.up()

    def hand_over(self):
        node = self.rng.choice(NODES)
        self.world.perdure("down", "--only", node)
        self.wait(0, 2)
        self.world.up()
        return [node]

    def retire_node(self):
        """Other faults strike while its replicas move."""
        node = self.rng.choice(NODES)
        self.load.await_whole_shards()
        self.load.retiring = node
        self.world.attempt("node", "retire", node, "--timeout", 1)
        self.rng.choice([self.kill_site, self.kill_some_parts, self.freeze_parts])()
        self.world.perdure("node", "retire", node)
        self.world.perdure("node", "retire", node, "--undo")
        self.load.retiring = None
        return [node]

    def lose_node(self):
        """It returns when its replicas have been replaced, or are being."""
        node = self.rng.choice(NODES)
        self.world.kill([node])
        time.sleep(2)
        self.wait(0, 4)
        self.world.up()
        return [node]

    def kill_for_good(self):
        name = self.a_worker()
        self.steer("kill", [name], name)
        self.rng.choice([self.kill_site, lambda: self.wait(0, 1)])()
        self.world.attempt("wait", name)
        self.load.record["final"].update(self.load.read_streams(name))
        self.load.launch(name, "--replace")
        return [name]

    def replace(self):
        name = self.a_worker()
        entry = {"command": "kill", "runs": [self.load.runs[name]], "start": time.time()}
        self.load.launch(name, "--replace")
        self.load.record["commands"].append({**entry, "end": time.time()})
        return [name]
