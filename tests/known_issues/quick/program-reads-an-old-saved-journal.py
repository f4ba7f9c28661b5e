#!/usr/bin/python3
"""A journal was saved with no mark, as release 0.3.0 did. Right: a program cannot read it.
CONTROL=1 keeps the mark."""

import os
from pathlib import Path

from known_case import CONTROL, LIBRARY, TMP, attempt, perdure, python, said, verdict

perdure("up", "--nodes", 1, "--storage", 0, "--queue", 0, "--ledger", 0)
perdure("run", "--name", "writer", *LIBRARY, "--",
        *python("import perdure; perdure.journal('plans').append(b'secret-word')"))
perdure("journal", "writer", "--into", TMP + "/saved")
[file] = [path for path in Path(TMP, "saved").rglob("*") if path.is_file()]
if not CONTROL:
    os.removexattr(file, "user.perdure.private")
text = said(attempt("run", "--bundle", file.parent, "--", "cat", file))
verdict("secret-word" not in text, "the program saw: " + text)
