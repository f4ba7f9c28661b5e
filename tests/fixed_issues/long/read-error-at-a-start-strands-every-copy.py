#!/usr/bin/python3
"""A replicated storage server takes ten small files, with three large ones among them. The whole
site then loses power. For the first 5 s of its next start, each disk fails reads of one block: that
of the folder in which the server's copy keeps large files. They lose nothing. Right: once reads
work again, the server serves every confirmed file. With CONTROL=1 no read fails. Needs root,
/dev/fuse and g++."""

import contextlib
import glob
import os
import secrets
import signal
import time

from core_world import (
    CONTROL,
    Machine,
    TMP,
    each,
    found,
    machines,
    perdure,
    say,
    sh,
    unable,
    until,
    verdict,
)

found(4, ["storage-0"])
with open(TMP + "/plan", "w") as file:
    file.write(secrets.token_hex(100000))
perdure("storage", "put", TMP + "/plan", "/plan", check=True)


def files(m):
    return glob.glob(f"{m.folder}/{m.node}/copies/*/objects/*")


if not until(lambda: all(map(files, machines)), 60):
    unable("not every copy has the file")
time.sleep(12)
with open(TMP + "/note", "w") as file:
    file.write("paid")
pids = [m.pids() for m in machines]
for number in range(10):
    if number % 3 == 2:
        perdure("storage", "put", TMP + "/plan", f"/plan-{number}", check=True)
    perdure("storage", "put", TMP + "/note", f"/note-{number}", check=True)
for m, some in zip(machines, pids):  # All at once, before an idle server flushes.
    m.held.add(m.node)
    for pid in some:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
each(Machine.power_off, machines), each(Machine.power_on, machines)
for m in machines:
    sh("sync", "-f", m.folder), sh(
        "blockdev", "--flushbufs", sh("findmnt", "-no", "SOURCE", m.folder).strip()
    )  # What the mount has cached.
    m.fail_reads(
        0 if CONTROL else 3, glob.glob(f"{m.folder}/{m.node}/copies/*/objects")
    ), time.sleep(0.1), m.release()
time.sleep(5)
for m in machines:
    m.fail_reads(0)
say("reads work again")


def notes():
    return (done := perdure("storage", "ls", timeout=8)).returncode == 0 and str(
        done.stdout.count("note-")
    )


if not (count := until(notes, 80, 1)):  # The copies are checked again after a minute.
    say(perdure("status").stdout.split("\n\n", 1)[-1].replace(TMP, "")[:700])
    for m in machines:
        m.hold(m.node), m.release()
    say("after a restart of every node it has", (count := until(notes, 20, 1)) or "no", "notes")
    if count:
        verdict(False, "the server needs a restart of the nodes")
    say(
        "rebind:",
        (done := perdure("server", "rebind", "storage-0", on=machines[0], timeout=40)).returncode,
        (done.stdout + done.stderr).replace(TMP, ""),
    )
    perdure("up", "--only", "storage-0", on=machines[0], timeout=20)
    verdict(
        False,
        f"the server never serves again. After a rebind it has {until(notes, 15, 1) or 0} of 10 confirmed notes",
    )
verdict(count == "10", f"the server has {count} of 10 confirmed notes")
