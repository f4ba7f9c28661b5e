#!/usr/bin/python3
"""One bit rots in the last frame of a log that release 0.1.0 left at a crash. Right: the site has
that record, or does not start without it. CONTROL=1 flips no bit."""

import tarfile
from pathlib import Path

from known_case import CONTROL, TMP, attempt, said, use, verdict

with tarfile.open(Path(__file__).resolve().parents[2] / "stored_sites/0.1.0.tar.xz") as stored:
    stored.extractall(TMP)
log = Path(use("site"), "node-0/store/log-0-0")
data = bytearray(log.read_bytes())
if not CONTROL:
    data[len(data.rstrip(b"\0")) - 1] ^= 2
log.write_bytes(data)
up = attempt("up", "--timeout", 20)
is_dropped = "log-write-dropped" in said(attempt("status", "--json"))
verdict(up.returncode != 0 or not is_dropped,
        f"up gave {up.returncode}, and the last write was {'dropped' if is_dropped else 'kept'}")
