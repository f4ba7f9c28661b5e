"""Faults and operations that bring requests of their own. Each records what was asked and answered,
for the judge."""

import contextlib
import fcntl
import hashlib
import json
import os
import shutil
import signal
import subprocess
import time

import faults
from faults import NEW_MOUNT_NAMESPACE, Faults, both_ways, off, on, together
from load import PYTHON, background
from world import CGROUP, PATIENCE, PERDURE, SmallSite, Stuck, sh

KINDS = faults.KINDS + """fresh_copy_payer_running fresh_copy_payer_ended fresh_copy_command
failed_sync host_edits host_shares moved_folder clean_stop interrupted_down interrupted_dequeue
input_from_file renamed_folder names_away flap_link server_away stall_server_long stall_nodes_long
slow_disks full_of_output full_of_messages big_fork big_map upgrade failed_upgrade drain rotate_key
zeroed_log_start zeroed_log_end foreign_disk disks_mounted_late copied_after_power_cut
full_under_saver killed_waiter raising_handler replaced_machine_wakes host_takes_lock""".split()
READER = """
import hashlib, os, time
total = hashlib.sha1()
while data := os.read(0, 50000):
    total.update(data)
    print("reading", flush=True)
    time.sleep(0.05)
print(total.hexdigest())"""


class Trials(Faults):

    def __init__(self, world, load, rng):
        super().__init__(world, load, rng)
        self.note, self.command, self.insist = world.note, world.command, world.insist
        self.annex, self.books = world.machines["annex"], world.machines["books"]
        self.served = self.annex.disk.folder / "storage-2/files"

    def case(self, prefix="case"):
        return f"{prefix}{self.rng.randrange(10**6)}"

    def client(self, role, case):
        """Its last digit makes it plain, parallel, or interrupted by a timer."""
        return f"{role}-{case}-{self.rng.randrange(3)}"

    def crash(self):
        self.rng.choice([
            self.power_all, self.power_two, lambda: self.cycle(self.pick(self.nodes), 1)])()

    def amid_crash(self, *words, timeout=60):
        """Gives what a command said that a crash was aimed at."""
        said = []
        thread = background(lambda: said.extend(self.command(*words, timeout=timeout)))
        self.wait(0.02, 0.5)
        self.crash()
        thread.join()
        return said

    def read_back(self, path):
        return self.insist("storage", "cat", "--server", "storage-2", path).rstrip("\0")

    # A server's folder

    def fresh_copy(self, payer):
        """Three servers' folders are swapped for copies that lack one confirmed write, of which
        names has not heard."""
        annex, case = self.annex, self.case(payer)
        folders = [annex.disk.folder / part for part in annex.parts]
        name = self.client("spender", case)
        self.settle()
        self.command("ledger", "open", "--server", "ledger-3", "sink")
        self.insist("ledger", "open", "--server", "ledger-3", case, 100)
        if payer == "command":
            self.insist("storage", "put", "--server", "storage-2", "-", case)
        else:
            self.start(name)
        annex.signal_all(signal.SIGSTOP)
        for folder in folders:
            sh("cp", "-a", folder, f"{folder}.other")
        sh("sync", "-f", annex.disk.folder)
        self.world.cut([], unheard=[annex])
        annex.signal_all(signal.SIGCONT)
        if payer == "command":
            paid = [
                status == 0 for status, _, _ in (
                    self.command("storage", "put", "--server", "storage-2", "-", case, text="spent",
                                 timeout=5),
                    self.command("ledger", "transfer", "--server", "ledger-3", case, "sink", 100,
                                 timeout=5),
                    self.command("queue", "enqueue", "--server", "queue-2", case, case, timeout=5))]
        else:
            self.load.cue(name)
            paid = [self.load.reaches(name, 2, 10)] * 3
        if payer in ("ended", "purged"):
            self.command("wait", name, timeout=5)
        if payer == "purged":
            self.command("rm", "--purge", name, timeout=5)

        def swap():
            off(annex)
            self.world.cut([])
            annex.power_on(start=False)
            for folder in folders:
                for old, new in (("", ".aside"), (".other", ""), (".aside", ".other")):
                    os.rename(f"{folder}{old}", f"{folder}{new}")
            sh("sync", "-f", annex.disk.folder)
            on(annex)

        def ask(timeout):
            reads = [("storage", "cat", "--server", "storage-2", case),
                     ("ledger", "balance", "--server", "ledger-3", case),
                     ("queue", "length", "--json", "--server", "queue-2", case)]
            said = together(lambda words: self.command(*words, timeout=timeout), reads)
            values = [str, int, lambda text: json.loads(text)["waiting"]]
            return [
                value(output) if status == 0 else None
                for value, (status, output, _) in zip(values, said)]

        swap()
        answers = ask(4)
        self.note("fresh-copy", payer=payer, parts=annex.parts, paid=paid, right=["spent", 0, 1],
                  answers=answers)
        if payer == "running":
            self.load.cue(name)
            self.wait(1.5, 2)
        swap()
        back = []
        if answers == [None] * 3 and all(paid):
            back = ask(15)
            self.note("disk-back", right=["spent", 0, 1],
                      answers=(back := ask(15) if None in back else back))
        # A copy has served, so its history has forked. The operator must choose.
        if back != ["spent", 0, 1]:
            for part in annex.parts:
                annex.stop(part)
                self.insist("server", "rebind", part, on=annex)
            annex.release()
        for folder in folders:
            shutil.rmtree(f"{folder}.other")
        sh("sync", "-f", annex.disk.folder)
        if payer != "command":
            self.load.expect(name) if paid[0] else self.load.end(name)

    def fresh_copy_payer_running(self):
        self.fresh_copy("running")

    def fresh_copy_payer_ended(self):
        self.fresh_copy(self.rng.choice(["ended", "purged"]))

    def fresh_copy_command(self):
        self.fresh_copy("command")

    def failed_sync(self):
        """The disk refuses one block of a file. The server is killed, and another program's fsync
        takes the error."""
        case = self.case()
        name = self.client("writer", case)
        self.settle()
        self.start(name)
        self.wait(2, 2.5)
        server = self.annex.running["storage-2"]
        with self.annex.disk.bad_block(self.served / case):
            self.annex.held.add("storage-2")
            self.load.cue(name)
            noticed = not self.load.reaches(name, patience=4) or server.poll() is not None
            self.annex.stop("storage-2")
            noticed |= subprocess.run(["sync", self.served / case],
                                      stderr=subprocess.DEVNULL).returncode != 0
        self.annex.release()
        self.read_back(case)
        self.wait(3, 4)
        finished = self.load.reaches(name, patience=10)
        self.cycle([self.annex], 0)
        self.note("failed-sync", name=name, failed=noticed, holds=self.read_back(case))
        finished or self.load.end(name)

    def host_edits(self):
        """A program of the host changes a file after a durable program has, and the server is
        restarted."""
        annex = self.annex
        for how in ("a kill", "SIGTERM, in a new mount namespace", "a clean stop and a reboot",
                    "a power cut"):
            case = self.case()
            name = self.client("writer", case)
            self.load.cue(name)
            self.start(name)
            self.load.expect(name)
            if how == "a clean stop and a reboot":
                annex.stop("storage-2", None)
            with open(self.served / case, "r+") as file:
                file.write(edit := "the host's later edit".ljust(60, "."))
                file.flush()
                os.fsync(file.fileno())
            if how in ("a clean stop and a reboot", "a power cut"):
                self.cycle([annex], 0)
            else:
                annex.stop("storage-2", signal.SIGKILL if how == "a kill" else signal.SIGTERM)
                annex.wrapper = [] if how == "a kill" else NEW_MOUNT_NAMESPACE
            annex.release()
            annex.wrapper = []
            self.note("host-edit", how=how, edit=edit, holds=self.read_back(case))

    def host_shares(self):
        """A program of the host appends to a durable program's file, and tries its locks, while the
        server is killed."""
        case, lines = self.case(), []
        name = self.client("sharer", case)
        self.start(name)
        for restart in range(5):
            self.read_back(f"{case}.flock")
            for lock in (fcntl.flock, fcntl.lockf) if restart in (0, 4) else ():
                with open(self.served / f"{case}.{lock.__name__}", "r+") as file:
                    try:
                        got = lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
                    except BlockingIOError:
                        got = False
                self.note("host-lock", how=lock.__name__, got=got)
            with open(self.served / case, "ab", 0) as log:
                for number in range(150):
                    lines.append(f"host:{restart}:{number}")
                    log.write(f"{lines[-1]}\n".encode())
                    time.sleep(0.003)
                    if number == 100:
                        self.annex.stop("storage-2")
                        self.annex.release()
                os.fsync(log.fileno())
        self.cycle([self.annex], 0)
        self.wait(0.5, 1)
        self.load.cue(name)
        self.load.expect(name)
        self.note("host-appends", name=name, lines=lines, holds=self.read_back(case))

    def host_takes_lock(self):
        """While the server is down, a program of the host takes a holder's lock, and changes what
        that has read. The file keeps its size and its times."""
        for power_cut in (False, True):
            case = self.case()
            name = self.client("counter", case)
            self.start(name)
            self.annex.stop("storage-2")
            if power_cut:
                self.cycle([self.annex], 0)
            else:
                self.annex.stop("storage-2", None, "--free-locks")
            with open(self.served / f"{case}.lock") as lock, open(self.served / case, "r+b",
                                                                  0) as file:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                before = os.fstat(file.fileno())
                file.write(b"7")
                os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
                os.fsync(file.fileno())
            self.annex.release()
            self.note("ended", name=name)
            self.command("kill", "--signal", "USR1", name)  # It may have been ended already.
            self.command("wait", name, timeout=PATIENCE)
            [ended] = self.world.all_processes(name)
            self.note("lock-gap", reason=ended["reason"] or "", holds=self.read_back(case),
                      output=self.insist("logs", name))

    def moved_folder(self):
        """As the runbook moves a server: it is stopped, and its folder is copied."""
        name, folder = self.client("keeper", self.case()), self.annex.disk.folder / "storage-2"
        self.start(name)
        self.wait(0.5, 1)
        self.annex.stop("storage-2", None)
        sh("cp", "-a", folder, f"{folder}.moved")
        shutil.rmtree(folder)
        os.rename(f"{folder}.moved", folder)
        sh("sync", "-f", folder)
        self.annex.release()
        self.insist("storage", "ls", "--server", "storage-2", promise="moved-folder")
        self.wait(0.5, 1)
        self.load.cue(name)
        self.load.expect(name, promise="moved-folder")

    # Faults that may destroy a whole site. Each strikes a small one, with recorded clients of its
    # own.

    @contextlib.contextmanager
    def small_site(self, nodes, *servers, is_pinned=True):
        """If its set-up fails, nothing is noted for the judge, and so the promise is not
        exercised."""
        site = SmallSite(self.world, self.case("small"), nodes, servers, is_pinned)
        try:
            on(*site.machines.values())
            yield site
        except Stuck as stuck:
            print(f"{self.world.out.name}: the small site did not get as far as its fault: {stuck}",
                  flush=True)
            site.note("stuck", what=str(stuck))
        finally:
            site.close()

    @staticmethod
    def all_ok(site):
        if not site.shards_have(40):
            raise Stuck("progress", "its shards are not `ok` after 40 s")

    def start_at(self, site, name):
        self.load.apart.add(name)
        site.insist(*self.load.launch(name, "--detach"), patience=30)
        self.load.expect(name, 1, patience=30)
        return name

    def scribes(self, site, count=4):
        case = self.case()
        self.all_ok(site)
        return together(lambda name: self.start_at(site, name),
                        [f"scribe-{case}x{i}-{i % 3}" for i in range(count)])

    def let_work(self, names, seconds, patience=40):
        """Returns once each has had writes confirmed for that long."""
        for pause in (seconds, 0):
            since = time.time()
            while late := [name for name in names if self.load.heard[name] < since]:
                if time.time() > since + patience:
                    raise Stuck("progress", f"{late} are silent for {patience} s")
                time.sleep(0.02)
            time.sleep(pause)

    def read_scribes(self, site, names, promise, how, struck, may_refuse=False, strangers=()):
        """A site that may refuse does so by giving no answer, while it does not call its shards
        `ok`."""

        def read(name):
            while (said := site.command(
                    "journal", name, "j",
                    timeout=10))[0] and time.time() < deadline and "no process" not in said[2]:
                time.sleep(0.5)
            return said

        deadline = time.time() + (20 if may_refuse else 60)
        site.shards_have(8)
        since = time.time()
        said = dict(zip(names, together(read, names)))
        refused = may_refuse and any(status
                                     for status, _, _ in said.values()) and not site.shards_have(2)
        self.note("scribes", promise=promise, how=how, struck=struck, since=since, said=said,
                  refused=refused, strangers=list(strangers))

    def zeroed_log(self, where):
        """Three of four nodes have the last writes. After a power cut two have zeros in the newest
        log file, and the third is late."""
        with self.small_site(4) as site:
            names = self.scribes(site)
            sound, *damaged, lagging = self.rng.sample(site.nodes, 4)
            off(*site.nodes)
            on(*site.nodes)
            self.all_ok(site)
            off(lagging)
            self.let_work(names, 1)
            line = site.insist("journal", names[0], "j", patience=30).split()[-1].encode()
            self.let_work(names, 2)
            last = site.insist("journal", names[0], "j", patience=30).split()[-1].encode()
            off(*site.nodes)
            struck = 0
            for node in damaged:
                node.power_on(start=False)
                logs = [
                    path for path in (node.disk.folder / node.parts[0]).rglob("log-*")
                    if path.is_file() and last in path.read_bytes()]
                for path in sorted(logs, key=os.path.getmtime)[-1:]:
                    with open(path, "r+b") as file:
                        stored = file.read()
                        start = max(stored.find(line) // 4096, 1) * 4096 if where == "end" else 0
                        end = len(stored.rstrip(b"\0")) if where == "end" else 4096
                        file.seek(start)
                        file.write(bytes(max(end - start, 0)))
                        file.flush()
                        os.fsync(file.fileno())
                    struck += path.read_bytes() != stored
            on(*damaged, lagging)
            site.shards_have(12, lambda shard: shard.get("owner"))
            self.wait(1, 2)
            on(sound)
            self.read_scribes(site, names, "damaged-log",
                              f"zeros at the {where} of two nodes' newest log", struck == 2,
                              may_refuse=True)

    def zeroed_log_start(self):
        self.zeroed_log("start")

    def zeroed_log_end(self):
        self.zeroed_log("end")

    def foreign_disk(self):
        """One node is started on its namesake's disk from an older site with another key. Then it
        gets its own back."""
        with self.small_site(4) as site:
            node = self.rng.choice(site.nodes)
            site.insist("run", "--detach", "--name", "stranger", "--", "/bin/sleep", 100000,
                        patience=30)
            for _ in range(4):
                off(*site.nodes)
                on(*site.nodes)
                self.all_ok(site)
            off(*site.nodes)
            os.rename(node.disk.image, node.disk.shelf / "foreign.img")
            together(lambda machine: machine.disk.blank(), site.nodes)
            site.new_key()
            on(*site.nodes)
            names = self.scribes(site)
            self.let_work(names, 1)
            off(*site.nodes)
            os.rename(node.disk.image, node.disk.shelf / "right.img")
            os.rename(node.disk.shelf / "foreign.img", node.disk.image)
            on(*site.nodes)
            # The other three are a quorum.
            struck = site.shards_have(15, lambda shard: shard.get("owner"))
            self.wait(4, 5)
            strangers = {"stranger"} & set(site.command("ps", timeout=10)[1].split())
            off(node)
            os.rename(node.disk.shelf / "right.img", node.disk.image)
            on(node)
            self.read_scribes(site, names, "foreign-disk", "a node had another site's disk", struck,
                              strangers=strangers)

    def disks_mounted_late(self):
        """A site starts three times on empty folders. Its machines then get their real disks back,
        one at a time."""
        with self.small_site(4) as site:
            names = self.scribes(site)
            self.let_work(names, 1)
            off(*site.nodes)
            for node in site.nodes:
                os.rename(node.disk.image, node.disk.shelf / "right.img")
                node.disk.blank()
            for _ in range(3):
                off(*site.nodes)
                on(*site.nodes)
                site.shards_have(6)
            struck = all(node.running for node in site.nodes)
            for node in self.rng.sample(site.nodes, 4):
                off(node)
                os.rename(node.disk.shelf / "right.img", node.disk.image)
                on(node)
                self.wait(1, 1.5)
                site.shards_have(5)
            self.read_scribes(site, names, "foreign-disk",
                              "a start on empty folders, and the real disks back", struck)

    def replaced_machine_wakes(self):
        """A hung machine's node is given to a new one. The old one wakes, and meets only a node
        that has missed some writes."""
        with self.small_site(3) as site:
            names = self.scribes(site)
            old, lagging, knowing = self.rng.sample(site.nodes, 3)
            self.let_work(names, 0.5)
            old.supervised = False
            old.signal_all(signal.SIGSTOP)
            part = old.parts.pop(0)
            new = site.add("new-small", [part], old.rack)
            site.describe()
            on(new)
            for node in (knowing, lagging):  # So that they learn its address.
                node.stop(node.parts[0], signal.SIGTERM)
                node.release()
                self.wait(0.5, 1)
                self.all_ok(site)
            self.world.cut(both_ways([lagging], [knowing, new]))
            try:
                self.wait(2, 2.5)
                self.let_work(names, 2)
                self.world.cut(both_ways([lagging, old], [knowing, new]))
                struck = old.running[part].poll() is None
                old.signal_all(signal.SIGCONT)
                self.wait(10, 11)
            finally:
                self.world.cut([])
            self.wait(2, 2.5)
            off(old)
            self.read_scribes(site, names, "replaced-machine", "a replaced machine woke", struck)

    def copied_after_power_cut(self):
        """The power fails just after an fsync. As the runbook says, the server's folder is copied,
        and the copy is served."""
        with self.small_site(1, "storage-2") as site:
            machine, folder = site.servers, site.servers.disk.folder / "storage-2"
            for _ in range(3):  # A sync in the background may come first.
                case = self.case()
                name = self.start_at(site, self.client("writer", case))
                self.wait(1, 2)
                self.load.cue(name)
                self.load.expect(name, patience=30)
                off(machine)
                late = time.time() - self.load.heard[name]
                machine.power_on(start=False)
                os.rename(folder, f"{folder}.{case}")
                sh("cp", "-a", f"{folder}.{case}", folder)
                sh("sync", "-f", folder)
                on(machine)
                # Then the original must serve.
                if refused := site.command("storage", "ls", "--server", "storage-2", timeout=15)[0]:
                    machine.stop("storage-2")
                    shutil.rmtree(folder)
                    os.rename(f"{folder}.{case}", folder)
                    machine.release()
                said = site.command("storage", "cat", "--server", "storage-2", case, timeout=20)
                self.note("copied-folder", name=name, struck=late < 1, refused=bool(refused),
                          said=[said[0], said[1].rstrip("\0"), said[2]])

    def full_under_saver(self):
        """A program replaces files by a draft, a sync and a rename, on a disk that has no room for
        the drafts."""
        with self.small_site(1, "storage-0") as site:
            case, room = self.case(), 600_000
            site.insist("storage", "mkdir", "-p", "--server", "storage-0", case, patience=30)
            disk = site.servers.disk.folder / "storage-0/files" / case
            sh("mount", "-t", "tmpfs", "-o", f"size={room},mode=777", "full", disk)
            try:
                name = self.start_at(site, self.client("saver", case))
                free = shutil.disk_usage(disk).free
                self.load.cue(name)
                self.load.reaches(name, patience=30)  # It may also wait for room.
                self.note(
                    "saves", name=name, free=free, holds={
                        path.name: hashlib.sha1(path.read_bytes()).hexdigest()[:10]
                        for path in disk.iterdir()})
            finally:
                sh("umount", "--lazy", disk)

    # Calls that their callers leave

    def must_finish(self, names, promise):
        """One that hangs breaks that promise alone, and the site goes on."""
        for name, finished in zip(names, together(self.load.reaches, names)):
            if not finished:
                self.note("stuck", promise=promise, what=f"{name} has not finished")
                self.load.end(name)

    def killed_waiter(self):
        names = [self.client("foreman", self.case(how)) for how in ("dequeue", "take")]
        self.settle()
        together(self.start, names)
        for name in names:
            self.load.cue(name)
        self.must_finish(names, "abandoned-waits")

    def raising_handler(self):
        """Their servers are frozen, so the handler finds each call in flight."""
        names = [
            f"alarmed-{self.case(how)}-{self.rng.randrange(2)}" for how in ("dequeue", "take",
                                                                            "transfer")]
        self.settle()
        together(self.start, names)
        self.annex.signal_all(signal.SIGSTOP)
        for name in names:
            self.load.cue(name)
        self.wait(2.5, 3)
        self.annex.signal_all(signal.SIGCONT)
        self.must_finish(names, "interrupted-calls")

    # Commands

    def clean_stop(self):
        self.settle()
        names = [f"silent-{self.case()}-{i}" for i in range(2)]
        together(self.start, names)
        self.wait(2, 3)
        since = time.time()
        for machine in self.all:
            machine.supervised = False
        status = self.command("down", timeout=60)[0]
        self.cycle(self.all, 1)
        self.note("checkpointed", promise="down-saves", names=names, since=since, status=status)

    def interrupted_down(self):
        """Ctrl-C while `down` waits for slow disks, and then `up`."""
        self.settle()
        together(lambda node: node.disk.stall(True), self.nodes)
        down = subprocess.Popen([PERDURE, "down"], stdout=subprocess.DEVNULL,
                                stderr=subprocess.DEVNULL)
        self.wait(0.3, 0.5)
        down.send_signal(signal.SIGINT)
        together(lambda node: node.disk.stall(False), self.nodes)
        try:
            down.wait(60)
        except subprocess.TimeoutExpired:
            down.kill()
        self.wait(1.5, 2)
        together(lambda node: self.command("up", "--machine", node.name, on=node, timeout=10),
                 self.nodes)
        self.settle("down-interrupted", 30)

    def interrupted_dequeue(self):
        """`queue dequeue` is ended while its reader is slow. Its message is looked for when the
        site is closed."""
        queue = self.case()
        self.settle()
        self.insist("queue", "enqueue", "--server", "queue-0", queue, "-", text="x" * 200_000)
        with subprocess.Popen([PERDURE, "queue", "dequeue", "--server", "queue-0", queue],
                              stdout=subprocess.PIPE) as dequeue:
            began = dequeue.stdout.read(1)
            dequeue.send_signal(self.rng.choice([signal.SIGTERM, signal.SIGKILL]))
            self.wait(0.3, 0.5)
        since = time.time()

        def look():
            while True:
                length = json.loads(
                    self.insist("queue", "length", "--json", "--server", "queue-0", queue))
                if length["waiting"] or time.time() > since + 40:
                    return self.note("dequeue-interrupted", since=since, status=dequeue.returncode,
                                     length=length)
                time.sleep(1)

        if began:
            self.load.last_looks.append(look)

    def input_from_file(self):
        """`run < FILE` dies with the nodes, and is taken up again in each of three ways."""
        path, case = self.world.out / "input", self.case()
        path.write_bytes(self.rng.randbytes(4 << 20))
        again = {
            "resume": ("resume", False), "resume < FILE": ("resume", True), "run < FILE":
            ("run", True)}
        names = {how: f"reader-{case}-{number}" for number, how in enumerate(again)}

        def run(how):
            return ["run", "--name", names[how], "--", PYTHON, "-BSc", READER]

        def begin(how):
            with open(path) as file, subprocess.Popen([PERDURE, *run(how)], stdin=file,
                                                      stdout=subprocess.PIPE) as first:
                for _ in range(10):
                    first.stdout.readline()
                first.kill()

        def take_up(how):
            verb, with_file = again[how]
            with open(path if with_file else os.devnull) as file:
                status, output, _ = self.command(
                    *(run(how) if verb == "run" else [verb, names[how]]), stdin=file, timeout=25)
            self.note("input-resumed", how=how, status=status, read=output.split()[-1:],
                      right=[hashlib.sha1(path.read_bytes()).hexdigest()])
            self.load.end(names[how])

        self.settle()
        together(begin, again)
        self.cycle(self.nodes, 0)
        together(take_up, again)

    def renamed_folder(self):
        case = self.case()
        name = self.client("worker", case)
        self.start(name)
        self.start(self.client("mover", case))
        self.crash()
        self.load.cue(name)
        self.load.expect(name)

    # Timeouts, and what the operator is told

    def restart_ledger(self) -> None:
        self.books.stop("ledger-0")
        self.books.release()

    def names_away(self):
        """A server restarts at once, while the name service is frozen or off."""
        self.settle()
        frozen, hosts = self.rng.random() < 0.5, self.nodes[:3]
        for node in hosts:
            part = f"names-{node.number}"
            node.running[part].send_signal(signal.SIGSTOP) if frozen else node.stop(part)
        self.restart_ledger()
        self.wait(6, 7)
        for node in hosts:
            node.running[f"names-{node.number}"].send_signal(
                signal.SIGCONT) if frozen else node.release()

    def flap_link(self):
        self.settle()
        pairs = both_ways(self.pick(self.nodes, 2), self.all)
        for _ in range(9):
            self.world.cut(pairs)
            self.wait(0.2, 0.9)
            self.world.cut([])
            self.wait(0.1, 0.5)

    def server_away(self):
        self.settle()
        off(self.books)
        since = time.time()
        self.wait(11, 12)
        self.load.ask_health()
        self.note("away", since=since)
        on(self.books)

    def stall_long(self, machines):
        self.settle()
        together(lambda machine: machine.disk.stall(True), machines)
        self.wait(11, 12)
        self.load.ask_health()
        together(lambda machine: machine.disk.stall(False), machines)

    def stall_server_long(self):
        self.stall_long([self.books])

    def stall_nodes_long(self):
        self.stall_long(self.pick(self.nodes, self.rng.randint(2, 5)))

    # Overload

    def slow_disks(self):
        """Each node's disk takes 16 MiB/s: enough for a checkpoint of every process in about 10
        s."""
        if not CGROUP:
            return
        hogs = [f"hog-{self.case()}-0" for _ in range(5)]
        together(self.start, hogs)
        self.whole()
        self.settle()
        since = time.time()
        together(lambda node: node.disk.throttle(16), self.nodes)
        self.wait(40, 42)
        self.note("slowed", since=since)
        together(lambda node: node.disk.throttle(0), self.nodes)
        for name in hogs:
            self.load.cue(name)
        self.settle()
        together(self.load.expect, hogs)

    def full_of_output(self):
        """One process writes output until the nodes' disks are full. Perdure's own commands must
        then free them."""
        name = f"flood-{self.case()}-0"
        self.whole()
        self.settle()
        self.start(name)
        together(lambda node: node.disk.fill(leave_mib=200), self.nodes)
        self.load.cue(name)
        deadline = time.time() + 60

        def full():
            return sum(node.disk.free_mib() < 8 for node in self.nodes) >= 2

        while not (tested := full()
                   or self.load.reaches(name, patience=0.2)) and time.time() < deadline:
            pass  # It may also be stopped before the disks are full.
        if not tested:  # It is made to wait, so another program takes the rest.
            together(lambda node: node.disk.fill(), self.nodes)
            tested = full()
        self.wait(2, 3)
        free = [node.disk.free_mib() for node in self.nodes]
        said = self.load.end(name)
        if said[0] != -1:
            said = self.command("rm", "--purge", name, timeout=20)
        self.note("freed", promise="full-node",
                  what=f"`kill` and `rm --purge` with {free} MiB free", said=said, tested=tested)
        if said[0] == 0 and tested:
            self.settle("full-node", 40)
        together(lambda node: node.disk.make_room(), self.nodes)
        if said[0] != 0:
            self.settle()
            self.load.end(name)
            self.command("rm", "--purge", name)

    def full_of_messages(self):
        """Messages fill a queue server's disk. Taking them out must work, also after a restart."""
        queue = ("--server", "queue-2", self.case())
        self.insist("queue", "enqueue", *queue, "first")
        self.annex.disk.fill(leave_mib=12)
        for size in (400_000, 20_000, 500):
            for _ in range(200):
                if status := self.command("queue", "enqueue", *queue, "-", text="x" * size,
                                          timeout=1.5)[0]:
                    break
        refused = status == 1
        for what in ("`queue dequeue`", "`queue dequeue` after a restart"):
            free, said = self.annex.disk.free_mib(), self.command("queue", "dequeue", *queue,
                                                                  timeout=12)
            self.note("freed", promise="full-server", what=f"{what} with {free} MiB free",
                      said=[said[0], "", said[2]], tested=free < 8 or refused)
            if said[0]:
                break
            self.annex.stop("queue-2")
            self.annex.release()
        self.annex.disk.make_room()

    def neighbour(self, role):
        name = f"{role}-{self.case()}-0"
        self.settle()
        since = time.time()
        self.start(name, promise="neighbours", patience=45)
        self.note("neighbour", name=name, since=since)
        self.settle("neighbours", 45)

    def big_fork(self):
        self.neighbour("forker")

    def big_map(self):
        self.neighbour("mapper")

    # Maintenance

    def upgrade(self):
        for _ in range(2):
            self.load.release += 1
            words = [
                "upgrade", "relay-*", "--env", f"RELEASE={self.load.release}", "--bundle",
                self.world.out / "app", "--watch", 1, "--", *self.load.program]
            if self.amid_crash(*words)[0]:
                self.insist(*words, promise="upgrades")
            self.note("upgraded", release=self.load.release)
            self.settle("upgrades")

    def failed_upgrade(self):
        self.settle()
        since = time.time()
        said = self.amid_crash("upgrade", "relay-*", "--watch", 120, "--", "/bin/false")
        self.insist("upgrade", "relay-*", "--cancel", promise="upgrade-undone")
        self.settle("upgrade-undone")
        self.note("upgrade-failed", since=since, said=said)

    def drain(self):
        """A crash is aimed at the command. Then the drained node restarts, perhaps with a new
        disk."""
        self.whole()
        [node] = self.pick(self.nodes)
        self.amid_crash("drain", node.parts[0], timeout=20)
        self.whole()
        self.insist("drain", node.parts[0], promise="drains")
        since = time.time()
        self.wait(1.5, 2)
        self.whole()
        off(node)
        if self.rng.random() < 0.5:
            node.disk.blank()
        on(node)
        self.whole()
        self.wait(7, 8)  # Long enough for shards to be sent home.
        self.note("drained", host=node.host, since=since)
        self.insist("undrain", node.parts[0], promise="drains")

    def rotate_key(self):
        outsider = self.world.memory / self.case()
        outsider.mkdir()
        for name in ("site.toml", "key"):
            shutil.copy(self.world.site / name, outsider)
        struck = self.rng.choice(["add", "use", "retire"])
        self.settle()
        for step in ("add", "use", "retire"):
            if step != struck or self.amid_crash("key", step, timeout=30)[0]:
                self.insist("key", step, promise="keys")
        self.settle("keys")
        read = ("ledger", "balance", "--server", "ledger-0", "--dir", outsider, "bank")
        with_old = self.command(*read, timeout=3)
        shutil.copy(self.world.site / "key", outsider)
        self.insist(*read, promise="keys")
        self.note("old-key", said=with_old)
