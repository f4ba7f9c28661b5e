"""A site of five nodes with workers on it, driven only through the `perdure` command."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

from inputs import PIPED_WORKERS, Inputs
from recorder import Recorder
from relays import Relays

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("PERDURE_BUILD", HERE.parents[1] / "build")).resolve()
RELEASES = [BUILD / "bin" / "perdure", BUILD / "tests" / "perdure-next"]
CALLS = BUILD / "tests" / "audit" / "libaudit_calls.so"
NODES = [f"node-{number}" for number in range(5)]
SERVERS = ["storage-0", "storage-1", "queue-0", "ledger-0"]
MONEY = 10**12
# The deadline of P9, for each recovery.
DEADLINE_S = 90
PARALLEL_WORKERS = ["w2", "w4"]
LONE_WORKERS = ["w6", "w7"]


class Stuck(Exception):
    """The site did not do in time what it promises to."""


def until(condition, what):
    deadline = time.monotonic() + DEADLINE_S
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise Stuck(f"gave up waiting for {what}")
        time.sleep(0.05)
    return value


def send_signal(pids, *numbers):
    """After SIGKILL, returns once they are gone."""
    processes = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            processes.append(os.pidfd_open(pid))
    for number in numbers:
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(process, number)
    for process in processes:
        if signal.SIGKILL in numbers:
            select.select([process], [], [], DEADLINE_S)
        os.close(process)


class Bench:
    until = staticmethod(until)

    def __init__(self, folder, disk=None):
        self.folder = folder
        self.disk = disk
        self.dir = (disk.folder if disk else folder) / "site"
        self.recorder = Recorder(folder / "trace")
        # The name of each process, and of its present run.
        self.runs = {}
        self.retiring = None
        self.record = {"faults": [], "commands": [], "samples": [], "final": {}, "exits": {},
                       "signals": [], "outside": [], "troubles": [], "money": MONEY,
                       "operations": [], "relays": [], "limits": [], "kept": [], "vacancies": [],
                       "rotations": [], "replacements": [], "chores": [], "wrong_feeds": [],
                       "downs": [], "paid_outside": [], "remains": [], "health": []}
        self.inputs = Inputs(folder, lambda pids: send_signal(pids, signal.SIGKILL))
        self.feeders = []
        # Texts that only purged processes had.
        self.purged = []
        self.relays = Relays(self)
        self.install(RELEASES[0])

    def install(self, release):
        """As a package does it: the running parts keep a file that no longer has a name."""
        Path(shutil.copy(release, self.folder / "draft")).rename(self.folder / "perdure")
        self.installed = release

    def spawn(self, *arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
              stderr=subprocess.PIPE):
        return subprocess.Popen([self.folder / "perdure", *map(str, arguments)],
                                env={**os.environ, "PERDURE_DIR": str(self.dir)}, text=True,
                                errors="replace", stdin=stdin, stdout=stdout, stderr=stderr)

    def attempt(self, *arguments, killed_after_s=None, **streams):
        with self.spawn(*arguments, **streams) as command:
            try:
                streams = command.communicate(timeout=killed_after_s or DEADLINE_S)
            except subprocess.TimeoutExpired as error:
                command.kill()
                if not killed_after_s:
                    raise Stuck(f"`perdure {arguments}` hung") from error
                streams = command.communicate()
        return subprocess.CompletedProcess(arguments, command.returncode, *streams)

    def perdure(self, *arguments, **streams):
        result = self.attempt(*arguments, **streams)
        if result.returncode != 0:
            raise Stuck(f"`perdure {arguments}` gave {result.returncode}: {result.stderr}")
        return result.stdout

    def json(self, *arguments):
        return json.loads(self.perdure(*arguments, "--json"))

    def set_up(self):
        # The faults strike the servers' own folders, and the host shares their files.
        self.perdure("up", "--pinned", "--nodes", len(NODES), "--racks", len(NODES), "--storage", 2,
                     "--only", "names-0")
        site = self.dir / "site.toml"
        traced = f'[[machine]]\ntrace_socket = "{self.folder / "trace"}"'
        # Repairs and hand-backs begin at once, so that the next fault can catch them.
        text = re.sub(r"shards = \d+", "shards = 10\nrepair_after_s = 2\nbalance_after_s = 1",
                      site.read_text())
        site.write_text(text.replace("[[machine]]", traced))
        self.perdure("up")
        self.parts = list(self.pids())
        self.perdure("ledger", "open", "bank", MONEY)
        self.perdure("ledger", "open", "shop", 0)
        for name in ("/drafts", "/made", "/homes"):
            self.perdure("storage", "mkdir", "--server", "storage-0", name)
        shutil.copytree(BUILD / "python" / "perdure", self.folder / "code" / "perdure")
        for file in (HERE / "worker.py", HERE / "relay.py", HERE / "taker.py", CALLS):
            shutil.copy(file, self.folder / "code")

    def launch(self, name, *options):
        if name in PARALLEL_WORKERS:
            options += ("--parallel=2",)
        command = ["/usr/bin/python3", "-B", self.folder / "code" / "worker.py"]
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
        self.perdure("run", "--detach", "--name", name, *options, "--bundle", self.folder / "code",
                     "--mount", "/data=storage-0", "--mount", "/locked=storage-1",
                     "--grant", "queue-0", "--grant", "ledger-0", "--lock-term", 1,
                     "--checkpoint-every", 1 + len(self.runs) % 3 * 2, "--env", f"AUDIT_RUN={run}",
                     "--env", f"AUDIT_PORT={self.recorder.port}", "--", *command, **streams)
        return run

    def shared_file(self):
        return self.dir / "storage-0" / "files" / "shared"

    def pids(self):
        return {part["name"]: part["pid"] for part in self.json("status")["parts"]}

    def signal_parts(self, names, *numbers):
        send_signal([pid for name, pid in self.pids().items() if pid and name in names], *numbers)

    def kill(self, names):
        self.signal_parts(names, signal.SIGSTOP, signal.SIGKILL)

    def cut_power(self, keeps):
        """Frozen first, so that no part hears of an error."""
        pids = self.disk.writers()
        send_signal(pids, signal.SIGSTOP)
        self.disk.cut_power(keeps)
        send_signal(pids, signal.SIGKILL)
        self.disk.power_on()

    def look_at_health(self, dead):
        """A node that was asked to retire, and is listed as retired, is no problem when dead."""
        status = self.json("status")
        retired = [part["name"] for part in status["parts"]
                   if part["retired"] and part["name"] == self.retiring]
        self.record["health"].append({"dead": dead, "named": retired + [
            part for problem in status["problems"] for part in problem["parts"]]})

    def files_with(self, texts):
        """Those of the nodes' files that hold any of them."""
        patterns = [f"--regexp={text}" for text in texts]
        return patterns and subprocess.run(
            ["grep", "-rlsF", *patterns, *(self.dir / node for node in NODES)],
            stdout=subprocess.PIPE, text=True, check=False).stdout.splitlines()

    def processes(self):
        result = self.attempt("ps", "--json")
        listed = json.loads(result.stdout)["processes"] if result.stdout else []
        for process in listed:
            if process["state"] == "parked":
                raise Stuck(f"{process['name']} is parked: {process['reason']}")
        return {process["name"]: process for process in listed}

    def await_progress(self):
        """Until every worker has had an answer to a new request for its journal."""
        since = time.time()

        def all_moved():
            self.processes()
            moved = {run for run, at in list(self.recorder.progress.items()) if at > since}
            return moved >= {*self.runs.values(), *self.relays.runs.values()} and all(
                process["state"] == "running" for process in self.processes().values())
        until(all_moved, "every worker to run")

    def await_whole_shards(self):
        until(lambda: all(shard["state"] == "ok" for shard in self.json("shard", "list")["shards"]),
              "every replica to catch up")

    def read_streams(self, name):
        """Whichever of a process's output and journals can be read now."""
        run, streams = self.runs[name], {}
        if (logs := self.attempt("logs", name)).returncode == 0:
            streams = {f"print/{run}": logs.stdout, f"print_error/{run}": logs.stderr}
        for op, stream in (("journal", "calls"), ("journal_file", "file")):
            if (journal := self.attempt("journal", name, stream)).returncode == 0:
                streams[f"{op}/{name}"] = journal.stdout
        return streams

    def drain(self):
        """Ends the workers, crashes the site once more, and reads what is left."""
        if self.disk:
            self.disk.sync()
        self.perdure("kill", "--signal", "TERM", "--yes", *self.runs, *self.relays.runs)
        self.inputs.hurry()
        for name, run in self.runs.items():
            self.record["exits"][run] = self.attempt("wait", name).returncode
        for name in self.relays.runs:
            self.attempt("wait", name)
        self.cut_power("nothing") if self.disk else self.kill(self.parts)
        self.perdure("up")
        for name in self.relays.runs:
            self.relays.finish(name)
        for name in self.relays.runs.keys() & self.relays.limits.keys():
            self.relays.await_limits(name)
        final = self.record["final"]
        for name in self.runs:
            final.update(self.read_streams(name))
        data, locked = (self.dir / server / "files" for server in SERVERS[:2])
        for op, path in (("append", self.shared_file()), ("child", data / "children"),
                         ("flock", locked / "flock"), ("lockf", locked / "lockf")):
            final[op] = path.read_text()
        final["orphan"] = "".join(path.read_text() for path in data.glob("orphans"))
        final["create"] = "".join(path.read_text() for path in (data / "made").iterdir())
        final["send"] = "".join(self.recorder.received)
        self.record["drafts"] = os.listdir(data / "drafts")
        entries = self.json("ledger", "entries")["entries"]
        self.record["entries"] = [entry for entry in entries if entry["from"]]
        self.record["openings"] = [[one["to"], one["cents"]] for one in entries if not one["from"]]
        self.record["balances"] = [int(self.perdure("ledger", "balance", account))
                                   for account in ("bank", "shop")]
        until(lambda: self.json("queue", "length", "jobs")["taken"] == 0, "taken jobs to return")
        self.record["set_aside"] = {message["body"]: message["deliveries"] for message
                                    in self.json("queue", "list", "jobs")["messages"]}
        self.perdure("queue", "requeue", "jobs", "--all")
        with contextlib.suppress(Stuck):
            until(lambda: not self.files_with(self.purged), "the erasure")
        self.record["remains"] = self.files_with(self.purged)
        self.record["queued"] = [self.json("queue", "dequeue", "jobs")["body"]
                                 for _ in range(self.json("queue", "length", "jobs")["waiting"])]

    def tear_down(self):
        self.relays.stop_following()
        for name in PIPED_WORKERS:
            self.inputs.cut(name)
        for feeder in self.feeders:
            feeder.wait()
        if (self.dir / "site.toml").exists():
            self.kill(list(self.pids()))
        self.recorder.stop()
        (self.folder / "perdure").unlink()
        self.record["lives"] = [life for life in self.recorder.lives if life]
