#!/usr/bin/python3
"""Two bits of one message rot while a pinned queue server is down. Right: it still serves another
queue. CONTROL=1 flips one bit."""

from pathlib import Path

from known_case import CONTROL, attempt, need, perdure, said, use, verdict

file = Path(use("site"), "queue-0/server.db")
perdure("up", "--pinned", "--nodes", 1, "--storage", 0, "--ledger", 0)
perdure("queue", "enqueue", "jobs", "rotten job")
perdure("queue", "enqueue", "other", "sound job")
perdure("down")
need(b"rotten job" in file.read_bytes(), "the message is not in the database's file")
file.write_bytes(file.read_bytes().replace(b"rotten", b"Rotten" if CONTROL else b"ROtten"))
attempt("up", "--timeout", 10)
text = said(attempt("queue", "dequeue", "other", timeout=10))
verdict("sound job" in text, text or "the other queue does not answer")
