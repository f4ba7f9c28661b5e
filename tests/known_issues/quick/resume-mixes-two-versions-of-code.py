#!/usr/bin/python3
"""A program has imported one module from a mount. Both of its modules are replaced in an outage,
and it then imports the other. Right: it uses one version, or fails. CONTROL=1 replaces nothing."""

from known_case import CONTROL, MOUNT, ended, perdure, put, python, reach, start, verdict

JOB = """
sys.dont_write_bytecode = True
import prices
hold()
import billing
print("charged", billing.cents(prices.price()))
"""
perdure("up")
put("prices.py", "def price(): return 12  # dollars")
put("billing.py", "def cents(price): return price * 100")
start("job", python(JOB), *MOUNT)
reach("job")
perdure("pause", "job")
if not CONTROL:
    put("prices.py", "def price(): return 1200  # cents")
    put("billing.py", "def cents(price): return price")
perdure("resume", "--detach", "job")
put("go")
text = ended("job")
verdict("charged 12" not in text.split(" | "), f"both versions charge 1200, and it said: {text}")
