#!/usr/bin/python3
"""A pinned storage server crashes. A move of its folder is cut short, so the copy lacks a
confirmed file. Right: the copy is refused, calls wait, or the file is there. CONTROL=1 finishes
the copy."""

import os
from known_case import (
    CONTROL,
    FILES,
    ONLY_STORAGE,
    SITE,
    attempt,
    kill,
    move_by_copying,
    need,
    perdure,
    put,
    said,
    verdict,
)

perdure("up", *ONLY_STORAGE)
put("monday", "order 1")
put("tuesday", "order 2")
# After a clean stop, the server's log cannot make the file again.
perdure("down", "--only", "storage-0")
perdure("up")
put("wednesday", "order 3")
kill("storage-0")
move_by_copying(SITE + "/storage-0")
if not CONTROL:
    os.unlink(FILES + "/tuesday")
up = attempt("up", "--timeout", 15)
listing = attempt("storage", "ls", "/", timeout=15)
if listing.returncode:
    need(not CONTROL, "the whole copy is not served: " + said(up))
    verdict(True, "the copy is not served: " + said(up))
text = said(attempt("storage", "cat", "/tuesday"))
verdict("tuesday" in listing.stdout, f"`up` gave {up.returncode}, and the confirmed /tuesday reads: {text}")
