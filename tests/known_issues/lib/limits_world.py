"""Additions to promises_world for the system's limits: any layout, slow links, CPU quotas, small
C++ programs, and processes on a chosen node."""
import contextlib
import glob
import json
import os
import secrets
import shutil
import subprocess
import tempfile
import threading
import time
from promises_world import (
    primary,
    state,
    LOGS,
    PERDURE,
    say,
    python,
    cut,
    apart,
    verdict,
    CONTROL,
    Machine,
    PREFIX,
    TMP,
    ask,
    each,
    having,
    machines,
    perdure,
    servers,
    sh,
    shards,
    supervise,
    unable,
    until,
)
import promises_world

HEAD = r"""
#include <perdure/perdure.hpp>
#include <cstdio>
#include <cstring>
#include <deque>
#include <fcntl.h>
#include <string>
#include <thread>
#include <vector>
using namespace std::chrono_literals;
static double now() { timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static void nap(double s) { if (s > 0) usleep(s * 1e6); }
#define SAY(...) do { char line_[400]; int size_ = snprintf(line_, sizeof line_, __VA_ARGS__); line_[size_++] = '\n'; (void)!write(1, line_, size_); } while (0)
"""
groups = []


def build(source):
    path = tempfile.mktemp(dir=TMP, prefix="program-")
    sh(
        "g++",
        "-std=c++23",
        "-O1",
        "-w",
        "-static",
        "-s",
        "-pthread",
        f"-I{PREFIX}/include",
        "-xc++",
        "-",
        "-xnone",
        glob.glob(PREFIX + "/lib*/**/libperdure.a", recursive=True)[0],
        "-o",
        path,
        input=HEAD + source,
    )
    return path


def lay_out(layout, settings="", meanwhile=lambda: None, machine="", wrappers={}):
    """Starts a site with a machine, in a rack of its own, for each list of parts. `settings` and `machine` are lines for site.toml.
    `wrappers` has, by a machine's number, a command that starts each of its parts."""
    machines.extend(Machine(n, parts, n) for n, parts in enumerate(layout))
    for n, wrapper in wrappers.items():
        machines[n].wrapper = wrapper
    nodes = len(having("node"))
    os.mkdir(TMP + "/operator")
    with open(os.open(TMP + "/operator/key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as key:
        key.write(secrets.token_hex(32) + "\n")
    with open(TMP + "/operator/site.toml", "w") as site:
        site.write(
            f'version = 1\nkey = "key"\nshards = {8 * nodes}\n{settings}\n'
            + "".join(
                f'\n[[machine]]\nname = "{m.name}"\nrack = "rack-{m.rack}"\nhost = "{m.host}"\nport = 11000\ndir = "."\n{machine}\nparts = {json.dumps(m.parts)}\n'
                for m in machines
            )
        )
    each(Machine.power_on, machines)
    threading.Thread(target=supervise, daemon=True).start()
    meanwhile()
    wanted = sum(len(having(kind)) for kind in ("storage", "queue", "ledger"))

    def is_up():
        return (
            (now := shards())
            and all(s["state"] == "ok" for s in now)
            and len(now := servers()) == wanted
            and all(
                p["state"] == "running"
                and (
                    not p.get("replicated")
                    or [c["state"] for c in p["replicated"]["copies"]].count("whole")
                    >= min(4, nodes)
                )
                for p in now.values()
            )
        )

    until(is_up, 90, 0.5) or unable("the site did not start: " + perdure("status").stdout[-900:])
    shutil.copy(machines[0].folder + "/site.toml", TMP + "/operator/site.toml")


def four(*more):
    """Four machines with nodes, as `perdure up` would lay them out. These parts go to the first."""
    return [
        [f"node-{n}", *[f"names-{n}", f"coordinator-{n}", f"etcd-{n}"] * (n < 3), *more * (n == 0)]
        for n in range(4)
    ]


def names_by_machine(count, prefix="p"):
    """Names for new processes, by the machine that will run them. They are found by running `true` under each."""
    perdure(
        "run",
        "--detach",
        "--name",
        prefix,
        "--count",
        count,
        "--",
        "/bin/true",
        check=True,
        timeout=120,
    )
    until(
        lambda: [p["state"] for p in ask("ps", prefix + "-*").get("processes", [])].count("exited")
        == count,
        60,
        0.5,
    ) or unable("the probes did not end")
    found = {m: [] for m in machines}
    for process in ask("ps", prefix + "-*")["processes"]:
        found[machines[int(process["node"][5:])]].append(process["name"])
    return found


def start(name, program, *arguments, options=("--grant", "*")):
    perdure(
        "run",
        "--detach",
        "--replace",
        "--name",
        name,
        *options,
        "--",
        program,
        *arguments,
        check=True,
        timeout=90,
    )


def in_parallel(action, items, width=8):
    from concurrent.futures import ThreadPoolExecutor

    return list(ThreadPoolExecutor(width).map(action, list(items)))


def lines(name, word=""):
    """The numbers, or other words, on each of its lines of output that begins with that word."""

    def value(text):
        with contextlib.suppress(ValueError):
            return float(text)
        return text

    return [
        list(map(value, line.split()[bool(word):]))
        for line in perdure("logs", name).stdout.split("\n")[:-1]
        if line.startswith(word)
    ]


def slow_link(machine, sends=None, receives=None):
    """Limits a machine's link to so many Mbit/s, with a queue of 50 ms. None lifts the limit."""
    for rate, prefix, device in ((sends, machine.enter(), "eth0"), (receives, [], machine.name)):
        subprocess.run(
            [*prefix, "tc", "qdisc", "del", "dev", device, "root"], stderr=subprocess.DEVNULL
        )
        if rate:
            sh(
                *prefix,
                "tc",
                "qdisc",
                "add",
                "dev",
                device,
                "root",
                "tbf",
                "rate",
                f"{rate}mbit",
                "burst",
                "16k",
                "latency",
                "50ms",
            )


class Quota:
    """A new cgroup that holds some of our processes to a share of one core."""

    def __init__(self, pids):
        self.is_v1 = os.path.exists("/sys/fs/cgroup/cpu/cpu.cfs_quota_us")
        self.home = "/sys/fs/cgroup/cpu" if self.is_v1 else "/sys/fs/cgroup"
        self.folder = tempfile.mkdtemp(prefix="limits-", dir=self.home)
        groups.append(self)
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                self.put("cgroup.procs", pid)

    def wrapper(self):
        return ["sh", "-c", f'echo $$ > {self.folder}/cgroup.procs; exec "$@"', "-"]

    def put(self, name, value):
        with open(f"{self.folder}/{name}", "w") as file:
            file.write(str(value))

    def set(self, share, period=0.1):
        """None lifts the limit."""
        quota, period = share and int(share * period * 1e6), int(period * 1e6)
        if self.is_v1:
            self.put("cpu.cfs_period_us", period), self.put("cpu.cfs_quota_us", quota or -1)
        else:
            self.put("cpu.max", f"{quota or 'max'} {period}")

    def remove(self):
        with contextlib.suppress(OSError):
            os.rmdir(self.folder)
        return not os.path.exists(self.folder)


def on_cores(count):
    """A command that runs another on the cores that are the idlest just now."""

    def idle():
        with open("/proc/stat") as file:
            return {
                int(line.split()[0][3:]): int(line.split()[4])
                for line in file
                if line[:3] == "cpu" and line[3] != " "
            }

    before, _, after = idle(), time.sleep(0.5), idle()
    return [
        "taskset",
        "-c",
        ",".join(
            map(
                str,
                sorted(os.sched_getaffinity(0), key=lambda core: before[core] - after[core])[
                    :count
                ],
            )
        ),
    ]


def rss(pid, key="RssAnon"):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/status") as file:
        return next((int(line.split()[1]) / 1024 for line in file if line.startswith(key)), 0)
    return 0


def tidy_groups(tidy=promises_world.tidy):
    for group in groups:
        group.set(None)
    tidy()
    for group in groups:
        until(group.remove, 10)


promises_world.tidy = tidy_groups
