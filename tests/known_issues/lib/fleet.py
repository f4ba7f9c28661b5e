"""A site whose machines each have a network namespace, so that a cut is silent. Needs root, `ip`
and g++. It runs in namespaces of its own, on a tmpfs: all that it starts ends with it. Set
PERDURE to the binary."""
import collections
import glob
import json
import os
import re
import shutil
import subprocess as sp
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import evidence

if not os.environ.get("FLEET_DIR"):
    d = tempfile.mkdtemp(prefix="f.", dir=os.environ.get("WORK", "/var/tmp"))
    os.chmod(d, 0o755)
    try:
        rc = sp.call(
            [
                "unshare",
                "-nmpf",
                "--mount-proc",
                "--kill-child",
                "bash",
                "-c",
                '"$@"; exit $?',
                "-",
                sys.executable,
                "-u",
                *sys.argv,
            ],
            env={**os.environ, "FLEET_DIR": d},
        )
    finally:
        shutil.rmtree(d, ignore_errors=True)
    sys.exit(rc)


def end(status: int, text: str) -> None:
    print(["PASS: ", "FAIL: ", "SET-UP FAILED: "][status] + text, flush=True)
    if status:
        evidence.keep(W, f"m{OP}", under=as_operator)
    os._exit(status)


def _broke(*e):
    traceback.print_exception(*e)
    end(2, e[0].__name__)


OP = 200  # The operator's own machine, which has no part.
as_operator: list[str] = []
sys.excepthook = _broke
P, W = os.environ["PERDURE"], os.environ["FLEET_DIR"]
PREFIX, HERE = os.path.dirname(os.path.dirname(os.path.realpath(P))), os.path.dirname(
    os.path.abspath(__file__)
)


def sh(c, **k):
    return sp.run(c, shell=True, check=True, text=True, capture_output=True, **k).stdout


if not os.environ.get("ON_DISK"):
    sh(f"mount -t tmpfs -o size={os.environ.get('TMPFS', '5g')},mode=755,nr_inodes=0 none {W}")
sh("ip link set lo up; ip link add br0 type bridge; ip link set br0 up")
os.chdir(W)
T0 = time.time()


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def each(f, xs):
    return list(ThreadPoolExecutor(32).map(f, list(xs)))


def until(f, limit, step=0.5):
    t = time.time()
    while time.time() - t < limit:
        if f():
            return max(time.time() - t, 1e-3)
        time.sleep(step)


def build(name, source=None):
    out = f"{W}/{name}"
    if source is None and os.environ.get("WORKER"):
        return shutil.copy(os.environ["WORKER"], out)
    sh(
        (
            f"g++ -std=c++23 -O1 -w -static -I{PREFIX}/include -xc++ - -xnone"
            f" {glob.glob(PREFIX + '/lib*/**/libperdure.a', recursive=True)[0]} -o {out}"
        ),
        input=source or open(HERE + "/worker.cc.in").read(),
    )
    return out


def verdict(right, text):
    end(0 if right else 1, text)


def ip(n):
    return f"10.9.0.{10 + n}"


def mac(n):
    return f"02:00:00:00:00:{n + 1:02x}"


class Site:
    def __init__(
        s,
        racks,
        per_rack=1,
        servers=(1, 1, 1),
        head="",
        control=3,
        etcd=None,
        extra="",
        shards=None,
    ):
        s.n, s.racks, s.servers, s.ns, s.extra = racks * per_rack, racks, servers, {}, extra
        s.head = f'version = 1\nkey = "key"\nshards = {shards or 8 * s.n}\n{head}\n'
        s.parts = {m: [f"node-{m}"] for m in range(s.n)}
        s.rack = {m: m % racks for m in range(s.n)}
        for m in range(min(control, s.n)):
            s.parts[m] += [f"names-{m}", f"coordinator-{m}"]
        for m in range(min(etcd or control, s.n)):
            s.parts[m] += [f"etcd-{m}"]
        s.names = [
            f"{k}-{i}" for k, c in zip(("storage", "queue", "ledger"), servers) for i in range(c)
        ]
        for i, x in enumerate(s.names):
            s.parts[i % s.n].append(x)
        s.key = os.urandom(32).hex()
        s.write()
        s.host(OP)
        s.on(range(s.n))
        if not until(lambda: s.all_ok(shards or 8 * s.n) and s.admitted() == len(s.names), 120):
            raise RuntimeError(s.p("status"))
        say("the site is up")

    def write(s):
        t = s.head + "".join(
            f'\n[[machine]]\nname = "machine-{m}"\nrack = "rack-{s.rack[m]}"\nhost ='
            f' "{ip(m)}"\nport = 11000\ndir = "."\n{s.extra}\nparts = {json.dumps(p)}\n'
            for m, p in s.parts.items()
        )
        for m in [*s.parts, OP]:
            d = f"{W}/m{m}"
            os.makedirs(d, exist_ok=True)
            open(d + "/new", "w").write(t)
            os.rename(d + "/new", d + "/site.toml")
            if not os.path.exists(d + "/key"):
                open(d + "/key", "w").write(s.key)
                os.chmod(d + "/key", 0o600)

    def host(s, m):
        h = s.ns[m] = sp.Popen(["unshare", "-n", "sleep", "9999"])
        if m == OP:
            as_operator[:] = ["nsenter", "-n", "-t", str(h.pid)]
        until(
            lambda: os.readlink(f"/proc/{h.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            5,
            0.01,
        )
        sh(
            f"ip link add v{m} type veth peer name eth0 address {mac(m)} netns {h.pid} && ip link"
            f" set v{m} master br0 up"
        )
        s.ip(
            m,
            f"addr add {ip(m)}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
            + "".join(
                f"neigh replace {ip(k)} lladdr {mac(k)} dev eth0 nud permanent\n"
                for k in [*range(64), OP]
                if k != m
            ),
        )

    def ip(s, m, text):
        sh(f"nsenter -n -t {s.ns[m].pid} ip -batch -", input=text)

    def p(s, *a, m=OP, timeout=60, input=""):
        try:
            r = sp.run(
                ["nsenter", "-n", "-t", str(s.ns[m].pid), P, *map(str, a)],
                env={**os.environ, "PERDURE_DIR": f"{W}/m{m}"},
                text=True,
                input=input,
                capture_output=True,
                timeout=timeout,
            )
        except sp.TimeoutExpired:
            s.rc = 124
            return f"(no answer in {timeout} s)"
        s.rc = r.returncode
        return r.stdout if "--json" in a else r.stdout + r.stderr

    def j(s, *a, **k):
        try:
            return json.loads(s.p(*a, "--json", **k))
        except ValueError:
            return {}

    def on(s, ms):
        def one(m):
            if m not in s.ns:
                s.host(m)
            return s.p("up", "--machine", f"machine-{m}", "--no-wait", m=m)

        return each(one, ms)

    def pids(s, m):
        """The processes that this script started on a machine, with their children."""
        want, kids, mine = (
            os.readlink(f"/proc/{s.ns[m].pid}/ns/net"),
            collections.defaultdict(list),
            [],
        )
        for d in glob.glob("/proc/[0-9]*"):
            try:
                kids[int(open(d + "/stat").read().rsplit(")", 1)[1].split()[1])].append(int(d[6:]))
                if os.readlink(d + "/ns/net") == want:
                    mine.append(int(d[6:]))
            except OSError:
                pass
        for p in mine:
            mine += [k for k in kids[p] if k not in mine]
        return mine

    def off(s, ms, reboot=True):
        ms = list(ms)
        ps = [p for m in ms for p in s.pids(m)]
        sh("ip -batch -", input="".join(f"link set v{m} nomaster\n" for m in ms))
        t = time.time()
        for p in ps:
            try:
                os.kill(p, 9)
            except OSError:
                pass
        for m in ms:
            s.ns.pop(m).wait()
            sp.run(f"ip link del v{m}", shell=True, capture_output=True)
            # A real reboot changes the boot ID, so that no server restarts "in place".
            if reboot:
                for f in glob.glob(f"{W}/m{m}/*/last-run"):
                    t1 = re.sub(
                        r"[0-9a-f]{8}-[0-9a-f-]{27}",
                        "00000000-0000-0000-0000-000000000000",
                        open(f).read(),
                    )
                    open(f, "w").write(t1)
        return t

    def in_racks(s, *rs):
        return [m for m in s.parts if s.rack[m] in rs]

    def drop(s, frm, to, on=True):
        """Silently loses what the first machines send to the second."""
        each(
            lambda a: s.ip(
                a,
                "".join(
                    f"neigh replace {ip(b)} lladdr {'02:00:00:00:01:01' if on else mac(b)} dev eth0"
                    " nud permanent\n"
                    for b in to
                    if b != a
                ),
            ),
            frm,
        )

    def shards(s):
        return dict(
            collections.Counter(
                re.sub(r"\d+", "N", re.split(r"\s\s+", line, maxsplit=3)[-1])[:70]
                for line in s.p("shard", "list").splitlines()[1:]
            )
        )

    def all_ok(s, least):
        return set(states := s.shards()) == {"ok"} and states["ok"] >= least

    def admitted(s):
        return sum(
            p["name"] in s.names and p["state"] == "running" for p in s.j("status").get("parts", [])
        )

    def problems(s):
        return s.p("status").split("\n\n", 1)[-1]

    def run(s, name, count, handles=20, ms=500, heap=0.1, more=(), timeout=120):
        if not hasattr(s, "w"):
            s.w = build("worker")
        mounts = (
            [x for i in range(s.servers[0]) for x in ("--mount", f"/m{i}=storage-{i}")]
            + ["--grant", "*"]
            if handles
            else []
        )
        o = s.p(
            "run",
            "-d",
            "--name",
            name,
            "--count",
            count,
            "-e",
            f"FLEET={name}",
            *mounts,
            *more,
            "--",
            s.w,
            *s.servers,
            handles,
            ms,
            heap,
            timeout=timeout,
        )
        if s.rc:
            raise RuntimeError(o)

    def ps(s, pat="*"):
        return s.j("ps", pat).get("processes", [])

    def count(s, key, pat="*"):
        return dict(sorted(collections.Counter(str(p.get(key)) for p in s.ps(pat)).items()))

    def journals(s, name):
        d = tempfile.mkdtemp(dir=W)
        o = s.p("journal", name + "-*", "--into", d, timeout=90)
        if s.rc:
            say("journal:", o[-300:])
        return {
            f.split("/")[-2]: [(int(a), b, float(c)) for a, b, c in map(str.split, open(f))]
            for f in glob.glob(d + "/*/j")
        }

    def timeline(s, js, total, t0, t1, step=5):
        """The share of processes that finished a call in each window."""
        return " ".join(
            f"{round(t - t0):+d}s:{100 * sum(any(t <= x[2] < t + step for x in j) for j in js.values()) // total}%"
            for t in [t0 + step * i for i in range(-1, int((t1 - t0) / step))]
        )

    def rate(s, js, t0, t1):
        return sum(t0 <= x[2] < t1 for j in js.values() for x in j) / (t1 - t0)

    def gaps(s, js, t0, t1):
        g = sorted(
            max(b - a for a, b in zip(ts, ts[1:]))
            for ts in ([t0] + [x[2] for x in j if t0 < x[2] < t1] + [t1] for j in js.values())
        )
        return (
            f"longest gap of a process: median {g[len(g) // 2]:.1f} s, p90"
            f" {g[len(g) * 9 // 10]:.1f} s, worst {g[-1]:.1f} s"
            if g
            else "no journals"
        )

    def audit(s, js, skip=()):
        """Each journalled append and transfer is on its server once, and nothing is there twice."""
        seen = collections.Counter()
        names = [n for n in s.names if n not in skip and not n.startswith("queue")]
        for n in names:
            if n.startswith("storage"):
                seen.update(
                    (n, line)
                    for text in each(
                        lambda f: s.p("storage", "cat", "/" + f.split()[-1], "--server", n),
                        s.p("storage", "ls", "/", "--server", n).splitlines(),
                    )
                    for line in re.findall(r"^\w+-\d+:\d+$", text, re.M)
                )
            else:
                seen.update(
                    (n, x)
                    for x in re.findall(r'"(\w+-\d+:\d+)"', s.p("ledger", "entries", "--server", n))
                )
        want = [(x[1], f"{p}:{x[0]}") for p, j in js.items() for x in j if x[1] in names]
        lost, twice = [w for w in want if not seen[w]], [
            k for k, c in collections.Counter(k[1] for k in seen.elements()).items() if c > 1
        ]
        holes = [p for p, j in js.items() if [x[0] for x in j] != list(range(len(j)))]
        say(
            (
                f"audit: {len(want)} effects, {len(lost)} lost, {len(twice)} twice,"
                f" {len(holes)} journals out of order"
            ),
            lost[:3],
            twice[:3],
        )
        return not (lost or twice or holes)

    def pid(s, part):
        return json.load(open(glob.glob(f"{W}/m*/{part}/part.json")[0]))["pid"]

    def log(s, part, n=5):
        return "".join(open(glob.glob(f"{W}/m*/{part}/log")[0]).readlines()[-n:])


def mib(pid, key="VmRSS"):
    try:
        return int(re.search(key + r":\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) // 1024
    except (OSError, TypeError):
        return 0


def cpu(pid):
    f = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(f[11]) + int(f[12])) / 100
