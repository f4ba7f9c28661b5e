"""The clients of one site, the commands that are typed at it meanwhile, and the recorder that hears
them all."""

import json
import os
import shutil
import socketserver
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

import lapsers
from world import HUB, PATIENCE, PERDURE, PREFIX, Stuck

PYTHON = shutil.which("python3", path=os.defpath)  # Programs run as nobody.
CAST = dict(payer=3, producer=2, taker=3, leaser=3, locker=3, filer=3, family=2, banker=3, staler=2,
            timer=4, relay=2, chatty=1)
NAMES = [f"{role}-{i}" for role, count in CAST.items() for i in range(count)]
MOUNTS = dict(staler="/s=storage-1", outsider="/m=storage-0:ro",
              **dict.fromkeys(["spender", "writer", "keeper", "sharer", "counter", "mapper"],
                              "/x=storage-2"),
              scribe=None)
GRANTS = dict(outsider=["ledger-0:account=bank", "ledger-0:payee=a3", "queue-0:queue=outsider-*"])
KEPT_BYTES = 4096
DONE = 99  # The stage of a client that has finished.


def background(action, *arguments, **options):
    thread = threading.Thread(target=action, args=arguments, kwargs=options, daemon=True)
    thread.start()
    return thread


class Load:

    def __init__(self, world, seed, rng):
        self.world, self.note, self.out = world, world.note, world.out
        self.seed, self.rng = seed, rng
        self.heard, self.signals, self.stages, self.cues = defaultdict(float), defaultdict(
            set), defaultdict(int), defaultdict(int)
        self.calm, self.stop = threading.Event(), threading.Event()
        self.program = [PYTHON, "-BS", str(self.out / "app/client.py")]
        self.release, self.last_looks, self.steering, self.feeders = 0, [], [], []
        self.apart = set()  # The clients of small sites, which are judged by themselves.

    def serve(self):
        load = self

        class Recorder(socketserver.StreamRequestHandler):

            def handle(self):
                try:
                    while (line := self.rfile.readline()).endswith(b"\n"):
                        self.wfile.write(load.hear(*json.loads(line), self.client_address[0]))
                except OSError:
                    pass

        socketserver.ThreadingTCPServer.daemon_threads = True
        socketserver.ThreadingTCPServer.request_queue_size = 128
        background(socketserver.ThreadingTCPServer((HUB, 7000), Recorder).serve_forever)

    def hear(self, who, frame, events, via):
        name = who.split(".")[0]
        self.note("small-frame" if name in self.apart else "frame", who=who, frame=frame,
                  events=events, via=via)
        self.heard[name] = time.time()
        for number, _, body in events:
            if body.startswith('{"k": "signal"'):
                self.signals[name].add(number)
            elif body.startswith(('{"k": "ready"', '{"k": "done"')):
                self.stages[name] = max(self.stages[name], json.loads(body).get("stage", DONE))
        return b"S" if self.stop.is_set() else str(self.cues[name]).encode()

    def launch(self, name, *options):
        role = name.split("-")[0]
        options += ("--parallel=2", ) * name.endswith("-1")
        options += ("--keep-output", KEPT_BYTES, "--keep-journals", KEPT_BYTES) * (role == "chatty")
        interval = dict(silent=3600, scribe=3600, hog=5).get(role) or self.rng.choice([0.3, 2, 5])
        mount = MOUNTS.get(role, "/m=storage-0")
        variables = [f"SEED={self.seed}", f"CLIENT={name}", f"RECORDER={HUB}", "RELEASE=0"]
        return list(
            map(str, [
                "run", "--name", name, *options, "--bundle", self.out / "app",
                *(f"--grant={grant}" for grant in GRANTS.get(role, ["ledger-*", "queue-*"])),
                *["--mount", mount] * bool(mount),
                *(word for variable in variables for word in ("--env", variable)),
                *["--lock-term", 3600] * (role in ("holder", "sharer", "counter")),
                "--checkpoint-every", interval, "--", *self.program]))

    def reaches(self, name, stage=DONE, patience=PATIENCE):
        deadline = time.time() + patience
        while self.stages[name] < stage and time.time() < deadline:
            time.sleep(0.01)
        return self.stages[name] >= stage

    def expect(self, name, stage=DONE, promise="progress", patience=PATIENCE):
        if not self.reaches(name, stage, patience):
            raise Stuck(
                promise, f"{name} has got no further in {patience} s. "
                f"{self.world.command('logs', name, timeout=5)[2][-300:]}")

    def start(self, name, *options, **waiting):
        """Returns once it is ready for its first cue, or done."""
        self.world.insist(*self.launch(name, "--detach", *options))
        self.expect(name, 1, **waiting)

    def cue(self, name):
        self.cues[name] += 1

    def end(self, name):
        """Kills a client that is not expected to finish."""
        self.note("ended", name=name)
        return self.world.command("kill", name, timeout=20)

    def processes(self, *names):
        status, output, _ = self.world.command("ps", "--json", *names, timeout=10)
        return json.loads(output)["processes"] if output and status >= 0 else []

    def settle(self, promise="progress", patience=PATIENCE):
        """With nothing broken, every client must be heard from twice: so it has made calls in
        between."""
        began = time.time()
        for _ in range(2):
            since = time.time()
            while late := [name for name in NAMES if self.heard[name] < since]:
                if time.time() > began + patience:
                    raise Stuck(
                        promise,
                        f"{len(late)} clients are silent {patience} s after the fault's end, "
                        f"such as {' '.join(late[:4])}")
                time.sleep(0.1)
        self.note("recovered", promise=promise)
        self.note("settled", after=time.time() - began)

    def ask_health(self, kind="health"):
        since = time.time()
        self.note(kind, since=since, stuck=self.world.command("ps", "--stuck", timeout=10),
                  status=self.world.command("status", timeout=10))

    def begin(self):
        insist = self.world.insist
        self.serve()
        background(self.watch_host)
        shutil.copytree(Path(__file__).parent / "client", self.out / "app")
        shutil.copytree(PREFIX / "lib/python3/dist-packages/perdure", self.out / "app/perdure")
        subprocess.run(["chmod", "-R", "a+rX", self.out / "app"], check=True)
        self.world.insist("ledger", "entries", "--server", "ledger-1")
        for server in ("ledger-0", "ledger-1"):
            for account, cents in [("bank", 10**9)] + [(f"a{i}", 2000) for i in range(8)]:
                insist("ledger", "open", "--server", server, account, cents)
            self.note("opening", srv=server,
                      entries=json.loads(insist("ledger", "entries", "--json", "--server", server)))
        insist("storage", "mkdir", "-p", "--server", "storage-0", "puts")
        insist(
            "run", "--replace", "--name", "prepare", "--mount", "/m=storage-0", "--workdir", "/m",
            "--", "/bin/sh", "-c", "mkdir -p claims baton && ln -sfn .. upward && "
            "touch log0 log1 log2 spawned flock lockf news baton/first")
        for name in NAMES + ["victim"]:
            insist(*self.launch(name, "--detach"))
        for words in lapsers.launches(PYTHON, ["--mount", "/m=storage-0"], "/m", "/m"):
            insist(*words)
        self.feeders = [background(self.feed, name) for name in ("echo-0", "echo-1")]
        self.settle()
        self.ask_health("healthy")
        for name in NAMES[:-1:2]:
            background(self.follow, name)
        self.steering = [
            background(self.replace_victim),
            background(self.clerk),
            background(self.watch_ages),
            background(self.send_signals, "family-0"),
            background(self.send_signals, "family-1")]

    def finish(self, patience):
        """Tells the clients to end, and kills any that a stuck fault has left behind."""
        self.calm.set()
        deadline = time.time() + patience
        for thread in self.steering:
            thread.join(max(deadline - time.time(), 0))
        for one in self.world.all_processes():
            if one["state"] != "exited" and one["name"] not in NAMES + [
                    "victim", "echo-0", "echo-1"]:
                self.end(one["name"])
        time.sleep(1)
        self.stop.set()
        self.world.command("wait", *NAMES, "victim", timeout=patience)
        for thread in self.feeders:
            thread.join(patience)

    def watch_host(self):
        """Notes when this machine itself stands still, which excuses lateness and nothing else."""
        while since := time.time():
            time.sleep(0.05)
            if time.time() - since > 0.5:
                self.note("hiccup", since=since)

    def watch_ages(self):
        while not self.calm.wait(2):
            self.note(
                "ages", ages={
                    one["name"]: one["checkpoint_age_s"]
                    for one in self.processes()
                    if one["state"] == "running" and one["checkpoint_age_s"] is not None and (
                        one["name"] in NAMES or one["name"].startswith("hog"))})

    def feed(self, name):
        """Types numbered lines at an attached `perdure run`."""
        shown = self.out / f"logs/{name}.shown"
        with open(shown, "wb") as output, open(self.out / f"logs/{name}.errors", "wb") as errors:
            run = subprocess.Popen([PERDURE, *self.launch(name)], stdin=subprocess.PIPE,
                                   stdout=output, stderr=errors, bufsize=0)
        lines = 0
        try:
            while not self.stop.wait(0.05):
                run.stdin.write(f"line {lines}\n".encode())
                lines += 1
            run.stdin.close()
            run.wait(PATIENCE)
        except (BrokenPipeError, subprocess.TimeoutExpired):
            pass
        self.note("typed", name=name, lines=lines, status=run.poll(), shown=shown.read_text())

    def follow(self, name):
        with open(self.out / f"logs/{name}.shown", "wb") as shown:
            subprocess.run([PERDURE, "logs", "-f", name], stdout=shown, stderr=subprocess.DEVNULL)

    def send_signals(self, name):
        """One at a time, since Linux merges signals that are pending."""
        while not self.calm.wait(0.3):
            before = len(self.signals[name])
            status = self.world.command("kill", "--signal", "USR1", name, timeout=PATIENCE)[0]
            self.note("signalled", name=name, status=status)
            deadline = time.time() + (PATIENCE if status == 0 else 5)
            while len(self.signals[name]) == before and time.time() < deadline:
                time.sleep(0.1)

    def replace_victim(self):
        while not self.calm.wait(3):
            self.note("replace")
            self.note(
                "replaced",
                status=self.world.command(*self.launch("victim", "--detach", "--replace"),
                                          timeout=PATIENCE)[0])

    def clerk(self):
        """Pays and stores files from the command line."""
        number = 0
        while not self.calm.wait(0.5):
            tag, since = f"clerk:{(number := number + 1)}", time.time()
            if number % 2:
                said = self.world.command("ledger", "transfer", "--server", "ledger-0", "bank",
                                          "a4", 1, "--memo", tag)
            else:
                said = self.world.command("storage", "put", "--server", "storage-0", "-",
                                          f"puts/{tag}", text=f"{tag}\n" * 500)
            self.note("clerk", op="transfer" if number % 2 else "put", tag=tag, since=since,
                      status=said[0])
