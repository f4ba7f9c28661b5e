"""A site of small machines. Each has a network namespace, and a disk that can lose power or
stall."""

import contextlib
import fcntl
import glob
import json
import os
import pwd
import re
import secrets
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import namedtuple
from pathlib import Path
from typing import Any

PREFIX = Path(os.environ.get("PERDURE_PREFIX", "/usr/local")).resolve()
PERDURE = str(PREFIX / "bin/perdure")
DISK_MIB = int(os.environ.get("CHECK_DISK_MIB", 4000))
CGROUP = os.environ.get("CHECK_CGROUP")
HUB = "192.0.2.254"
PATIENCE = 90
LAYOUT = {
    **{f"n{i}": [f"node-{i}", f"names-{i}", f"etcd-{i}", f"coordinator-{i}"]
       for i in range(3)},
    "n3": ["node-3"],
    "n4": ["node-4"],
    "files": ["storage-0"],
    "books": ["ledger-0", "queue-0"],
    "front": ["ledger-1", "queue-1", "proxy-0"],
    "pg": ["postgres"],
    "redis": ["redis"],
    "scratch": ["storage-1", "ledger-2"],  # Its data is thrown away now and then.
    # For the trials, so that what they destroy hides nothing else.
    "annex": ["storage-2", "ledger-3", "queue-2"], }
FREEZE, THAW, SHUTDOWN, LOG_FLUSH, NO_LOG_FLUSH = 0xC0045877, 0xC0045878, 0x8004587D, 1, 2
Said = namedtuple("Said", "status output errors")


class Stuck(Exception):
    """The site has missed a deadline, and so broken that promise."""

    def __init__(self, promise, what):
        super().__init__(what)
        self.promise = promise


def sh(*words, **options):
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True,
                          **options).stdout


def postgres_tool(name):
    return (sorted(glob.glob(f"/usr/lib/postgresql/*/bin/{name}")) or [shutil.which(name)])[-1]


def fill(folder, leave=0):
    with open(folder / "filler", "ab") as filler:
        step, end = 1 << 28, 0
        while step >= 4096:
            try:
                os.posix_fallocate(filler.fileno(), end, step)
                end += step
            except OSError:
                step //= 4
        if leave:
            filler.truncate(max(end - leave, 0))


def all_stop(pids):
    """Whether every thread of those processes has stopped or ended, within a second."""
    deadline = time.time() + 1
    for stat in (path for pid in pids for path in glob.glob(f"/proc/{pid}/task/*/stat")):
        with contextlib.suppress(OSError, IndexError):
            while Path(stat).read_text().rsplit(")")[-1].split()[0] not in "TtZX":
                if time.time() > deadline:
                    return False
                time.sleep(0.001)
    return True


def control_loop_mount(folder, *requests, argument=0):
    """Ioctls on a file system, which must be a loop mount at exactly that folder."""
    fd = os.open(folder, os.O_RDONLY)
    try:
        if os.major(os.fstat(fd).st_dev) != 7 or os.fstat(fd).st_dev == os.stat(
                folder.parent).st_dev:
            raise RuntimeError(f"{folder} is not a loop mount of ours")
        for request in requests:
            fcntl.ioctl(fd, request, struct.pack("I", argument))
    finally:
        os.close(fd)


def unmount(folder):
    for _ in range(300):
        if subprocess.run(["umount", folder], stderr=subprocess.DEVNULL).returncode == 0:
            return
        time.sleep(0.05)
    raise RuntimeError(f"{folder} stays busy")


class Disk:
    """ext4 on an image that lies on a second ext4. Freezing that one stalls the first one's I/O."""

    def __init__(self, folder, shelf, options):
        self.folder, self.shelf, self.image, self.stalled = folder, shelf, shelf / "now.img", False
        self.options, self.throttled = options, None
        self.failed, self.keeps_journal = False, False
        folder.mkdir()
        shelf.mkdir()
        self._format(f"{shelf}.img", f"{3 * DISK_MIB}M", "-O", "^has_journal")
        self._mount_shelf()
        self.blank()
        self.mount()

    def _mount_shelf(self):
        sh("mount", "-o", "loop,noinit_itable,discard", f"{self.shelf}.img", self.shelf)

    @staticmethod
    def _format(image, size, *options):
        sh("truncate", "-s", size, image)
        sh("mkfs.ext4", "-qF", "-m0", "-b4096", "-E", "lazy_itable_init=1,lazy_journal_init=1",
           *options, image)

    def blank(self):
        self.image.unlink(missing_ok=True)
        self._format(self.image, f"{DISK_MIB}M")

    def mount(self):
        sh("mount", "-o", "loop,noinit_itable,noatime,commit=30" + self.options, self.image,
           self.folder)

    def lose_power(self):
        """Drops all that was not synced. With `keeps_journal`, names and sizes stay."""
        with contextlib.suppress(OSError):  # It has failed already.
            control_loop_mount(self.folder, SHUTDOWN,
                               argument=LOG_FLUSH if self.keeps_journal else NO_LOG_FLUSH)

    def fail_in_sync(self):
        """The device stalls, and then fails all that waits and all that follows, until `unmount`.
        It keeps each write that it has completed, since its shelf is shut down while frozen. Gives
        whether a write was waiting at the device, where little but a sync sends one."""
        device = os.stat(self.folder).st_dev
        in_flight = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/inflight")
        self.stall(True)
        deadline, caught = time.time() + 3, False
        while not caught and time.time() < deadline:
            time.sleep(0.02)
            caught = int(in_flight.read_text().split()[1]) > 0
        control_loop_mount(self.shelf, SHUTDOWN, THAW, argument=NO_LOG_FLUSH)
        self.stalled, self.failed = False, True
        return caught

    def unmount(self):
        unmount(self.folder)
        if self.failed:
            unmount(self.shelf)
            self._mount_shelf()
            self.failed = False

    def stall(self, on):
        if on != self.stalled:
            control_loop_mount(self.shelf, FREEZE if on else THAW)
            self.stalled = on

    def snapshot(self):
        control_loop_mount(self.folder, FREEZE)
        try:
            sh("cp", "--sparse=always", self.image, self.shelf / "old.img")
        finally:
            control_loop_mount(self.folder, THAW)

    def throttle(self, mib_s):
        """Limits the rate of its writes. 0 lifts the limit."""
        if mib_s:
            self.throttled = os.stat(self.folder).st_dev
        if self.throttled:
            Path(CGROUP, "blkio.throttle.write_bps_device").write_text(
                f"{os.major(self.throttled)}:{os.minor(self.throttled)} {mib_s << 20}")

    @contextlib.contextmanager
    def bad_block(self, path):
        """Writes to that file's first block fail, since the image has a hole there and its shelf is
        full."""
        sh("sync", "-f", self.folder)
        block = int(re.search(r"^ *0:[^:]*: *(\d+)", sh("filefrag", "-v", path), re.M)[1])
        sh("fallocate", "-l", f"{DISK_MIB}M", self.image)
        sh("fallocate", "-p", "-o", block * 4096, "-l", 4096, self.image)
        try:
            fill(self.shelf)
            yield
        finally:
            (self.shelf / "filler").unlink()

    def free_mib(self):
        return shutil.disk_usage(self.folder).free >> 20

    def fill(self, leave_mib=0):
        fill(self.folder, leave_mib << 20)

    def make_room(self):
        (self.folder / "filler").unlink(missing_ok=True)
        sh("sync", "-f", self.folder)  # Or a power cut would bring it back.


class Machine:

    def __init__(self, world, number, name, parts):
        self.world, self.number, self.name, self.parts = world, number, name, parts
        self.host, self.rack = f"192.0.2.{number + 1}", number % 5
        self.disk = Disk(world.site / name, world.memory / name, ",discard" * (name[0] == "n"))
        self.lock, self.running, self.started = threading.RLock(), {}, {}
        self.holder, self.supervised, self.probe = None, False, None
        # Parts that are not to be started; a command that starts each part.
        self.held, self.wrapper = set(), []

    def plug_in(self):
        """A new namespace at each boot, so that peers are left with half-open connections."""
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"],
                                       start_new_session=True)
        while self._namespace(self.holder.pid) == self._namespace("self"):
            time.sleep(0.002)
        sh(
            "ip", "-batch", "-", input=f"link add {self.name} type veth peer name eth0 address "
            f"02:00:00:00:00:{self.number + 1:02x} netns {self.holder.pid}\n"
            f"link set {self.name} master hub up\n")
        sh(*self.enter(), "ip", "-batch", "-",
           input=f"addr add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")

    @staticmethod
    def _namespace(pid):
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{pid}/ns/net")

    def enter(self):
        return ["nsenter", "-t", str(self.holder.pid), "-n"]

    def command(self, part):
        kind, data = part.split("-")[0], str(self.disk.folder / "db")
        if kind == "postgres":
            return [
                *self.world.as_nobody,
                postgres_tool("postgres"), "-D", data, "-h", self.host, "-k", "", "-c",
                "dynamic_shared_memory_type=sysv", "-c", "shared_buffers=32MB", "-c",
                "max_wal_size=128MB"]
        if kind == "redis":
            return [
                "redis-server", "--bind", self.host, "--protected-mode", "no", "--dir",
                str(self.disk.folder), "--appendonly", "yes", "--appendfsync", "always", "--save",
                "", "--auto-aof-rewrite-min-size", "2mb"]
        verb = ["serve", kind] if kind in ("storage", "queue", "ledger", "proxy") else [kind]
        return [PERDURE, *verb, "--site", str(self.world.site / "site.toml"), "--name", part]

    def supervise(self):
        """As systemd does: a part that has ended is started again, at most once a second."""
        with self.lock:
            for part in self.parts if self.supervised else ():
                old = self.running.get(part)
                if part in self.held or old and (old.poll() is None
                                                 or time.time() < self.started[part] + 1):
                    continue
                if old and old.returncode != -signal.SIGKILL:
                    self.world.note("part-exit", part=part, status=old.returncode)
                with open(self.world.out / "logs" / part, "a") as log:
                    print(f"==== start at {time.time():.3f}", file=log, flush=True)
                    self.running[part] = subprocess.Popen(
                        self.enter() + self.wrapper + self.command(part), stdout=log, stderr=log,
                        stdin=subprocess.DEVNULL, start_new_session=True, cwd="/",
                        env=self.world.environment())
                self.started[part] = time.time()

    def stop(self, part, number=signal.SIGKILL, *options):
        """Ends one part and keeps it down, until `release`. With no signal, `perdure down` does
        it, with those options."""
        with self.lock:
            self.held.add(part)
        if number:
            self.running[part].send_signal(number)
        else:
            self.world.command("down", "--only", part, *options, on=self)
        try:
            self.running[part].wait(30)
        except subprocess.TimeoutExpired:
            raise Stuck("progress", f"{part} has not stopped after 30 s") from None

    def release(self):
        with self.lock:
            self.started.update(dict.fromkeys(self.held, 0))
            self.held.clear()
            self.supervise()

    @staticmethod
    def descendants(*roots):
        found, parents = set(roots), {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError, IndexError):
                parents[pid] = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[1])
        while more := {pid for pid, parent in parents.items() if parent in found} - found:
            found |= more
        return found - set(roots)

    def signal_all(self, number):
        """Signals all that was started on this machine. /proc shows only the check's own
        processes."""
        mine = self._namespace(self.holder.pid)
        found = {
            int(pid)
            for pid in os.listdir("/proc")
            if pid.isdigit() and self._namespace(pid) == mine} - {self.holder.pid}
        found |= self.descendants(*found)
        for pid in sorted(found):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return found

    def fail_disk_between_syncs(self):
        """ext4 may report success for a sync that its shutdown overtakes, and so lose a confirmed
        write. A disk that fails does not, so every thread stands still at that instant."""
        while not all_stop(self.signal_all(signal.SIGSTOP)):  # One may wait for a stopped child.
            self.signal_all(signal.SIGCONT)
            time.sleep(0.05)
        self.disk.lose_power()
        self.signal_all(signal.SIGCONT)

    def power_off(self):
        with self.lock:
            if not self.holder:
                return
            self.supervised = False
            self.world.note("off", machine=self.name)
            sh("ip", "link", "set", self.name, "down")
            self.signal_all(signal.SIGKILL)
            if self.disk.stalled:
                threading.Timer(0.05, self.disk.stall, [False]).start()
            else:
                with contextlib.suppress(OSError):
                    self.probe = self.disk.folder / f"probe-{time.time_ns()}"
                    self.probe.write_text("never synced")
            self.disk.lose_power()
            while self.signal_all(signal.SIGKILL) or self.disk.stalled:
                time.sleep(0.02)
            for process in self.running.values():
                process.wait()
            self.running = {}
            sh("ip", "link", "del", self.name)
            self.holder.kill()
            self.holder.wait()
            self.holder = None
            self.disk.unmount()

    def power_on(self, start=True):
        with self.lock:
            if not self.holder:
                self.disk.mount()
                if self.probe:
                    self.world.note("boot", machine=self.name, lost=not self.probe.exists()
                                    or not self.probe.read_text())
                    self.probe = None
                if self.name == "pg":
                    (self.disk.folder / "db/postmaster.pid").unlink(missing_ok=True)
                self.plug_in()
            self.supervised = start
            self.supervise()
            self.world.note("on", machine=self.name)


class Site:
    """Gives commands to the site in the folder `site`."""

    program = PERDURE

    def environment(self):
        return {**os.environ, "PERDURE_DIR": str(self.site)}

    def command(self, *words, timeout=30, on=None, text=None, stdin=subprocess.DEVNULL):
        """Runs `perdure`, and gives its status, output and errors. The status is -1 if it took too
        long."""
        run = subprocess.Popen([*(on.enter() if on else []), self.program, *map(str, words)],
                               encoding="latin-1", env=self.environment(),
                               stdin=subprocess.PIPE if text else stdin, stdout=subprocess.PIPE,
                               stderr=subprocess.PIPE)
        try:
            output, errors = run.communicate(text, timeout)
            return Said(run.returncode, output, errors)
        except subprocess.TimeoutExpired:
            run.kill()  # It is not waited for, since a stalled disk may hold it.
            return Said(-1, "", f"no answer in {timeout:.0f} s")

    def insist(self, *words, promise="progress", patience=PATIENCE, **options):
        """Repeats a command until it succeeds, and gives its output."""
        deadline = time.time() + patience
        while time.time() < deadline:
            status, output, errors = self.command(*words, **options)
            if status == 0:
                return output
            time.sleep(0.5)
        raise Stuck(
            promise,
            f"`perdure {' '.join(map(str, words[:4]))}` has failed for {patience} s: {errors}")

    def all_processes(self, *names: str) -> list[dict[str, Any]]:
        """`ps` leaves out a shard that is between two owners, and says so. This waits for it."""
        deadline = time.time() + PATIENCE
        while (listing := json.loads(self.insist("ps", "--json", *names)))["shards_missing"]:
            self.note("partial-ps", shards_missing=listing["shards_missing"],
                      names=[one["name"] for one in listing["processes"]])
            if time.time() > deadline:
                raise Stuck("progress", f"`perdure ps` has missed shards for {PATIENCE} s")
            time.sleep(0.05)
        return listing["processes"]


class World(Site):

    def __init__(self, out, note):
        self._prepare(out, note)
        nobody = pwd.getpwnam("nobody")
        self.as_nobody = [
            "setpriv", f"--reuid={nobody.pw_uid}", f"--regid={nobody.pw_gid}", "--clear-groups"]
        self.machines = {
            name: Machine(self, number, name, LAYOUT[name])
            for number, name in enumerate(LAYOUT)}
        self.nodes = [self.machines[f"n{i}"] for i in range(5)]
        self.postgres = f"postgresql://check@{self.machines['pg'].host}/postgres?sslmode=disable"
        data = self.machines["pg"].disk.folder / "db"
        data.mkdir()
        os.chown(data, nobody.pw_uid, nobody.pw_gid)
        sh(*self.as_nobody, postgres_tool("initdb"), "-D", data, "-U", "check", "-E", "UTF8", "-A",
           "trust", "--no-locale", "--no-sync", cwd="/")
        (data / "pg_hba.conf").write_text("host all all 192.0.2.0/24 trust\n")
        sh("sync", "-f", data)
        self.new_key()
        self.describe()
        for machine in self.machines.values():
            machine.plug_in()
            machine.power_on()
        threading.Thread(target=self._supervise, daemon=True).start()

    def _prepare(self, out, note):
        self.out, self.note, self.memory, self.site = out, note, out / "memory", out / "memory/site"
        (out / "logs").mkdir()
        self.memory.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=20G,mode=755", "check", self.memory)
        # So that no part's own mount namespace keeps a disk mounted.
        sh("mount", "--make-shared", self.memory)
        if CGROUP:
            Path(CGROUP, "cgroup.procs").write_text("0")
        self.site.mkdir()
        sh(
            "ip", "-batch", "-",
            input="link set lo up\nlink add hub address 02:00:00:00:00:fe type bridge\n"
            f"addr add {HUB}/24 dev hub\nlink set hub up\n")

    def new_key(self):
        (self.site / "key").touch(0o600)
        (self.site / "key").write_text(secrets.token_hex(32) + "\n")

    def write_site_file(self, settings, machines, more=lambda machine: "", tables=""):
        (draft := self.site / "site.new").touch(0o600)
        draft.write_text(f'version = 1\nkey = "key"\n{settings}\n' + "".join(
            f'[[machine]]\nname = "{m.name}"\nrack = "rack-{m.rack}"\nhost = "{m.host}"\n'
            f'port = 11000\ndir = "{m.name}"\nparts = {m.parts}\n{more(m)}'
            for m in machines) + tables)
        draft.rename(self.site / "site.toml")

    def describe(self):
        self.write_site_file(
            "shards = 10\nrepair_after_s = 8\nbalance_after_s = 5\npinned = true",
            [m for m in self.machines.values() if m.name not in ("pg", "redis")],
            tables=f'[postgres]\nledger-1 = "{self.postgres}"\n'
            f'[proxies]\nproxy-0 = "{self.postgres}"\n'
            f'[redis]\nqueue-1 = "redis://{self.machines["redis"].host}:6379/0"\n')
        os.environ["PERDURE_DIR"] = str(self.site)

    def _supervise(self):
        while machines := list(self.machines.values()):
            for machine in machines:
                if machine.lock.acquire(blocking=False):
                    machine.supervise()
                    machine.lock.release()
            time.sleep(0.1)

    def cut(self, pairs, percent=100, mute=(), unheard=()):
        """Drops what the first of each pair sends to the second, what `mute` nodes answer to
        commands, and what `unheard` machines tell the name service."""
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = "".join(f"ip saddr {a.host} ip daddr {b.host} {chance} drop\n" for a, b in pairs)
        rules += "".join(f"ip saddr {machine.host} tcp dport 11001 drop\n" for machine in unheard)
        answers = "".join(f"ip saddr {machine.host} tcp sport 11000 drop\n" for machine in mute)
        sh(
            "nft", "-f", "-",
            input="add table bridge cuts\ndelete table bridge cuts\ntable bridge cuts {\n"
            f"chain cuts {{\ntype filter hook forward priority 0\n{rules}}}\n"
            f"chain answers {{\ntype filter hook input priority 0\n{answers}}}\n}}\n")

    def mend(self):
        """Ends every fault that a stuck site has left in place, but for power cuts."""
        self.cut([])
        for machine in self.machines.values():
            machine.held, machine.wrapper = set(), []
            machine.disk.stall(False)
            machine.disk.throttle(0)
            if machine.holder:
                machine.disk.make_room()

    def close(self):
        for machine in self.machines.values():
            machine.supervised = False
            machine.disk.stall(False)
            machine.disk.throttle(0)
        for machine in self.machines.values():
            machine.power_off()


class SmallSite(World):
    """A second site on the same network, for a fault that may destroy a whole site. It lasts for
    one turn."""

    def __init__(self, world, name, nodes, servers, is_pinned):
        self.is_pinned = is_pinned
        self.out, self.memory = world.out / "logs" / name, world.memory / name
        self.site, self.machines = self.memory / "site", {}
        self.note = lambda kind, **fields: world.note(f"small-{kind}", site=name, **fields)
        (self.out / "logs").mkdir(parents=True)
        self.site.mkdir(parents=True)
        self.nodes = [
            self.add(f"n{i}-small", LAYOUT.get(f"n{i}", [f"node-{i}"]), i) for i in range(nodes)]
        self.servers = self.add("servers-small", servers, 0) if servers else None
        self.new_key()
        self.describe()
        threading.Thread(target=self._supervise, daemon=True).start()

    def add(self, name, parts, rack):
        machine = Machine(self, 100 + len(self.machines), name, list(parts))
        machine.rack = rack
        machine.plug_in()
        self.machines[name] = machine
        return machine

    def describe(self):
        self.write_site_file("shards = 6" + "\npinned = true" * self.is_pinned,
                             self.machines.values())

    def shards_have(self, patience, fits=lambda shard: shard["state"] == "ok"):
        """Whether every shard is `ok`, or fits, within that time."""
        deadline = time.time() + patience
        while (left := deadline - time.time()) > 0:
            status, text, _ = self.command("shard", "list", *["--all"] * (not self.is_pinned),
                                           "--json", timeout=min(left + 1, 10))
            if status == 0 and all(map(fits, json.loads(text)["shards"])):
                return True
            time.sleep(0.2)
        return False

    def close(self):
        super().close()
        machines, self.machines = self.machines, {}
        for machine in machines.values():
            sh("umount", "--lazy", machine.disk.shelf)
        shutil.rmtree(self.memory, ignore_errors=True)
