#!/usr/bin/python3
"""One bit rots in the last frame of a log that release 0.1.0 left at a crash. Right: the operator
is told. CONTROL=1 flips a bit in the middle of the log."""

import re
import tarfile
from pathlib import Path

from known_case import CONTROL, TMP, attempt, said, use, verdict

with tarfile.open(Path(__file__).resolve().parents[2] / "stored_sites/0.1.0.tar.xz") as stored:
    stored.extractall(TMP)
log = Path(use("site"), "node-0/store/log-0-0")
data = bytearray(log.read_bytes())
end = len(data.rstrip(b"\0"))
data[len(data[:end // 2].rstrip(b"\0")) - 1 if CONTROL else end - 1] ^= 2
log.write_bytes(data)
text = said(attempt("up", "--timeout", 20)) + said(attempt("status"))
verdict(bool(re.search("damage|torn|dropped|checksum", text)), "the operator saw: " + text[:300])
