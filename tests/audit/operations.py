"""What an operator does to a site while faults strike. Each method with a weight is one kind."""

import json
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from bench import NODES, RELEASES, send_signal, until
from mishaps import Mishaps

UPGRADES = {"upgrade": 5, "upgrade_fails_early": 2, "upgrade_fails_late": 1, "upgrade_paused": 1,
            "upgrade_in_a_hurry": 2, "upgrade_without_a_point": 1, "retain": 3, "core": 1}
WEIGHTS = UPGRADES | {"drain": 3, "rotate_key": 2, "replace_binary": 1, "resize": 2}
# More than any recovery takes, so that a program that fails always does so while it is watched.
LONG_WATCH = ("--watch", 600)


class Operations(Mishaps):
    def a_relay(self):
        return self.chance.choice(list(self.bench.relays.runs))

    def a_relays_node(self):
        name = self.a_relay()
        return until(lambda: self.bench.processes().get(name, {}).get("node"), name)

    def kill_relays(self):
        processes = self.bench.processes()
        send_signal([pid for name in self.bench.relays.runs
                     if (pid := processes.get(name, {}).get("pid"))], signal.SIGKILL)

    def kill_a_relays_node(self):
        self.bench.kill([self.a_relays_node()])
        self.linger(2)
        self.bench.perdure("up")

    def stop_a_relays_node(self):
        self.bench.perdure("down", "--only", self.a_relays_node())
        self.linger(1)
        self.bench.perdure("up")

    def freeze_a_relays_node(self):
        self.freeze([self.a_relays_node()])

    def stop_site(self):
        self.bench.perdure("down")
        self.bench.perdure("up")

    def amid_a_fault(self, *arguments, within_s, is_done=lambda result: result.returncode == 0):
        """A fault strikes within so long, or the command is killed. It is repeated until done."""
        strike = self.chance.choice([self.kill_site, self.kill_site, self.kill_parts,
                                     self.freeze_parts, self.kill_relays, self.kill_a_relays_node,
                                     self.stop_a_relays_node, self.freeze_a_relays_node,
                                     self.stop_site, None])
        entry = {"command": arguments[0], "words": list(map(str, arguments)), "start": time.time(),
                 "strike": strike.__name__ if strike else "kill_command", "tries": []}
        self.bench.record["operations"].append(entry)

        def is_over(result):
            entry["tries"].append([result.returncode, result.stdout, result.stderr])
            entry["end"] = time.time()
            return is_done(result)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(self.bench.attempt, *arguments,
                                killed_after_s=None if strike else self.chance.random() * within_s)
            if strike:
                self.linger(within_s)
                entry["was_struck"] = not first.done()
                strike()
        if not is_over(first.result()):
            until(lambda: is_over(self.bench.attempt(*arguments)), f"a repeat of {arguments}")
        return entry

    def give_release(self, names, fails, *options, **how):
        release = len(self.bench.record["faults"])
        entry = self.amid_a_fault("upgrade", *names, *options, "--skip-same", "--env",
                                  f"AUDIT_RELEASE={release}", "--",
                                  *self.bench.relays.command(fails), within_s=0.5, **how)
        entry.update(names=names, release=release, fails=fails)
        return entry

    def upgrade(self):
        bundle = self.chance.choice([(), ("--bundle", self.bench.folder / "code")])
        self.give_release(list(self.bench.relays.runs), "never", *bundle, "--batch",
                          self.chance.choice([1, 2, 10]), "--watch", self.chance.choice([0, 0.3]))

    def give_a_bad_release(self, fails):
        name = self.a_relay()
        self.give_release([name], fails, *LONG_WATCH, is_done=lambda result: (
            result.returncode == 0 or "the new program exited" in result.stderr))
        return name

    def upgrade_fails_early(self):
        return [self.give_a_bad_release("early")]

    def upgrade_fails_late(self):
        name = self.give_a_bad_release("late")
        self.chance.choice([self.kill_site, lambda: None])()
        self.bench.relays.finish(name)
        # It failed with a parcel in hand and a payment made, so only an operator can pass that on.
        parcels = f"parcels-{name}"
        until(lambda: self.bench.json("queue", "length", parcels).get("set_aside") == 1,
              f"the parcel of {name} to be set aside")
        self.bench.perdure("queue", "requeue", parcels, "--all")
        self.bench.relays.launch(name, "--replace")
        return [name]

    def upgrade_paused(self):
        """The others are upgraded, and it is left as it is."""
        name = self.a_relay()
        self.bench.perdure("pause", name)
        entry = self.give_release(list(self.bench.relays.runs), "never", "--watch", 0, is_done=(
            lambda result: result.returncode == 0 or "1 paused or parked\n" in result.stdout))
        entry["paused"] = name
        self.bench.perdure("resume", "--detach", name)
        return [name]

    def upgrade_in_a_hurry(self):
        """The timeout races with the point. What the command says must be what happened."""
        name = self.a_relay()
        self.give_release([name], "never", "--watch", 0, "--timeout", 0.001, is_done=(
            lambda result: result.returncode == 0 or "no upgrade point" in result.stderr))
        return [name]

    def upgrade_without_a_point(self):
        """A worker has none, so it must come to its own end."""
        name = self.a_worker()
        self.amid_a_fault("upgrade", name, "--timeout", 0.3, "--", "/bin/true", within_s=0.5,
                          is_done=lambda result: "no upgrade point" in result.stderr).update(
                              names=[], fails="never")
        return [name]

    def core(self):
        name = self.a_relay()
        self.amid_a_fault("core", name, "-o", self.bench.folder / "core", within_s=0.3)
        shutil.rmtree(self.bench.folder / "core.files")
        (self.bench.folder / "core").unlink()
        return [name]

    def retain(self):
        """Sometimes the site crashes as soon as the new limits are confirmed."""
        relays = self.bench.relays
        name = self.chance.choice(list(relays.limits))
        limits = {"keep_output_bytes": self.chance.choice([16 << 10, 64 << 10]),
                  "keep_journal_bytes": self.chance.choice([16 << 10, 64 << 10]),
                  "keep_output_s": self.chance.choice([None, 2, 5]),
                  "keep_journal_s": self.chance.choice([None, 2, 5])}
        with relays.changing_limits(name, limits) as options:
            self.amid_a_fault("retain", name, *options, within_s=0.03)
        self.chance.choice([self.kill_site, lambda: None])()
        relays.sample(name)
        return [name]

    def a_busy_node(self):
        self.bench.await_progress()
        return until(lambda: self.bench.processes().get(self.a_worker(), {}).get("node"), "a node")

    def drain(self):
        node = self.a_busy_node()
        if self.chance.random() < 0.7:
            self.amid_a_fault("drain", node, within_s=0.3)
        else:
            entry = {"command": "drain", "calm": node, "start": time.time()}
            self.bench.perdure("drain", node)
            self.bench.record["operations"].append({**entry, "end": time.time()})
        vacancy = {"node": node, "start": time.time()}
        self.bench.await_progress()
        self.chance.choice([self.kill_site, self.kill_parts, self.kill_during_recovery,
                            lambda: self.spoil_node(node, None), self.wipe_names,
                            self.wipe_etcd])()
        self.bench.await_progress()
        self.linger(2)
        shown = until(lambda: [part["name"] for part in self.bench.json("status")["parts"]
                               if part["drained"]], "status to show the drain")
        self.bench.record["vacancies"].append({**vacancy, "end": time.time(), "shown": shown})
        self.amid_a_fault("undrain", node, within_s=0.1)
        return [node]

    def rotate_key(self):
        thief = self.bench.folder / "thief"
        thief.mkdir(exist_ok=True)
        for name in ("site.toml", "key"):
            shutil.copy(self.bench.dir / name, thief)

        def statuses():
            return [self.bench.attempt(*words, "--dir", thief).returncode
                    for words in (["ps"], ["ledger", "balance", "shop"])]
        self.bench.await_progress()
        rotation = {"before": statuses()}
        for step in ("add", "use", "retire"):
            self.amid_a_fault("key", step, within_s=1)
        self.bench.await_progress()
        rotation["after"] = statuses()
        rotation["held"] = [[part["in_use"], part["new"], part["old"]]
                            for part in self.bench.json("key", "list")["parts"]]
        self.bench.record["rotations"].append(rotation)

    def replace_binary(self):
        """Between two racks, a node of either release may die, or the whole site."""
        self.bench.install(RELEASES[self.bench.installed == RELEASES[0]])
        for number in self.shuffled(range(len(NODES))):
            self.bench.perdure("drain", f"rack-{number}")
            self.bench.perdure("down", "--machine", f"machine-{number}")
            self.bench.perdure("up", "--machine", f"machine-{number}")
            self.bench.perdure("undrain", f"rack-{number}")
            self.chance.choices([lambda: None, self.kill_a_relays_node, self.kill_site],
                                [6, 3, 1])[0]()
        self.bench.record["replacements"].append({
            "installed": self.bench.perdure("--version").split()[-1],
            "running": [part["version"] for part in self.bench.json("status")["parts"]]})

    def set_sizes(self, small):
        described = self.bench.dir / "site.toml"
        text = re.sub(r"(cores|memory_mib) = \d+\n", "", described.read_text())
        head, *machines = text.split("[[machine]]\n")
        for machine in machines:
            size = 1 if f'"{small}"' in machine else 100
            head += f"[[machine]]\ncores = {size}\nmemory_mib = {size * 256}\n{machine}"
        (draft := described.with_suffix(".new")).write_text(head if small else text)
        draft.rename(described)
        self.bench.kill(NODES)
        self.bench.perdure("up")

    def resize(self):
        """A node becomes small, so shards leave it. A fault strikes as the first one does."""
        node = self.a_busy_node()

        def owned():
            listed = until(lambda: self.bench.attempt("shard", "list", "--json").stdout, "shards")
            return sum(shard["owner"] in (node, None) for shard in json.loads(listed)["shards"])
        self.set_sizes(node)
        self.bench.await_progress()
        before = max(owned(), 1)
        until(lambda: owned() < before, f"a shard to leave {node}")
        self.chance.choice([self.kill_site, self.kill_parts, self.freeze_parts])()
        until(lambda: owned() == 0, f"every shard to leave {node}")
        self.set_sizes(None)
        return [node]
