"""What an operator does to a site while faults strike, and the list of all the traced kinds."""

import json
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from . import crashes, mishaps
from .load import until
from .mishaps import Mishaps
from .sites import NODES, send_signal

OPERATIONS = """upgrade upgrade_fails_early upgrade_fails_late upgrade_paused upgrade_in_a_hurry
upgrade_without_a_point upgrade_amid_a_job retain core drain rotate_key replace_binary
resize""".split()
# Those of faults.py.
OF_MACHINES = """power_in_recovery power_keeps_journal old_node old_after_repair isolate
node_disks_fail_in_sync""".split()
OF_SERVERS_MACHINES = "wipe_server wipe_server_all_restart server_disks_fail_in_sync".split()
COMMON = crashes.KINDS + mishaps.KINDS + OPERATIONS + OF_MACHINES
PINNED_KINDS = [f"{kind}+pinned" for kind in COMMON + mishaps.PINNED_KINDS + OF_SERVERS_MACHINES]
REPLICATED_KINDS = [f"{kind}+replicated" for kind in COMMON]
# More than any recovery takes, so that a program that fails always does so while it is watched.
LONG_WATCH = ("--watch", 600)


class Operations(Mishaps):
    def a_relays_node(self):
        name = self.a_relay()
        return until(lambda: self.load.processes().get(name, {}).get("node"), name)

    def kill_relays(self):
        processes = self.load.processes()
        send_signal([pid for name in self.load.relays.runs
                     if (pid := processes.get(name, {}).get("pid"))], signal.SIGKILL)

    def kill_a_relays_node(self):
        self.world.kill([self.a_relays_node()])
        self.wait(0, 2)
        self.world.up()

    def stop_a_relays_node(self):
        self.world.perdure("down", "--only", self.a_relays_node())
        self.wait(0, 1)
        self.world.up()

    def freeze_a_relays_node(self):
        self.freeze_some([self.a_relays_node()])

    def stop_site(self):
        self.world.perdure("down")
        self.world.up()

    def amid_a_fault(self, *arguments, within_s, is_done=lambda result: result.status == 0):
        """A fault strikes within so long, or the command is killed. It is repeated until done."""
        strike = self.rng.choice([self.kill_site, self.kill_site, self.kill_some_parts,
                                  self.freeze_parts, self.kill_relays, self.kill_a_relays_node,
                                  self.stop_a_relays_node, self.freeze_a_relays_node,
                                  self.stop_site, None])
        entry = {"command": arguments[0], "words": list(map(str, arguments)), "start": time.time(),
                 "strike": strike.__name__ if strike else "kill_command", "tries": []}
        self.load.record["operations"].append(entry)

        def is_over(result):
            entry["tries"].append(result)
            entry["end"] = time.time()
            return is_done(result)
        with ThreadPoolExecutor() as pool:
            first = (pool.submit(self.world.attempt, *arguments) if strike else pool.submit(
                self.world.command, *arguments, timeout=self.rng.random() * within_s))
            if strike:
                self.wait(0, within_s)
                entry["was_struck"] = not first.done()
                strike()
        if not is_over(first.result()):
            until(lambda: is_over(self.world.attempt(*arguments)), f"a repeat of {arguments}")
        return entry

    def give_release(self, names, fails, *options, arguments=(), **how):
        release = len(self.load.record["faults"])
        entry = self.amid_a_fault("upgrade", *names, *options, "--skip-same", "--env",
                                  f"RELEASE={release}", "--",
                                  *self.load.relays.command(fails), *arguments, within_s=0.5, **how)
        entry.update(names=names, release=release, fails=fails)
        return entry

    def upgrade(self):
        bundle = self.rng.choice([(), ("--bundle", self.load.folder / "code")])
        self.give_release(list(self.load.relays.runs), "never", *bundle, "--batch",
                          self.rng.choice([1, 2, 10]), "--watch", self.rng.choice([0, 0.3]))

    def give_a_bad_release(self, fails):
        name = self.a_relay()
        self.give_release([name], fails, *LONG_WATCH, is_done=lambda result: (
            result.status == 0 or "the new program exited" in result.errors))
        return name

    def upgrade_fails_early(self):
        return [self.give_a_bad_release("early")]

    def upgrade_fails_late(self):
        name = self.give_a_bad_release("late")
        self.rng.choice([self.kill_site, lambda: None])()
        self.load.relays.finish(name)
        # It failed with a parcel in hand and a payment made, so only an operator can pass that on.
        parcels = f"parcels-{name}"
        until(lambda: self.world.json("queue", "length", parcels).get("set_aside") == 1,
              f"the parcel of {name} to be set aside")
        self.world.perdure("queue", "requeue", parcels, "--all")
        self.load.relays.launch(name, "--replace")
        return [name]

    def upgrade_paused(self):
        """The others are upgraded, and it is left as it is."""
        name = self.a_relay()
        self.world.perdure("pause", name)
        entry = self.give_release(list(self.load.relays.runs), "never", "--watch", 0, is_done=(
            lambda result: result.status == 0 or "1 paused or parked\n" in result.output))
        entry["paused"] = name
        self.world.perdure("resume", "--detach", name)
        return [name]

    def upgrade_in_a_hurry(self):
        """The timeout races with the point. What the command says must be what happened."""
        name = self.a_relay()
        self.give_release([name], "never", "--watch", 0, "--timeout", 0.001, is_done=(
            lambda result: result.status == 0 or "no upgrade point" in result.errors))
        return [name]

    def upgrade_without_a_point(self):
        """A worker has none, so it must come to its own end."""
        name = self.a_worker()
        self.amid_a_fault("upgrade", name, "--timeout", 0.3, "--", "/bin/true", within_s=0.5,
                          is_done=lambda result: "no upgrade point" in result.errors).update(
                              names=[], fails="never")
        return [name]

    def upgrade_amid_a_job(self):
        """At each point a relay holds a job that it has paid for, beside a second thread. To stop
        it there could repeat the job, so the command must give up and say why."""
        name = self.a_relay()
        release = self.give_release([name], "never", "--watch", 0, arguments=["busy"])["release"]
        self.amid_a_fault("upgrade", name, "--timeout", 2, "--", "/bin/true", within_s=2, is_done=(
            lambda result: result.status == 0 or "at which it could stop" in result.errors)).update(
                names=[], fails="never", is_amid_a_job=True)
        self.world.perdure("storage", "mkdir", "--server", "storage-0", f"calm-{release}")
        return [name]

    def core(self):
        name = self.a_relay()
        self.amid_a_fault("core", name, "-o", self.load.folder / "core", within_s=0.3)
        shutil.rmtree(self.load.folder / "core.files")
        (self.load.folder / "core").unlink()
        return [name]

    def retain(self):
        """Sometimes the site crashes as soon as the new limits are confirmed."""
        relays = self.load.relays
        name = self.rng.choice(list(relays.limits))
        limits = {"keep_output_bytes": self.rng.choice([16 << 10, 64 << 10]),
                  "keep_journal_bytes": self.rng.choice([16 << 10, 64 << 10]),
                  "keep_output_s": self.rng.choice([None, 2, 5]),
                  "keep_journal_s": self.rng.choice([None, 2, 5])}
        with relays.changing_limits(name, limits) as options:
            self.amid_a_fault("retain", name, *options, within_s=0.03)
        self.rng.choice([self.kill_site, lambda: None])()
        relays.sample(name)
        return [name]

    def a_busy_node(self):
        self.load.settle()
        return until(lambda: self.load.processes().get(self.a_worker(), {}).get("node"), "a node")

    def drain(self):
        node = self.a_busy_node()
        if self.rng.random() < 0.7:
            self.amid_a_fault("drain", node, within_s=0.3)
        else:
            entry = {"command": "drain", "calm": node, "start": time.time()}
            self.world.perdure("drain", node)
            self.load.record["operations"].append({**entry, "end": time.time()})
        vacancy = {"node": node, "start": time.time()}
        self.load.settle()
        self.rng.choice([self.kill_site, self.kill_some_parts, self.kill_during_recovery,
                         lambda: self.wipe_node_folder(node), self.wipe_names,
                         self.wipe_etcd])()
        self.load.settle()
        self.wait(0, 2)
        shown = until(lambda: [part["name"] for part in self.world.json("status")["parts"]
                               if part["drained"]], "status to show the drain")
        self.load.record["vacancies"].append({**vacancy, "end": time.time(), "shown": shown})
        self.amid_a_fault("undrain", node, within_s=0.1)
        return [node]

    def rotate_key(self):
        thief = self.load.folder / "thief"
        thief.mkdir(exist_ok=True)
        for name in ("site.toml", "key"):
            shutil.copy(self.world.site / name, thief)

        def statuses():
            return [self.world.attempt(*words, "--dir", thief).status
                    for words in (["ps"], ["ledger", "balance", "shop"])]
        self.load.settle()
        rotation = {"before": statuses()}
        for step in ("add", "use", "retire"):
            self.amid_a_fault("key", step, within_s=1)
        self.load.settle()
        rotation["after"] = statuses()
        rotation["held"] = [[part["in_use"], part["new"], part["old"]]
                            for part in self.world.json("key", "list")["parts"]]
        self.load.record["rotations"].append(rotation)

    def replace_binary(self):
        """Between two racks, a node of either release may die, or the whole site."""
        self.world.install_next_release()
        for number in self.shuffled(range(len(NODES))):
            self.world.perdure("drain", f"rack-{number}")
            for machine in (machine for machine in self.all if machine.rack == number):
                self.world.perdure("down", "--machine", machine.name, on=machine)
                self.world.perdure("up", "--machine", machine.name, on=machine)
            self.world.perdure("undrain", f"rack-{number}")
            self.rng.choices([lambda: None, self.kill_a_relays_node, self.kill_site],
                             [6, 3, 1])[0]()
        self.load.record["replacements"].append({
            "installed": self.world.perdure("--version").split()[-1],
            "running": [part["version"] for part in self.world.json("status")["parts"]]})

    def set_sizes(self, small):
        described = self.world.site / "site.toml"
        text = re.sub(r"(cores|memory_mib) = \d+\n", "", described.read_text())
        head, *machines = text.split("[[machine]]\n")
        for machine in machines:
            size = 1 if repr(small) in machine else 100
            head += f"[[machine]]\ncores = {size}\nmemory_mib = {size * 256}\n{machine}"
        (draft := described.with_suffix(".new")).write_text(head if small else text)
        draft.rename(described)
        self.world.kill(NODES)
        self.world.up()

    def resize(self):
        """A node becomes small, so shards leave it. A fault strikes as the first one does."""
        node = self.a_busy_node()

        def owned():
            listed = until(lambda: self.world.attempt("shard", "list", "--json").output, "shards")
            return sum(shard["owner"] in (node, None) for shard in json.loads(listed)["shards"])
        self.set_sizes(node)
        self.load.settle()
        before = max(owned(), 1)
        until(lambda: owned() < before, f"a shard to leave {node}")
        self.rng.choice([self.kill_site, self.kill_some_parts, self.freeze_parts])()
        until(lambda: owned() == 0, f"every shard to leave {node}")
        self.set_sizes(None)
        return [node]
