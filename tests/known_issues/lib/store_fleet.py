"""On top of fleet.py: a site with any layout, whose machines can be added, taken out, wiped and
given small disks."""
import os
import re
import shutil
import signal
import subprocess as sp
from fleet import OP, Site, W, build, each, end, say, sh, until, verdict

CONTROL = os.environ.get("CONTROL") == "1"


def need(condition, text):
    if not condition:
        end(2, " ".join(str(text).split())[:600])


def flat(text):
    return " ".join(text.split())


signal.signal(signal.SIGALRM, lambda *_: need(False, "not finished after 225 s"))
signal.alarm(225)


class Layout(Site):
    """Machine M has node-M, is in rack racks[M], and also has the parts in more[M]. disks[M] gives node-M a disk of its own."""

    def __init__(
        s, racks, more=None, shards=8, head="", servers=(0, 0, 0), disks={}, etcd=3, extra=""
    ):
        s.n, s.servers, s.ns, s.extra, s.shard_count = len(racks), servers, {}, extra, shards
        s.head = f'version = 1\nkey = "key"\nshards = {shards}\n{head}\n'
        s.rack, s.parts = dict(enumerate(racks)), {m: [f"node-{m}"] for m in range(s.n)}
        if more is None:
            more = {
                m: [f"names-{m}", f"coordinator-{m}"] * (m < 3) + [f"etcd-{m}"] * (m < etcd)
                for m in range(s.n)
            }
        for m, parts in more.items():
            s.parts[m] += parts
        s.names = [
            f"{k}-{i}" for k, c in zip(("storage", "queue", "ledger"), servers) for i in range(c)
        ]
        for i, x in enumerate(s.names):
            s.parts[i % s.n].append(x)
        s.key = os.urandom(32).hex()
        s.write()
        s.host(OP)
        for m, options in disks.items():
            os.makedirs(s.folder(m))
            sh(f"mount -t tmpfs -o {options},mode=700 none {s.folder(m)}")
        s.on(range(s.n))
        need(until(lambda: s.ok() and s.admitted() == len(s.names), 90), s.p("status"))
        if known := re.search(r'^id = "\w+"', open(f"{W}/m0/site.toml").read(), re.M):
            s.head = known[0] + "\n" + s.head
            s.write()
        say("the site is up")

    def folder(s, m):
        return f"{W}/m{m}/node-{m}"

    def rows(s):
        return s.j("shard", "list", "--all").get("shards", [])

    def ok(s):
        return len(rows := s.rows()) >= s.shard_count and all(r["state"] == "ok" for r in rows)

    def wipe(s, m, *parts):
        for part in parts or s.parts[m]:
            shutil.rmtree(f"{W}/m{m}/{part}", ignore_errors=True)

    def add(s, m, rack, *parts):
        s.rack[m], s.parts[m] = rack, [f"node-{m}", *parts]
        s.write()

    def take_out(s, m):
        del s.parts[m]
        s.write()

    def down(s, m):
        return s.p("down", "--machine", f"machine-{m}", m=m)

    def up(s, m, timeout=70):
        return s.p("up", "--machine", f"machine-{m}", m=m, timeout=timeout)

    def must(s, *a, **k):
        text = s.p(*a, **k)
        need(s.rc == 0, f"`perdure {a[0]}` gave {s.rc}: {text}")
        return text

    def fill(s, m):
        sp.run(f"cat /dev/zero > {s.folder(m)}/filler", shell=True, capture_output=True)
