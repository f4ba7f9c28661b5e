#!/usr/bin/python3
"""A member of etcd is started again, and one lookup of its `data/member/wal` gives EIO.
A preloaded library stands in for the disk. Each lookup of the start is failed in turn. Right: the
member's data is still there, in `data` or in `data.old`. With CONTROL=1 no lookup fails."""

import glob
import os

from failover_site import CONTROL, SITE, TMP, attempt, perdure, unable, up, verdict
from faulty_disks import build_failing_calls

build_failing_calls(TMP + "/failing.so")
up()
open(SITE + "/etcd-0/data/member/witness", "w").close()
for nth in range(1, 7):
    perdure("down", "--only", "etcd-0")
    open(TMP + "/flag", "w").close()
    os.environ.update(
        LD_PRELOAD=TMP + "/failing.so",
        FAIL_PATH="/etcd-0/data/member/wal",
        FAIL_WHAT="none" if CONTROL else "look",
        FAIL_FLAG=TMP + "/flag",
        FAIL_NTH=str(nth),
    )
    code = attempt("up", "--only", "etcd-0", "--timeout", 8).returncode
    del os.environ["LD_PRELOAD"]
    if not CONTROL and nth == 1 and "fail" not in open(TMP + "/flag").read():
        unable("no lookup failed")
    os.unlink(TMP + "/flag")
    if not glob.glob(SITE + "/etcd-0/data*/member/witness"):
        verdict(
            False,
            f"after lookup {nth} failed once, the member's data is gone, and `up` gave {code}. Its folder has {sorted(os.listdir(SITE + '/etcd-0'))}",
        )
verdict(True, "the member has kept its data")
