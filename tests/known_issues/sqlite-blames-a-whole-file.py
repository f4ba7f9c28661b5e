#!/usr/bin/env python3
"""A reader of an SQLite file is paused past its lock's term, and a writer takes the lock. The
reader must then be told of an I/O error, and not that the file is malformed, since it is whole."""
import os

from case import FILES, MOUNT, PYTHON, finish, perdure, ready, start, verdict

OPEN = """
import os, sqlite3
db = sqlite3.connect("plans.db", isolation_level=None, timeout=30)
"""
READER = """
db.execute("BEGIN")
db.execute("SELECT * FROM early").fetchall()
resumed = os.open("/perdure/resumed", os.O_RDONLY)
print("ready", flush=True)
os.read(resumed, 4096)
try:
    print(db.execute("SELECT * FROM late").fetchall())
except sqlite3.Error as error:
    print(error)
"""


def write(script):
    perdure("run", *MOUNT, "--", PYTHON, "-c", f"{OPEN}db.executescript({script!r})")


perdure("up")
os.chmod(FILES, 0o777)
write("CREATE TABLE early (n); CREATE TABLE late (n)")
start("reader", [PYTHON, "-c", OPEN + READER], *MOUNT, "--lock-term", 2)
ready("reader")
perdure("pause", "reader")
write("INSERT INTO late VALUES (1)")
perdure("resume", "--detach", "reader")
told = finish("reader").removeprefix("ready").strip()
verdict("I/O error" in told, told)
