#!/usr/bin/python3
"""Disks are mounted inside the folders of running nodes, whose threads that watch the mounts are
slow to wake. A job then writes a new file to a replicated server. Right: no name on those disks
changes. CONTROL=1 leaves the threads alone."""

import ctypes
from pathlib import Path

from known_case import (CONTROL, MOUNT, SITE, TMP, launch, need, part, perdure, sh,
                        until, verdict)

PTRACE_ATTACH, POLL = 16, "7"
NODES = [f"node-{number}" for number in range(4)]


def write(name: str) -> tuple[str, ...]:
    return ("run", "--name", name, *MOUNT, "--", "sh", "-c",
            f"head -c 3000000 /dev/zero > {name}")


def names() -> set[Path]:
    return set(Path(TMP, "disks").rglob("*"))


def has_ended(pid: int) -> bool:
    try:
        return "\nState:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


perdure("up", "--nodes", 4, "--queue", 0, "--ledger", 0)
perdure(*write("first"))
pids = [part(node)["pid"] for node in NODES]
for pid in [] if CONTROL else pids:
    pollers = [int(thread.name) for thread in Path(f"/proc/{pid}/task").iterdir()
               if (thread / "syscall").read_text().split()[0] == POLL]
    need(pollers, "no thread watches the mounts")
    for thread in pollers:
        need(ctypes.CDLL(None).ptrace(PTRACE_ATTACH, thread, 0, 0) == 0, "cannot stop the thread")
Path(TMP, "disks").mkdir()
for node in NODES:
    sh("cp", "-a", f"{SITE}/{node}/copies", f"{TMP}/disks/{node}")
before = names()
for node in NODES:
    sh("mount", "--bind", f"{TMP}/disks/{node}", f"{SITE}/{node}/copies")
launch(*write("second"))
until(lambda: names() != before or any(map(has_ended, pids)), 30)
verdict(names() == before, f"these have come or gone: {sorted(map(str, names() ^ before))}")
