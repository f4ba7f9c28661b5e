#!/usr/bin/python3
"""Three of four nodes are given up, and come back while the fourth and the coordinators are off.
Right: a job that `run` confirms then is still there once all are up. CONTROL=1 has all come back
at once."""

from known_case import CONTROL, attempt, kill, need, perdure, said, until, verdict

GIVEN_UP = ["node-1", "node-2", "node-3"]
perdure("up", "--nodes", 4, "--storage", 0, "--queue", 0, "--ledger", 0)
kill(*GIVEN_UP)
need(until(lambda: attempt("shard", "accept-loss", "--yes").returncode == 0, 90), "no loss to accept")
perdure("run", "--name", "first", "--", "true")
kill()
attempt("up", *([] if CONTROL else ["--no-wait", *[f"--only={node}" for node in GIVEN_UP]]))
job = attempt("run", "--name", "job", "--", "sh", "-c", "echo paid >> /perdure/journal/notes")
if job.returncode != 0:
    verdict(True, "the job was refused: " + said(job))
attempt("up")
need(until(lambda: attempt("inspect", "first").returncode == 0, 60), "the new replicas never led")
notes = said(attempt("journal", "job", "notes"))
verdict(notes == "paid", f"run gave 0, and the journal later gave: {notes}")
