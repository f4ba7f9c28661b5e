#!/usr/bin/python3
"""A rebind has refused a copy that lacks its large files. Right: `up` then advises no command that
fails. CONTROL=1 moves the copy away first."""

from known_case import CONTROL, SITE, TMP, attempt, need, perdure, put, remove, said, sh, verdict

perdure("up", "--nodes", 4, "--queue", 0, "--ledger", 0)
put("report", "r" * (1 << 20))
perdure("down", "--only", "storage-0")
perdure("server", "back-up", "storage-0", TMP + "/copy")
remove(TMP + "/copy/objects")
sh("cp", "-aT", TMP + "/copy", SITE + "/storage-0")
need(attempt("server", "rebind", "storage-0").returncode != 0, "the rebind took the copy")
if CONTROL:
    remove(SITE + "/storage-0")
advice = said(attempt("up"))
verdict("server replicate" not in advice
        or attempt("server", "replicate", "storage-0").returncode == 0, advice)
