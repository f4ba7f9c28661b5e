#!/usr/bin/python3
"""A queue server of release 0.1.0 has a database of 400 MiB. Right: its first start needs less
memory than that. CONTROL=1 judges the second start."""

import re
import sqlite3
import tarfile
from pathlib import Path

from known_case import CONTROL, TMP, part, perdure, read, use, verdict

SIZE_MIB = 400
with tarfile.open(Path(__file__).resolve().parents[2] / "stored_sites/0.1.0.tar.xz") as stored:
    stored.extractall(TMP)
database = sqlite3.connect(use("site") + "/queue-0/server.db")
with database:
    database.execute("CREATE TABLE backlog (body BLOB)")
    database.executemany("INSERT INTO backlog VALUES (zeroblob(?))", [[1 << 20]] * SIZE_MIB)
database.close()
perdure("up", timeout=120)
if CONTROL:
    perdure("down")
    perdure("up", timeout=120)
status = read(f"/proc/{part('queue-0')['pid']}/status")
peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10
verdict(peak_mib < SIZE_MIB, f"the server took {peak_mib} MiB")
