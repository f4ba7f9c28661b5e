"""A default site of small machines, one for each rack. Each has a network namespace, and an ext4
disk that can stall or lose power. It all lives in private mount, network and PID namespaces, so
only its own processes can be seen or signalled. Needs root."""
import os
import sys

if not os.environ.get("PROMISES_INSIDE"):
    os.execvpe(
        "unshare",
        [
            "unshare",
            "-m",
            "-n",
            "-p",
            "-f",
            "--kill-child=TERM",
            "--mount-proc",
            sys.executable,
            "-B",
            *sys.argv,
        ],
        {**os.environ, "PROMISES_INSIDE": "1"},
    )
import atexit
import contextlib
import fcntl
import glob
import json
import secrets
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
import traceback

import evidence

if os.getpid() == 1:  # It only reaps, and passes on the status.
    if child := os.fork():
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: os.kill(child, signal.SIGTERM))
        while (ended := os.wait())[0] != child:
            pass
        os._exit(code if (code := os.waitstatus_to_exitcode(ended[1])) >= 0 else 2)

PERDURE, PREFIX = os.environ["PERDURE"], os.environ["PERDURE_PREFIX"]
CONTROL = os.environ.get("CONTROL") == "1"
PYTHON = shutil.which("python3", path=os.defpath)
LIBRARY = [
    "--bundle",
    PREFIX + "/lib/python3/dist-packages",
    "-e",
    f"PYTHONPATH={PREFIX}/lib/python3/dist-packages",
]
FREEZE, THAW, SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
TMP = tempfile.mkdtemp(prefix="site-")
LOGS = os.environ.get("LOGS", TMP + "/logs")
HUB = "10.9.0.254"
machines, began, result = [], time.time(), ["SET-UP FAILED: the script was stopped early"]
on_exit = [lambda part, status: None]


def sh(*words, **options):
    return subprocess.run(
        list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout


def say(*words):
    print(f"[{time.time() - began:6.1f}]", *words, flush=True)


def until(test, limit=30, step=0.2):
    end = time.time() + limit
    while not (value := test()) and time.time() < end:
        time.sleep(step)
    return value


def end(code, text):
    result[0] = ["PASS: ", "FAIL: ", "SET-UP FAILED: "][code] + " ".join(text.split())
    if code:
        evidence.keep(TMP, "operator")
    tidy()
    os._exit(code)


def verdict(right, text):
    end(0 if right else 1, text)


def unable(text):
    end(2, text)


def loop_ioctl(folder, request, argument=0):
    fd = os.open(folder, os.O_RDONLY)
    try:
        if (
            os.major(os.fstat(fd).st_dev) != 7
            or os.fstat(fd).st_dev == os.stat(os.path.dirname(folder)).st_dev
        ):
            raise RuntimeError(f"{folder} is not a loop mount of ours")
        fcntl.ioctl(fd, request, struct.pack("I", argument))
    finally:
        os.close(fd)


def make_disk(image, size, *options):
    with contextlib.suppress(FileNotFoundError):
        os.unlink(image)
    sh("truncate", "-s", size, image)
    sh(
        "mkfs.ext4",
        "-qF",
        "-m0",
        "-b4096",
        "-E",
        "lazy_itable_init=1,lazy_journal_init=1",
        *options,
        image,
    )


def namespace(pid):
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/net")


def stat(path):
    with contextlib.suppress(OSError), open(path) as file:
        return file.read().rsplit(")")[-1].split()
    return []


class Machine:
    uptime, wrapper = (
        None,
        [],
    )  # If set: what gives its monotonic clock at each boot, and a command that starts each part.

    def __init__(self, n, parts, rack):
        self.n, self.name, self.parts, self.rack, self.host = (
            n,
            f"m{n}",
            parts,
            rack,
            f"10.9.0.{10 + n}",
        )
        self.node, self.folder, self.shelf = f"node-{n}", f"{TMP}/m{n}", f"{TMP}/shelf{n}"
        self.image, self.lock = self.shelf + "/now.img", threading.RLock()
        (
            self.running,
            self.started,
            self.held,
            self.holder,
            self.stalled,
            self.supervised,
            self.frozen,
        ) = ({}, {}, set(), None, False, False, False)
        os.mkdir(self.folder), os.mkdir(self.shelf)
        make_disk(self.shelf + ".img", "9G", "-O", "^has_journal")
        sh("mount", "-o", "loop,noinit_itable,discard", self.shelf + ".img", self.shelf)
        self.wipe()

    def __repr__(self):
        return self.name

    def wipe(self):
        make_disk(self.image, "4G")

    def stall(self, on):
        """While the file system below its image is frozen, every write to this disk waits."""
        if on != self.stalled:
            self.stalled = on
            loop_ioctl(self.shelf, FREEZE if on else THAW)

    def enter(self):
        return [
            "nsenter",
            "-t",
            str(self.holder.pid),
            "-n",
            *[f"--time=/proc/{self.holder.pid}/ns/time_for_children"] * bool(self.uptime),
            *self.wrapper,
        ]

    def supervise(self):
        """As systemd does: a part that has failed is started again, at most once a second."""
        with self.lock:
            for part in self.parts if self.supervised and not self.frozen else ():
                old, kind = self.running.get(part), part.split("-")[0]
                server = kind in ("storage", "queue", "ledger")
                if (
                    part in self.held
                    or old
                    and (
                        old.poll() is None
                        or server
                        and old.returncode == 0
                        or time.time() < self.started[part] + 1
                    )
                ):
                    continue
                if old and old.returncode not in (0, -signal.SIGKILL):
                    on_exit[0](part, old.returncode)
                if old and kind == "etcd":  # Its keeper may have started another.
                    for pid in self.processes("--name\0" + part, "--name=" + part):
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(pid, signal.SIGKILL)
                with open(f"{LOGS}/{part}", "a") as log:
                    print(f"==== start at {time.time():.3f}", file=log, flush=True)
                    self.running[part] = subprocess.Popen(
                        [
                            *self.enter(),
                            PERDURE,
                            *["serve"] * server,
                            kind,
                            "--site",
                            self.folder + "/site.toml",
                            "--name",
                            part,
                        ],
                        stdout=log,
                        stderr=log,
                        stdin=subprocess.DEVNULL,
                        start_new_session=True,
                        cwd="/",
                    )
                self.started[part] = time.time()

    def signal(self, part, number):
        if part in self.running:
            self.running[part].send_signal(number)

    def hold(self, part):
        """Kills one part, and keeps it down until `release`."""
        with self.lock:
            self.held.add(part)
            self.signal(part, signal.SIGKILL)

    def release(self):
        self.held.clear()

    def pids(self):
        if not self.holder:
            return set()
        mine, every = namespace(self.holder.pid), [
            int(p) for p in os.listdir("/proc") if p.isdigit()
        ]
        found = {p for p in every if namespace(p) == mine} - {self.holder.pid}
        parents = {p: int(s[1]) for p in every if (s := stat(f"/proc/{p}/stat")) and s[0] != "Z"}
        while more := {p for p, parent in parents.items() if parent in found} - found:
            found |= more
        return found

    def server_hosts(self):
        return self.processes("serve\0copies")

    def processes(self, *texts):
        found = []
        for pid in self.pids():
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as file:
                found += [pid] * any(map(file.read().__contains__, texts))
        return found

    def signal_all(self, number):
        for pid in sorted(found := self.pids()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return found

    def freeze(self, on):
        self.frozen = on
        self.signal_all(signal.SIGSTOP if on else signal.SIGCONT)

    def unplug(self):
        with self.lock:
            if self.holder and self.supervised:
                self.supervised = self.frozen = False
                sh("ip", "link", "set", self.name, "down")
                self.signal_all(signal.SIGKILL)

    def power_off(self):
        """Peers hear nothing, and all that was not synced is lost."""
        with self.lock:
            if not self.holder:
                return
            self.unplug()
            self.stall(False)
            self.save_logs()
            loop_ioctl(self.folder, SHUTDOWN, 2)
            while self.signal_all(signal.SIGKILL):
                time.sleep(0.02)
            for process in self.running.values():
                process.wait()
            sh("ip", "link", "del", self.name)
            self.holder.kill(), self.holder.wait()
            self.running, self.holder = {}, None
            if not until(
                lambda: subprocess.run(
                    ["umount", self.folder], stderr=subprocess.DEVNULL
                ).returncode
                == 0,
                20,
                0.05,
            ):
                raise RuntimeError(f"{self.folder} stays busy")

    def save_logs(self):
        with contextlib.suppress(OSError), open(
            f"{self.folder}/{self.node}/servers.log", "rb"
        ) as log, open(f"{LOGS}/servers-{self.n}", "ab") as kept:
            log.seek(self.log_from)
            kept.write(log.read())
            self.log_from = log.tell()

    def power_on(self):
        with self.lock:
            if self.holder:
                return
            sh("mount", "-o", "loop,noinit_itable,noatime,discard", self.image, self.folder)
            if not os.path.exists(self.folder + "/key"):
                for name in ("site.toml", "key"):
                    shutil.copy(f"{TMP}/operator/{name}", self.folder)
                sh("sync", "-f", self.folder)
            log = f"{self.folder}/{self.node}/servers.log"
            self.log_from = os.path.getsize(log) if os.path.exists(log) else 0
            shift = self.uptime and str(int(self.uptime() - time.monotonic()))
            self.holder = subprocess.Popen(
                [
                    "unshare",
                    "--net",
                    *(["-T", "--monotonic", shift, "--boottime", shift] if shift else []),
                    "sleep",
                    "infinity",
                ],
                start_new_session=True,
            )
            until(lambda: os.readlink(f"/proc/{self.holder.pid}/exe").endswith("sleep"), 10, 0.002)
            sh(
                "ip",
                "-batch",
                "-",
                input=f"link add {self.name} type veth peer name eth0 address 02:00:00:00:00:{self.n + 1:02x} netns {self.holder.pid}\nlink set {self.name} master hub up\n",
            )
            sh(
                *self.enter(),
                "ip",
                "-batch",
                "-",
                input=f"addr add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n",
            )
            self.supervised = True
            self.supervise()


def perdure(*words, timeout=30, on=None, text=None, check=False):
    """A command from the operator's own machine, or on that one. Its status is 124 if it takes too long."""
    run = subprocess.Popen(
        [*(on.enter() if on else []), PERDURE, *map(str, words)],
        encoding="latin-1",
        cwd="/",
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        stdin=subprocess.DEVNULL if text is None else subprocess.PIPE,
        env={**os.environ, "PERDURE_DIR": on.folder if on else TMP + "/operator"},
    )
    try:
        output, errors = run.communicate(text, timeout)
        done = subprocess.CompletedProcess(words, run.returncode, output, errors)
    except subprocess.TimeoutExpired:
        run.kill()
        done = subprocess.CompletedProcess(words, 124, "", f"no answer in {timeout} s")
    if check and done.returncode:
        raise RuntimeError(f"perdure {words[0]} gave {done.returncode}: {done.stderr.strip()}")
    return done


def ask(*words, timeout=20):
    with contextlib.suppress(ValueError):
        return json.loads(perdure(*words, "--json", timeout=timeout).stdout)
    return {}


def shards():
    return ask("shard", "list", "--all").get("shards", [])


def servers():
    return {
        p["name"]: p
        for p in ask("status").get("parts", [])
        if p["kind"] in ("storage", "queue", "ledger")
    }


def primary(server):
    node = (servers().get(server, {}).get("replicated") or {}).get("node")
    return machines[int(node[5:])] if node else None


def pid_of(server):
    """Only a command on its own machine shows it."""
    if machine := primary(server):
        return next(
            p["pid"]
            for p in json.loads(perdure("status", "--json", on=machine).stdout)["parts"]
            if p["name"] == server
        )


def state(name):
    return next(iter(ask("ps", name).get("processes", [])), {})


def whole():
    return (
        (now := shards())
        and all(s["state"] == "ok" for s in now)
        and (now := servers())
        and all(
            p["state"] == "running"
            and p["replicated"]
            and [c["state"] for c in p["replicated"]["copies"]].count("whole")
            >= min(4, len(machines))
            for p in now.values()
        )
    )


def python(name, source, *options, arguments=()):
    perdure(
        "run",
        "--detach",
        "--name",
        name,
        *LIBRARY,
        *options,
        "--",
        PYTHON,
        "-u",
        "-c",
        source,
        *arguments,
        check=True,
        timeout=60,
    )


def each(action, group):
    threads = [threading.Thread(target=action, args=[m]) for m in group]
    [t.start() for t in threads], [t.join() for t in threads]


def having(kind):
    return [(m, part) for m in machines for part in m.parts if part.startswith(kind)]


def cut(pairs=(), match=""):
    """Drops what the first of each pair sends to the second. The operator still reaches all."""
    rules = "".join(f"ip saddr {a.host} ip daddr {b.host} {match} drop\n" for a, b in pairs)
    sh(
        "nft",
        "-f",
        "-",
        input=f"add table bridge cuts\ndelete table bridge cuts\ntable bridge cuts {{\nchain cuts {{\ntype filter hook forward priority 0\n{rules}}}\n}}\n",
    )


def apart(group, others=None):
    others = [m for m in machines if m not in group] if others is None else others
    return [pair for a in group for b in others for pair in ((a, b), (b, a))]


def found(
    count=4,
    names=("storage-0", "queue-0", "ledger-0"),
    settings="",
    racks=None,
    meanwhile=lambda: None,
):
    """Starts a site, laid out as `perdure up` would, and waits until it is whole."""
    for n in range(count):
        control = [f"names-{n}", f"coordinator-{n}"] * (n < 3) + [f"etcd-{n}"] * (
            n < (5 if (racks or count) >= 5 else 3)
        )
        machines.append(Machine(n, [f"node-{n}", *control, *names[n::count]], n % (racks or count)))
    os.mkdir(TMP + "/operator")
    with open(os.open(TMP + "/operator/key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as key:
        key.write(secrets.token_hex(32) + "\n")
    with open(TMP + "/operator/site.toml", "w") as site:
        site.write(
            f'version = 1\nkey = "key"\nshards = {8 * count}\n{settings}\n'
            + "".join(
                f'\n[[machine]]\nname = "{m.name}"\nrack = "rack-{m.rack}"\nhost = "{m.host}"\nport = 11000\ndir = "."\nparts = {json.dumps(m.parts)}\n'
                for m in machines
            )
        )
    each(Machine.power_on, machines)
    threading.Thread(target=supervise, daemon=True).start()
    meanwhile()
    if not until(whole, 80, 0.5):
        unable("the site did not start: " + perdure("status").stdout[-900:])
    shutil.copy(
        machines[0].folder + "/site.toml", TMP + "/operator/site.toml"
    )  # It now has the site's ID.


def supervise():
    while True:
        for machine in machines:
            if machine.lock.acquire(blocking=False):
                machine.supervise()
                machine.lock.release()
        time.sleep(0.1)


def tidy():
    signal.alarm(0)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    Machine.stall = lambda *_: None
    time.sleep(0.1)
    for machine in machines:
        machine.supervised = False
        with contextlib.suppress(OSError):
            loop_ioctl(machine.shelf, THAW)
    for machine in machines:
        with contextlib.suppress(Exception):
            machine.signal_all(signal.SIGKILL)
            machine.save_logs()
    subprocess.run(["umount", "-l", TMP])
    with contextlib.suppress(OSError):
        os.rmdir(TMP)
    print(result[0], flush=True)


def broke(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    unable(f"{kind.__name__}: {error}"[:300])


sys.excepthook = broke
atexit.register(tidy)
signal.signal(signal.SIGALRM, lambda *_: unable("not finished in time"))
signal.signal(signal.SIGTERM, lambda *_: unable("stopped"))
signal.alarm(230)
sh("mount", "-t", "tmpfs", "-o", "size=12G,mode=755", "site", TMP)
sh("mount", "--make-shared", TMP)  # So that no part's own mount namespace keeps a disk mounted.
os.makedirs(LOGS, exist_ok=True)
os.environ["XDG_STATE_HOME"] = TMP + "/state"
sh(
    "ip",
    "-batch",
    "-",
    input=f"link set lo up\nlink add hub address 02:00:00:00:00:fe type bridge\naddr add {HUB}/24 dev hub\nlink set hub up\n",
)
