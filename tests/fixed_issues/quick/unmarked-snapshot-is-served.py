#!/usr/bin/python3
"""A disk below a pinned server's root takes neither an attribute nor a time on its top. An old
snapshot comes in its place. Right: it is refused. CONTROL=1 has an ordinary top."""

import os
from known_case import (CONTROL, FILES, ONLY_STORAGE, TMP, attempt, mount, new_disk, perdure, put,
                        sh, unmount, verdict)

DISK = FILES + "/disk"
perdure("up", *ONLY_STORAGE)
new_disk(TMP + "/now")
mount(TMP + "/now", DISK)
os.mkdir(DISK + "/books")
if not CONTROL:
    sh("chattr", "+i", DISK)
unmount(DISK)
sh("cp", TMP + "/now", TMP + "/old")
mount(TMP + "/now", DISK)
put("disk/books/balance", "100")
perdure("down")
unmount(DISK)
mount(TMP + "/old", DISK)
status = attempt("up").returncode
verdict(status != 0, f"up gave {status}")
