#!/usr/bin/python3
"""A site's user is not root, and may make no user namespace. A disk is mounted inside the folder of
a running member of etcd. Right: no path of that member leads to the disk. CONTROL=1 allows such
namespaces."""

import os

from known_case import CONTROL, NOBODY, SITE, TMP, case, need, part, perdure, sh, until, verdict

if not CONTROL:
    # Linux gives no user namespace to a process whose root is not that of its mount namespace.
    os.mkdir(TMP + "/root")
    sh("mount", "--rbind", "/", TMP + "/root")
    os.chroot(TMP + "/root")
os.chown(TMP, NOBODY["user"], NOBODY["group"])
case.site_user.update(NOBODY)
perdure("up", "--nodes", 3, "--storage", 0, "--queue", 0, "--ledger", 0)
need(until(lambda: os.path.isdir(SITE + "/etcd-0/data/member")), "etcd has not started")
# The descriptor outlasts the member, which its keeper will end.
folder = os.open(f"/proc/{part('etcd-0')['pid']}/cwd", os.O_PATH)
sh("mount", "-t", "tmpfs", "disk", SITE + "/etcd-0/data")
names = os.listdir(f"/proc/self/fd/{folder}/data")
verdict(names == ["member"], f"its folder data/ had: {names}")
