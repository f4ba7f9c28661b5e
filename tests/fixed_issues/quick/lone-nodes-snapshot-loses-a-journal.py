#!/usr/bin/python3
"""The disk of a site's only node goes back to a snapshot from since its last start. Right: the site
refuses it, or still has a later journal. CONTROL=1 restarts the site after the snapshot."""

from known_case import (CONTROL, ONLY_STORAGE, SITE, TMP, attempt, kill, mount, new_disk, perdure,
                        said, sh, unmount, verdict)

DISK = SITE + "/node-0"
new_disk(TMP + "/now", "1G")
mount(TMP + "/now", DISK)
sh("rmdir", DISK + "/lost+found")
perdure("up", *ONLY_STORAGE)
sh("fsfreeze", "--freeze", DISK)
try:
    sh("cp", TMP + "/now", TMP + "/old")
finally:
    sh("fsfreeze", "--unfreeze", DISK)
if CONTROL:
    perdure("down")
    perdure("up")
perdure("run", "--name", "job", "--", "sh", "-c", "echo paid >> /perdure/journal/notes")
kill()
unmount(DISK)
mount(TMP + "/old", DISK)
if attempt("up", "--timeout", 20).returncode != 0:
    verdict(True, "the snapshot was refused")
notes = said(attempt("journal", "job", "notes"))
verdict(notes == "paid", f"up gave 0, and the journal gave: {notes}")
