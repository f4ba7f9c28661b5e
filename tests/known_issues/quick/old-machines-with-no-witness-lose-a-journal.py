#!/usr/bin/python3
"""Three nodes of four confirm a journal write. Two of their machines are put back from snapshots,
and start with the fourth, which never saw them later. Right: the shard waits, or has the write.
CONTROL=1 puts back only one."""

import os

from known_case import (CONTROL, ONLY_LEDGER, SITE, TMP, attempt, perdure, remove, said, sh,
                        verdict)

NODES = ["node-0"] if CONTROL else ["node-0", "node-1"]
OLD = [folder for node in NODES for folder in (node, f"control/{node}")]
os.mkdir(f"{TMP}/control")
perdure("up", "--nodes", 4, *ONLY_LEDGER, "--ledger", 0)
perdure("down")
for folder in OLD:
    sh("cp", "-a", f"{SITE}/{folder}", f"{TMP}/{folder}")
perdure("up", "--except", "node-3")
perdure("run", "--name", "job", "--", "sh", "-c", "echo tour >> /perdure/journal/best")
perdure("down")
for folder in OLD:
    remove(f"{SITE}/{folder}")
    os.rename(f"{TMP}/{folder}", f"{SITE}/{folder}")
attempt("up", "--except", "node-2", "--timeout", 15)
text = said(attempt("journal", "job", "best", timeout=15))
verdict("no process is named" not in text, "the confirmed journal reads: " + text)
