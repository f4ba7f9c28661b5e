#!/usr/bin/python3
"""The disk that holds a site of one node and its user's state folder goes back to a snapshot.
Right: the site refuses it, or still has a later journal. CONTROL=1 has that folder elsewhere."""

import os

from known_case import (CONTROL, ONLY_STORAGE, TMP, attempt, kill, mount, new_disk, perdure, said,
                        sh, unmount, use, verdict)

DISK = TMP + "/disk"
new_disk(TMP + "/now", "1G")
mount(TMP + "/now", DISK)
if not CONTROL:
    os.environ["XDG_STATE_HOME"] = DISK + "/state"
use("disk/site")
perdure("up", *ONLY_STORAGE)
sh("fsfreeze", "--freeze", DISK)
try:
    sh("cp", TMP + "/now", TMP + "/old")
finally:
    sh("fsfreeze", "--unfreeze", DISK)
perdure("run", "--name", "job", "--", "sh", "-c", "echo paid >> /perdure/journal/notes")
kill()
unmount(DISK)
mount(TMP + "/old", DISK)
if attempt("up", "--timeout", 20).returncode != 0:
    verdict(True, "the snapshot was refused")
notes = said(attempt("journal", "job", "notes"))
verdict(notes == "paid", f"up gave 0, and the journal gave: {notes}")
