"""Sites of five nodes and four servers, whose parts `perdure up` starts."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
from pathlib import Path

from faults import together
from world import HUB, PATIENCE, PERDURE, PREFIX, Machine, Site, Stuck, World

BUILD = Path(os.environ.get("PERDURE_BUILD", Path(__file__).parents[3] / "build")).resolve()
CALLS = BUILD / "tests/check/libcheck_calls.so"
NEXT_RELEASE = BUILD / "tests/perdure-next"
NODES = [f"node-{number}" for number in range(5)]
SERVERS = ["storage-0", "storage-1", "queue-0", "ledger-0"]
LAYOUT = {f"n{i}": [node, f"etcd-{i}"] + [f"names-{i}", f"coordinator-{i}"] * (i < 3)
          for i, node in enumerate(NODES)} | dict(
    files=["storage-0"], locks=["storage-1"], books=["ledger-0", "queue-0"])
# Repairs and hand-backs begin at once, so that the next fault can catch them.
SETTINGS = "shards = 10\nrepair_after_s = 2\nbalance_after_s = 1"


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
            select.select([process], [], [], PATIENCE)
        os.close(process)


class TracedSite(Site):
    """Nothing starts a dead part again but `up`, and a command that fails is not repeated."""

    is_replicated = False

    def attempt(self, *words, **options):
        said = self.command(*words, timeout=PATIENCE, **options)
        if said.status == -1:
            raise Stuck("progress", f"`perdure {words}` hung")
        return said

    def perdure(self, *words, **options):
        status, output, errors = self.attempt(*words, **options)
        if status != 0:
            raise Stuck("progress", f"`perdure {words}` gave {status}: {errors}")
        return output

    def json(self, *words):
        return json.loads(self.perdure(*words, "--json"))

    def pids(self):
        return {part["name"]: part["pid"] for part in self.json("status")["parts"]}

    def pids_of(self, names):
        return [pid for name, pid in self.pids().items() if pid and name in names]

    def kill(self, names, with_children=False):
        self.killed = {name: pid for name, pid in self.pids().items() if name in names}
        pids = list(filter(None, self.killed.values()))
        children = Machine.descendants(*pids) if with_children else ()
        send_signal([*pids, *children], signal.SIGSTOP, signal.SIGKILL)

    def files_of(self, server):
        """A storage server's files. Those of a replicated one are a copy."""
        if not self.is_replicated:
            return self.folder_of(server) / "files"
        (copy := self.out / server).mkdir()
        self.perdure("storage", "get", "--recursive", "--server", server, "/.", copy)
        return copy


class LoopbackSite(TracedSite):
    """As `up` lays one out on this host. It needs no root, and has no machines to strike."""

    hub, machines, nodes = "127.0.0.1", {}, []
    program, package = BUILD / "bin/perdure", BUILD / "python/perdure"

    def __init__(self, out):
        self.out, self.site = out, out / "site"

    def note(self, kind, **fields):
        pass

    def found(self):
        self.perdure("up", "--pinned", "--nodes", len(NODES), "--racks", len(NODES), "--storage", 2,
                     "--only", "names-0")
        described = self.site / "site.toml"
        described.write_text(re.sub(r"shards = \d+", SETTINGS, described.read_text()).replace(
            "[[machine]]", f'[[machine]]\ntrace_socket = "{self.out / "trace"}"'))
        self.up()

    def up(self, *options):
        self.perdure("up", *options)

    def folder_of(self, part):
        return self.site / part

    def close(self):
        if (self.site / "site.toml").exists():
            self.kill(list(self.pids()))


class UnsupervisedMachine(Machine):

    def supervise(self):
        pass

    def power_on(self, start=True):
        super().power_on(start)
        if start:  # It may be refused, as on a wrong disk.
            self.world.attempt("up", "--machine", self.name, "--no-wait", on=self)


class MachinesSite(TracedSite, World):
    """Each machine has a network namespace and a disk."""

    hub, package = HUB, PREFIX / "lib/python3/dist-packages/perdure"

    def __init__(self, out, note, is_replicated, layout):
        self._prepare(out, note)
        self.is_replicated = is_replicated
        self.machines = {name: UnsupervisedMachine(self, number, name, parts)
                         for number, (name, parts) in enumerate(layout.items())}
        self.nodes = list(self.machines.values())[:len(NODES)]

    def found(self):
        self.new_key()
        self.describe()
        for machine in self.machines.values():
            machine.plug_in()
        self.up()
        # `up` on one machine does not wait for another's replicated servers.
        for read in ("storage ls --server storage-0", "storage ls --server storage-1",
                     "queue length jobs", "ledger entries"):
            self.insist(*read.split())

    def settings(self):
        return SETTINGS + "\npinned = true" * (not self.is_replicated)

    def up(self, *options):
        together(lambda one: self.perdure("up", "--machine", one.name, *options, on=one),
                 self.machines.values())
        if not options:
            self.perdure("up")  # From outside it starts nothing, and waits for all that runs.

    def folder_of(self, part):
        return next(one.disk.folder / part for one in self.machines.values() if part in one.parts)

    def save_logs(self):
        """Those that the faults have left."""
        for log in [*self.site.glob("*/*/log"), *self.site.glob("*/*/servers.log")]:
            with contextlib.suppress(OSError):
                shutil.copy(log, self.out / "logs" / f"{log.parent.name}.{log.name}")


class TracedWorld(MachinesSite):
    """Its nodes pass on their programs' traces, and its command can be replaced."""

    def __init__(self, out, note, is_replicated):
        super().__init__(out, note, is_replicated, LAYOUT)
        self.program = self.memory / "perdure"
        self.releases = [PERDURE, shutil.copy(NEXT_RELEASE, self.memory)]
        self.install_next_release()

    def install_next_release(self):
        """As a package does it: the running parts keep a file that no longer has a name."""
        Path(shutil.copy(self.releases[0], self.memory / "draft")).rename(self.program)
        self.releases.reverse()

    def describe(self):
        self.write_site_file(self.settings(), self.machines.values(),
                             lambda machine: f'trace_socket = "{self.out / "trace"}"\n')
