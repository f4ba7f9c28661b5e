#!/usr/bin/python3
"""An empty disk is mounted in place of one below a pinned server's root. Right: the server refuses
it, or still gives a confirmed file. CONTROL=1 mounts the same disk again."""

from known_case import (CONTROL, FILES, ONLY_STORAGE, TMP, attempt, mount, new_disk, perdure, put,
                        said, unmount, verdict)

DISK = FILES + "/disk"
perdure("up", *ONLY_STORAGE)
new_disk(TMP + "/right")
new_disk(TMP + "/wrong")
mount(TMP + "/right", DISK)
put("disk/balance", "100")
perdure("down")
unmount(DISK)
mount(TMP + ("/right" if CONTROL else "/wrong"), DISK)
if attempt("up").returncode != 0:
    verdict(True, "the disk was refused")
answer = said(attempt("storage", "cat", "/disk/balance"))
verdict("No such file" not in answer, f"the server said: {answer}")
