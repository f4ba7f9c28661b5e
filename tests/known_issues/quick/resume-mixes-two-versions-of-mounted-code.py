#!/usr/bin/python3
"""A program has imported one module from a mount. Both of its modules are replaced during an
outage, and it then imports the other. Right: it uses one version or fails, or `inspect` or
`events` names the changed code, as they do for the host's. CONTROL=1 replaces nothing."""

import os
import time
from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    attempt,
    ended,
    perdure,
    put,
    python,
    reach,
    said,
    start,
    verdict,
    write,
)

perdure("up", *ONLY_STORAGE)
put("prices.py", "def price(): return 12  # dollars")
put("billing.py", "def cents(price): return price * 100")
start(
    "job",
    python(
        "sys.dont_write_bytecode = True\nimport prices\nhold()\nimport billing\nprint('charged',"
        " billing.cents(prices.price()))"
    ),
    *MOUNT,
)
reach("job")
perdure("down")
if not CONTROL:
    for name, text in ("prices.py", "def price(): return 1200  # cents"), (
        "billing.py",
        "def cents(price): return price",
    ):
        write(FILES + "/new", text)
        os.rename(FILES + "/new", f"{FILES}/{name}")
perdure("up")
time.sleep(3)
reports = said(attempt("inspect", "job"))
put("go")
text = ended("job")
is_reported = "prices.py" in reports + text + said(attempt("events"))
verdict(
    text != "charged 12" or is_reported,
    (
        f"both versions charge 1200 cents, and the job said '{text}'. The change was reported:"
        f" {is_reported}"
    ),
)
