#!/usr/bin/python3
"""A replicated storage server has a file of 1 MiB. One machine gets a new disk, while the other
three disks fail reads of that file for some seconds. Those disks lose nothing. Reads then work
again, and later the server fails over to the machine with the new disk. Right: the file can be
read, since three machines have all of it. With CONTROL=1 no read fails. Needs root, /dev/fuse and
g++."""

import glob
import secrets
import time

from core_world import (
    CONTROL,
    TMP,
    found,
    machines,
    perdure,
    primary,
    say,
    sh,
    unable,
    until,
    verdict,
    whole,
)

found(4, ["storage-0"])
content = secrets.token_hex(1 << 19)
with open(TMP + "/plan", "w") as file:
    file.write(content)
perdure("storage", "put", TMP + "/plan", "/plan", check=True)


def files(m):
    return glob.glob(f"{m.folder}/{m.node}/copies/*/objects/*")


def holders():
    return [
        m
        for m in machines
        if any(open(path, encoding="latin-1").read() == content for path in files(m))
    ]


def read():
    return perdure("storage", "cat", "/plan", timeout=10)


if not until(lambda: len(holders()) == 4, 60):
    unable("not every copy has the file")


def fail_over():
    old = until(lambda: primary("storage-0"))
    old.hold(old.node), until(lambda: primary("storage-0") not in (old, None), 15)
    old.release(), until(whole, 20)
    return old


new = [fail_over() for _ in range(3)][
    -1
]  # The server comes to go back and forth between two machines.
time.sleep(12)  # Until the log is trimmed, a new copy could be made from that.
others = [m for m in machines if m != new]
new.was_cut = True
new.power_off(), new.wipe()
for m in others:
    sh("sync", "-f", m.folder), m.fail_reads(0 if CONTROL else 3, files(m)), m.forget_cache()
failing = time.time()
new.power_on()
if not until(lambda: read() and whole(), 30, 1):
    say("the new copy waits for reads to work")
for m in others:
    m.fail_reads(0)
say(f"reads work again after {time.time() - failing:.0f} s")
if not until(lambda: whole() and read().stdout == content, 60, 1):
    verdict(
        False,
        "the file cannot be read, or a copy is not whole: "
        + perdure("status").stdout.split("\n\n", 1)[-1],
    )
time.sleep(10)
say("all four copies count as whole. The file is on", holders())

if not any(fail_over() and primary("storage-0") == new for _ in range(4)):
    unable("the server does not move to the new disk")
is_read = until(lambda: read().stdout == content, 30, 2)
verdict(
    is_read,
    f"the server runs on {new}, the file is on {holders()}, and reading it gives: {read().stderr.replace(TMP, '') or 'its bytes'}",
)
