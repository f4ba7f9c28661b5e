"""The workers and relays of one site, and the record of all that they and the operator do."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import lapsers
from load import PYTHON
from world import PATIENCE, Stuck

from . import relays
from .inputs import PIPED_WORKERS, Inputs
from .recorder import Recorder
from .sites import CALLS, NODES, SERVERS, send_signal

MONEY = 10**12
PARALLEL_WORKERS = ["w2", "w4"]
LONE_WORKERS = ["w6", "w7"]
MOUNTS = ["--mount", "/data=storage-0", "--mount", "/locked=storage-1"]


def until(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise Stuck("progress", f"gave up waiting for {what}")
        time.sleep(0.05)
    return value


class SiteLoad:
    """What the faults of crashes.py ask of a load, which has a `world` and a `record`."""

    retiring = None

    def look_at_health(self, dead):
        """A node that was asked to retire, and is listed as retired, is no problem when dead. A
        replicated server does not stay dead, nor does a member of etcd that was being restarted for
        a new key."""
        dead = [part for part in dead if not (self.world.is_replicated and part in SERVERS)]
        status, pids = self.world.json("status"), self.world.pids()
        dead = [part for part in dead if not (
            part.startswith("etcd") and pids[part] not in (None, self.world.killed[part]))]
        retired = [part["name"] for part in status["parts"]
                   if part["retired"] and part["name"] == self.retiring]
        self.record["health"].append({"dead": dead, "named": retired + [
            part for problem in status["problems"] for part in problem["parts"]],
            "problems": status["problems"], "killed": self.world.killed,
            "parts": {part["name"]: [part["state"], part["pid"]] for part in status["parts"]}})

    def processes(self):
        output = self.world.attempt("ps", "--json").output
        listed = json.loads(output)["processes"] if output else []
        for process in listed:
            if process["state"] == "parked":
                raise Stuck("progress", f"{process['name']} is parked: {process['reason']}")
        return {process["name"]: process for process in listed}

    def await_whole_shards(self):
        def shards():
            return self.world.json("shard", "list", *["--all"] * self.world.is_replicated)["shards"]
        until(lambda: all(shard["state"] == "ok" for shard in shards()), "every shard to be whole")


class TracedLoad(SiteLoad):
    until = staticmethod(until)

    def __init__(self, world):
        self.world, self.folder = world, world.out
        self.recorder = Recorder(self.folder / "trace", world.hub)
        # The name of each process, and of its present run.
        self.runs = {}
        self.record = {"faults": [], "commands": [], "samples": [], "final": {}, "exits": {},
                       "signals": [], "outside": [], "troubles": [], "money": MONEY,
                       "operations": [], "relays": [], "limits": [], "kept": [], "vacancies": [],
                       "rotations": [], "replacements": [], "chores": [], "wrong_feeds": [],
                       "downs": [], "paid_outside": [], "remains": [], "health": [],
                       "lapsers": {"taken": [], "gaps": 0}}
        self.inputs = Inputs(self.folder, lambda pids: send_signal(pids, signal.SIGKILL))
        self.feeders = []
        # Texts that only purged processes had.
        self.purged = []
        self.relays = relays.Relays(self)

    def spawn(self, *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
              stderr=subprocess.PIPE):
        return subprocess.Popen([self.world.program, *words], env=self.world.environment(),
                                stdin=stdin, stdout=stdout, stderr=stderr)

    def program(self, name):
        return [PYTHON, "-B", self.folder / "code" / f"{name}.py"]

    def begin(self, workers=8, has_relays=True):
        self.world.found()
        self.parts = list(self.world.pids())
        self.world.perdure("ledger", "open", "bank", MONEY)
        self.world.perdure("ledger", "open", "shop", 0)
        for name in ("/drafts", "/made", "/homes"):
            self.world.perdure("storage", "mkdir", "--server", "storage-0", name)
        shutil.copytree(Path(__file__).with_name("client"), self.folder / "code")
        shutil.copytree(self.world.package, self.folder / "code" / "perdure")
        shutil.copy(CALLS, self.folder / "code")
        for number in range(workers):
            self.launch(f"w{number}")
        for name in relays.NAMES if has_relays else ():
            self.relays.launch(name)
        for words in lapsers.launches(PYTHON, MOUNTS, "/locked", "/data"):
            self.world.perdure(*words)
        self.settle()

    def launch(self, name, *options):
        if name in PARALLEL_WORKERS:
            options += ("--parallel=2",)
        command = self.program("worker")
        if name in LONE_WORKERS:
            command.append("alone")
        with self.inputs.open(name) as stdin:
            self.runs[name] = self.start(name, options, command, stdin=stdin)

    def feed(self, name):
        with self.inputs.open(name) as stdin:
            self.feeders.append(self.spawn("feed", name, stdin=stdin, stdout=subprocess.DEVNULL,
                                           stderr=subprocess.DEVNULL))

    def start(self, name, options, command, **streams):
        """Gives the name of the run."""
        run = f"{name}.{len(self.record['faults'])}"
        self.world.perdure(
            "run", "--detach", "--name", name, *options, "--bundle", self.folder / "code",
            *MOUNTS, "--grant", "queue-0", "--grant", "ledger-0",
            "--checkpoint-every", 1 + len(self.runs) % 3 * 2, "--env", f"RUN={run}",
            "--env", f"RECORDER={self.world.hub}", "--env", f"RECORDER_PORT={self.recorder.port}",
            "--", *command, **streams)
        return run

    def files_with(self, texts):
        """Those of the nodes' files that hold any of them."""
        patterns = [f"--regexp={text}" for text in texts]
        return patterns and subprocess.run(
            ["grep", "-rlsF", *patterns, *map(self.world.folder_of, NODES)],
            stdout=subprocess.PIPE, text=True, check=False).stdout.splitlines()

    def settle(self):
        """Until every worker has had an answer to a new request for its journal."""
        since = time.time()

        def all_moved():
            self.processes()
            moved = {run for run, at in list(self.recorder.progress.items()) if at > since}
            return moved >= {*self.runs.values(), *self.relays.runs.values()} and all(
                process["state"] == "running" for name, process in self.processes().items()
                if name not in lapsers.TERMS_S)
        until(all_moved, "every worker to run")
        self.world.note("recovered", promise="progress")

    def lives_of(self, lapser):
        return self.world.attempt("journal", lapser, "lives").output

    def read_streams(self, name):
        """Whichever of a process's output and journals can be read now."""
        run, streams = self.runs[name], {}
        if (logs := self.world.attempt("logs", name)).status == 0:
            streams = {f"print/{run}": logs.output, f"print_error/{run}": logs.errors}
        for op, stream in (("journal", "calls"), ("journal_file", "file")):
            if (journal := self.world.attempt("journal", name, stream)).status == 0:
                streams[f"{op}/{name}"] = journal.output
        return streams

    def finish(self, crash):
        """Ends the workers, crashes the site once more, and reads what is left."""
        self.world.perdure("kill", "--signal", "TERM", "--yes", *self.runs, *self.relays.runs)
        self.world.attempt("kill", "--yes", *lapsers.TERMS_S)  # One may be between two starts.
        self.inputs.hurry()
        for name, run in self.runs.items():
            self.record["exits"][run] = self.world.attempt("wait", name).status
        for name in self.relays.runs:
            self.world.attempt("wait", name)
        crash()
        self.world.up()
        for name in self.relays.runs:
            self.relays.finish(name)
        for name in self.relays.runs.keys() & self.relays.limits.keys():
            self.relays.await_limits(name)
        final = self.record["final"]
        for name in self.runs:
            final.update(self.read_streams(name))
        data, locked = map(self.world.files_of, SERVERS[:2])
        for op, path in (("append", data / "shared"), ("child", data / "children"),
                         ("flock", locked / "flock"), ("lockf", locked / "lockf")):
            final[op] = path.read_text()
        self.record["lapsers"] |= lapsers.evidence(
            lambda name: ((locked if name in lapsers.LOCKED else data) / name).read_text(),
            self.lives_of)
        final["orphan"] = "".join(path.read_text() for path in data.glob("orphans"))
        final["create"] = "".join(path.read_text() for path in (data / "made").iterdir())
        final["send"] = "".join(self.recorder.received)
        self.record["drafts"] = os.listdir(data / "drafts")
        entries = self.world.json("ledger", "entries")["entries"]
        self.record["entries"] = [entry for entry in entries if entry["from"]]
        self.record["openings"] = [[one["to"], one["cents"]] for one in entries if not one["from"]]
        self.record["balances"] = [int(self.world.perdure("ledger", "balance", account))
                                   for account in ("bank", "shop")]
        until(lambda: not self.world.json("queue", "length", "jobs")["taken"], "jobs to return")
        self.record["set_aside"] = {message["body"]: message["deliveries"] for message
                                    in self.world.json("queue", "list", "jobs")["messages"]}
        self.world.perdure("queue", "requeue", "jobs", "--all")
        with contextlib.suppress(Stuck):
            until(lambda: not self.files_with(self.purged), "the erasure")
        self.record["remains"] = self.files_with(self.purged)
        self.record["queued"] = [
            self.world.json("queue", "dequeue", "jobs")["body"]
            for _ in range(self.world.json("queue", "length", "jobs")["waiting"])]

    def close(self):
        """Closes the site too, and completes the record."""
        self.relays.stop_following()
        for name in PIPED_WORKERS:
            self.inputs.cut(name)
        for feeder in self.feeders:
            feeder.wait()
        self.world.close()
        self.recorder.stop()
        self.record["lives"] = [life for life in self.recorder.lives if life]
