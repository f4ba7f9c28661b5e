#!/usr/bin/python3
"""A site of four nodes has its site.toml on a share, and a link to that in its folder. `perdure up`
runs while the share's server is away. Right: it fails and changes nothing, so the site starts once
the share is back. With CONTROL=1 the share stays. Needs root and /dev/fuse."""

import ctypes
import os

from failover_site import CONTROL, SITE, TMP, attempt, perdure, say, sh, unable, up, verdict

SHARE, FILE = TMP + "/share", SITE + "/site.toml"
up()
perdure("ledger", "open", "bank", 1000)
perdure("down")
os.mkdir(SHARE), os.rename(FILE, SHARE + "/site.toml"), os.symlink(SHARE + "/site.toml", FILE)
if attempt("up").returncode or "1000" not in attempt("ledger", "balance", "bank").stdout:
    unable("the site does not run with a link for its site.toml")
perdure("down")
if not CONTROL:  # A FUSE mount with no server gives ENOTCONN, as sshfs does.
    fuse = os.open("/dev/fuse", os.O_RDWR)
    if ctypes.CDLL(None).mount(
        b"share",
        SHARE.encode(),
        b"fuse",
        0,
        f"fd={fuse},rootmode=40000,user_id=0,group_id=0".encode(),
    ):
        unable("cannot mount")
    os.close(fuse)
say(
    "up, with the share away:",
    (done := attempt("up", "--timeout", 5)).returncode,
    (done.stdout + done.stderr).replace(TMP, ""),
)
if not CONTROL:
    sh("umount", SHARE)
attempt("down")
say(
    "up, with the share back:",
    (done := attempt("up", "--timeout", 10)).returncode,
    (done.stdout + done.stderr).replace(TMP, ""),
)
verdict(
    os.path.islink(FILE),
    f"site.toml is {'still a link' if os.path.islink(FILE) else 'now a plain file'}, with {open(FILE).read().count('node-')} of the 4 nodes",
)
