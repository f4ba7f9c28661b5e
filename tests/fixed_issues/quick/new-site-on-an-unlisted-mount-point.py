#!/usr/bin/python3
"""A site's disk, which /etc/fstab does not list, is not mounted. `up` is run with another state
folder, as by a timer. Right: it makes no new site there. CONTROL=1 keeps the state folder."""

import os
from known_case import (CONTROL, ONLY_STORAGE, TMP, attempt, mount, new_disk, perdure, said,
                        unmount, use, verdict)

new_disk(TMP + "/image", "2G")
mount(TMP + "/image", TMP + "/data")
use("data/site")
perdure("up", *ONLY_STORAGE)
perdure("down")
unmount(TMP + "/data")
if not CONTROL:
    os.environ["XDG_STATE_HOME"] = TMP + "/other-state"
done = attempt("up")
verdict(done.returncode != 0, f"up gave {done.returncode}: {said(done)}")
