#!/usr/bin/python3
"""A site that serves a folder of the host is backed up, and stopped. A drill is restored, and its
server rebound. Right: the original's file stays. CONTROL=1 leaves the original running."""

from pathlib import Path

from known_case import CONTROL, TMP, attempt, perdure, use, verdict

plan = Path(TMP, "exports/plan")
plan.parent.mkdir()
plan.write_text("real")
use("first")
perdure("up", "--nodes", 1, "--storage", 0, "--queue", 0, "--ledger", 0)
settings = Path(TMP, "first/site.toml")
settings.write_text(settings.read_text().replace('"node-0"', '"node-0", "storage-0"')
                    + f'[roots]\nstorage-0 = "{plan.parent}"\n')
perdure("up")
perdure("backup", TMP + "/backup")
if not CONTROL:
    perdure("down")
use("drill")
perdure("restore", TMP + "/backup")
perdure("up", "--except", "storage-0")
if attempt("server", "rebind", "storage-0").returncode == 0:
    perdure("up")
    Path(TMP, "new").write_text("only a drill")
    perdure("storage", "put", TMP + "/new", "plan")
verdict(plan.read_text() == "real", "the original's file has: " + plan.read_text())
