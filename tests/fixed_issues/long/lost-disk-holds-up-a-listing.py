#!/usr/bin/python3
"""A disk below a pinned server's root is taken away for good. Right: the folder above it can be
listed. CONTROL=1 has the host remove the mount point."""

import os
from known_case import (CONTROL, FILES, ONLY_STORAGE, TMP, attempt, mount, new_disk, perdure, put,
                        unmount, verdict)

perdure("up", *ONLY_STORAGE)
new_disk(TMP + "/image")
mount(TMP + "/image", FILES + "/disk")
put("disk/plan")
perdure("down")
unmount(FILES + "/disk")
if CONTROL:
    os.rmdir(FILES + "/disk")
perdure("up")
listing = attempt("storage", "ls", timeout=10)
verdict(listing.returncode == 0, f"`storage ls` said {listing.stderr!r}")
