#!/usr/bin/python3
"""The disk that holds all of a site of one node goes back to a snapshot. Right: the site refuses
it, or still has a later journal. CONTROL=1 takes the snapshot after that journal."""

from known_case import (CONTROL, ONLY_STORAGE, TMP, attempt, kill, mount, new_disk, perdure, said,
                        sh, unmount, use, verdict)

DISK = TMP + "/disk"


def take_snapshot():
    sh("fsfreeze", "--freeze", DISK)
    try:
        sh("cp", TMP + "/now", TMP + "/old")
    finally:
        sh("fsfreeze", "--unfreeze", DISK)


new_disk(TMP + "/now", "1G")
mount(TMP + "/now", DISK)
use("disk/site")
perdure("up", *ONLY_STORAGE)
take_snapshot()
perdure("run", "--name", "job", "--", "sh", "-c", "echo paid >> /perdure/journal/notes")
if CONTROL:
    take_snapshot()
kill()
unmount(DISK)
mount(TMP + "/old", DISK)
if attempt("up", "--timeout", 20).returncode != 0:
    verdict(True, "the snapshot was refused")
notes = said(attempt("journal", "job", "notes"))
verdict(notes == "paid", f"up gave 0, and the journal gave: {notes}")
