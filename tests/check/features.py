"""Faults aimed at one feature each, with a client of client/features.py that uses it."""

import contextlib
import itertools
import json
import shutil
import signal
import socket
import threading
import time

import trials
from faults import off, on, together
from load import PYTHON, background
from trials import Trials
from world import PATIENCE, Stuck, postgres_tool, sh

KINDS = trials.KINDS + """restarts published_port proxied_sessions busy_threads mapped_file
host_rewrites_mapping narrow_rights viewer clock_modes backup_and_restore two_racks_lost
two_hot_copies all_hot_copies""".split()
MAPPER = """
import mmap, os, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
print(mapping[:3].decode(), flush=True)
while not os.path.exists(sys.argv[1] + ".rewritten"):
    time.sleep(0.01)
print(mapping[:3].decode())"""


class Features(Trials):

    def finish(self, names, promise):
        for name in names:
            self.load.cue(name)
        for name in names:
            self.load.expect(name, promise=promise)

    def aim_at(self, name):
        nodes = [one["node"] for one in self.load.processes(name)]
        self.target = next((node for node in self.nodes if node.parts[0] in nodes), None)

    def restarts(self):
        names, limit = [f"failer-{self.case()}-{i}" for i in range(3)], 3
        self.settle()
        together(lambda name: self.start(name, "--restart", "on-failure", "--restart-limit", limit),
                 names)
        for _ in range(2):
            self.wait(0, 2)
            self.crash()
        self.settle()
        for name in names:
            self.note("restarted", name=name, limit=limit,
                      status=self.command("wait", name, timeout=PATIENCE).status,
                      journal=self.insist("journal", name, "runs").split())

    def published_port(self):
        name, replies, done = self.client("teller", self.case()), {}, threading.Event()

        def call():
            requests = map(str, itertools.count())
            while not done.wait(0.05):
                for address in [one["published"] for one in self.load.processes(name)]:
                    with contextlib.suppress(OSError):
                        while address and not done.wait(0.005):
                            with socket.create_connection(address.split(":"), 1) as teller:
                                teller.sendall((request := next(requests)).encode())
                                if reply := teller.recv(99).decode():
                                    replies[request] = reply

        def await_reply():
            before, deadline = len(replies), time.time() + PATIENCE
            while len(replies) == before:
                if time.time() > deadline:
                    raise Stuck("published-ports", f"{name} has not answered for {PATIENCE} s")
                time.sleep(0.05)

        self.start(name, "--publish", "0:8080")
        caller = background(call)
        try:
            for fault in (self.stall_then_power, self.isolate, self.power_two):
                await_reply()
                self.aim_at(name)
                fault()
            await_reply()
        finally:
            done.set()
        caller.join()
        self.finish([name], "published-ports")
        self.note("published", name=name, replies=replies)

    def sql(self, statement):
        return sh(postgres_tool("psql"), "-XAtqc", statement, self.world.postgres)

    def proxied_sessions(self):
        names = [
            f"committer-{self.case(how)}-{i}" for i, how in enumerate(("open", "open", "auto"))]
        front, database = self.world.machines["front"], self.world.machines["pg"]
        self.settle()
        self.insist("ledger", "balance", "--server", "ledger-1", "bank")  # So PostgreSQL runs.
        self.sql("SET client_min_messages = error; DROP TABLE IF EXISTS counts;"
                 "CREATE TABLE counts (who text, n int, tag text)")
        together(lambda name: self.start(name, "--connect", "5432=proxy-0", promise="proxy"), names)
        for fault in self.rng.sample([
                lambda: self.cycle([front], 1), lambda: self.cycle([database], 1), self.crash,
                lambda: (self.world.cut([(database, front)]), self.wait(0.5, 1),
                         self.cycle([front], 0), self.world.cut([]))], 4):
            self.let_work(names, 0.3, PATIENCE)
            fault()
        self.finish(names, "proxy")
        self.cycle([database], 0)
        self.insist("ledger", "balance", "--server", "ledger-1", "bank")
        for name in names:
            rows = self.sql(f"SELECT tag FROM counts WHERE who = '{name}' ORDER BY n")
            self.note("proxied", name=name, rows=rows.split())

    def busy_threads(self):
        self.start(name := f"spinner-{self.case()}-0")
        for _ in range(3):
            self.let_work([name], 1, PATIENCE)
            self.aim_at(name)
            self.cycle(self.pick(self.nodes), 1)
        self.finish([name], "pre-emption")

    def overwrite(self, path):
        """Gives the status and the errors of a durable program that zeroes a file in place."""
        self.insist("run", "--detach", "--name", name := self.case("dd-"), "--mount",
                    "/m=storage-0", "--", "/bin/dd", "if=/dev/zero", f"of=/m/{path}", "bs=1M",
                    "count=20", "conv=notrunc,fsync")
        status = self.command("wait", name, timeout=PATIENCE).status
        self.insist("logs", name)
        return status, self.command("logs", name).errors

    def mapped_file(self):
        """Of two mapped files, only the one with no shared mapping may be overwritten, before a
        crash and after it. Then both are replaced."""
        case = self.case()
        paths = {how: f"{case}.{how}" for how in ("shared", "private")}

        def crash():
            self.aim_at(name)
            self.crash()

        self.settle()
        self.start(name := self.client("surveyor", case))
        for _ in range(2):
            for how, path in paths.items():
                status, errors = self.overwrite(path)
                holds = self.insist("storage", "cat", "--server", "storage-0", path)
                self.note(f"overwritten-{how}", status=status, errors=errors,
                          zeros=holds.count("\0"))
            crash()
        for path in paths.values():
            self.insist("storage", "put", "--server", "storage-0", "-", path)
        crash()
        self.finish([name], "mappings")

    def host_rewrites_mapping(self):
        """After a crash, the host changes a file that is mapped shared, and says so in another."""
        name, deadline = self.case("lookout-"), time.time() + PATIENCE
        self.insist("storage", "put", "--server", "storage-2", "-", name, text="old" * 10**6)
        self.insist("run", "--detach", "--name", name, "--mount", "/x=storage-2", "--", PYTHON,
                    "-BSc", MAPPER, f"/x/{name}")
        while not self.insist("logs", name):
            if time.time() > deadline:
                raise Stuck("mapping-guard", f"{name} has mapped nothing in {PATIENCE} s")
            time.sleep(0.1)
        self.aim_at(name)
        self.crash()
        self.settle()
        with open(self.served / name, "r+b", 0) as file:
            file.write(b"new")
        (self.served / f"{name}.rewritten").touch()
        self.note("host-rewrote", status=self.command("wait", name, timeout=PATIENCE).status,
                  read=self.insist("logs", name).split())

    def narrow_rights(self):
        self.start(name := self.client("outsider", self.case()))
        for fault in (self.crash, self.power_all):
            self.let_work([name], 0.5, PATIENCE)
            fault()
        self.finish([name], "rights")

    def viewer(self):
        """Any change that went through would also break a promise to the load."""
        folder = self.world.memory / self.case("viewer")
        self.settle()
        self.insist("key", "viewer", folder, promise="viewers")
        self.crash()
        self.settle()
        self.insist("logs", "payer-0", "--dir", folder, promise="viewers")
        for words in ("kill payer-0", "pause payer-0", "drain node-0", "key add",
                      "ledger transfer --server ledger-0 bank a4 1",
                      "queue dequeue --server queue-0 fifo", "storage rm --server storage-0 log0",
                      "storage cat --server storage-0 log0"):
            self.note("viewer", words=words, said=self.command(*words.split(), "--dir", folder))

    def clock_modes(self):
        names = {mode: f"sundial-{self.case(mode)}-0" for mode in ("suspend", "paused", "wall")}
        self.load.apart.update(names.values())
        self.settle()
        together(lambda mode: self.start(names[mode], "--clock", mode), names)

        def read_clocks(stage):
            """Gives two times between which each has done so."""
            since = time.time()
            for name in names.values():
                self.load.cue(name)
            for name in names.values():
                self.load.expect(name, stage)
            return since, time.time()

        before = read_clocks(2)
        off(*self.nodes)
        time.sleep(dark_s := 3)
        on(*self.nodes)
        after = read_clocks(3)
        for mode, name in names.items():
            self.note("clock-mode", name=name, mode=mode, before=before, after=after, dark_s=dark_s)
        self.finish(names.values(), "clock-modes")

    # These strike a small site with replicated servers.

    @contextlib.contextmanager
    def bookkeepers(self, nodes):
        with self.small_site(nodes, "storage-0", "ledger-0", "queue-0", is_pinned=False) as site:
            site.insist("ledger", "entries")
            site.insist("ledger", "open", "bank", 10**9)
            site.insist("ledger", "open", "shop")
            names = [f"bookkeeper-{self.case()}-{i}" for i in range(3)]
            together(lambda name: self.start_at(site, name), names)
            self.all_ok(site)
            self.let_work(names, 1)
            yield site, names

    @contextlib.contextmanager
    def then_read_books(self, site, names, promise, since):
        """All that was confirmed by `since` must be there once they have finished."""
        try:
            yield
            self.let_work(names, 0.5, PATIENCE)
            self.finish(names, promise)
            site.insist("wait", *names)
            entries = json.loads(site.insist("ledger", "entries", "--json"))["entries"]
            for name in names:
                self.note("books", promise=promise, name=name, since=since, places=dict(
                    memory=site.insist("logs", name).split(),
                    journal=site.insist("journal", name, "j").split(),
                    queue=site.insist("journal", name, "queue").split(),
                    file=site.insist("storage", "cat", name).split(),
                    ledger=[one["memo"] for one in entries if one["memo"].startswith(name)]))
        except Stuck as stuck:
            self.note("stuck", promise=promise, what=str(stuck))
            self.note("diagnosis", text=site.command("status").output)

    def backup_and_restore(self):
        """A second backup is killed, or meets a power cut. Then every disk is lost."""
        with self.bookkeepers(4) as (site, names):
            folder, since = site.memory / "backup", time.time()
            site.insist("backup", folder)
            took = time.time() - since
            self.let_work(names, 1)
            began, is_killed = time.time(), self.rng.random() < 0.5
            cut = threading.Timer(self.rng.random() * took, off,
                                  [] if is_killed else [self.rng.choice(site.nodes)])
            cut.start()
            said = site.command("backup", folder, timeout=cut.interval if is_killed else PATIENCE)
            cut.join()
            with self.then_read_books(site, names, "backups", since if said.status else began):
                off(*(machines := site.machines.values()))
                for machine in machines:
                    machine.disk.blank()
                    machine.power_on(start=False)
                    # Real machines would each have their own.
                    sh("rm", "-rf", "site.toml", "key", "control", cwd=site.site)
                    site.insist("restore", folder, "--site", site.site / "site.toml", on=machine,
                                patience=1, timeout=PATIENCE)
                shutil.rmtree(folder)
                on(*machines)

    def two_racks_lost(self):
        with self.bookkeepers(6) as (site, names):
            self.wait(3, 4)  # Owners check their spares 2 s after an election.
            self.all_ok(site)
            with self.then_read_books(site, names, "spares", float("inf")):
                off(*self.rng.sample(site.nodes, 2))

    def hot_copies(self, count):
        """Some nodes' folders are copied in turn under load, and put back after a power cut. Of the
        nodes that two copies leave, one has missed the last writes and the other is late."""
        with self.small_site(4) as site:
            names = self.scribes(site)
            *_, lagging, late = nodes = self.rng.sample(site.nodes, 4)
            folders = {node: node.disk.folder / node.parts[0] for node in nodes[:count]}
            for node, folder in folders.items():
                node.signal_all(signal.SIGSTOP)
                sh("cp", "-a", folder, f"{folder}.copy")
                node.signal_all(signal.SIGCONT)
                sh("sync", "-f", node.disk.folder)
                self.let_work(names, 0.3)
            self.all_ok(site)
            off(lagging)
            self.let_work(names, 1)
            off(*nodes)
            for node, folder in folders.items():
                node.power_on(start=False)
                shutil.rmtree(folder)
                sh("mv", f"{folder}.copy", folder)
            on(*nodes[:-1])
            site.shards_have(8, lambda shard: shard.get("owner"))
            on(late)
            self.read_scribes(site, names, "hot-copies", f"{count} hot copies were put back", True,
                              may_refuse=count == 4)

    def two_hot_copies(self):
        self.hot_copies(2)

    def all_hot_copies(self):
        self.hot_copies(4)
