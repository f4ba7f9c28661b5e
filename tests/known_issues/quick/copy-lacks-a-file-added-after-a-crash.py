#!/usr/bin/python3
"""A pinned server crashes, and the host adds a file. A copy of its folder lacks that file, and the
original is out of reach. Right: the copy is refused. CONTROL=1 adds it before a clean stop."""

import os
from known_case import (CONTROL, FILES, ONLY_STORAGE, SITE, TMP, attempt, kill, perdure, sh,
                        verdict, write)

perdure("up", *ONLY_STORAGE)
if not CONTROL:
    kill("storage-0")
write(FILES + "/order", "a-17")
perdure("down")
os.rename(SITE + "/storage-0", TMP + "/old")
sh("cp", "-a", TMP + "/old", SITE + "/storage-0")
os.remove(FILES + "/order")
status = attempt("up").returncode
verdict(status != 0, f"up gave {status}")
