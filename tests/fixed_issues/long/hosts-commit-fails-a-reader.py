#!/usr/bin/python3
"""A program keeps a connection to a host's SQLite file, which is on no mount. The host commits.
Right: the next query sees that. CONTROL=1 has it connect again."""

import sqlite3
from known_case import (CONTROL, MOUNT, ONLY_STORAGE, ended, perdure, put, python, reach, sh, start,
                        verdict)

HOST_FILE = "/mnt/books"
sh("mount", "-t", "tmpfs", "tmpfs", "/mnt")  # A program's /var/tmp is its own.
host = sqlite3.connect(HOST_FILE, isolation_level=None)
host.execute("CREATE TABLE orders (n)")
perdure("up", *ONLY_STORAGE)
start("reader", python(f"""
import sqlite3
connect = lambda: sqlite3.connect("file:{HOST_FILE}?mode=ro", uri=True)
(books := connect()).execute("SELECT * FROM orders").fetchall()
hold()
if {CONTROL}: books.close(); books = connect()
print(books.execute("SELECT * FROM orders").fetchall())
"""), *MOUNT)
reach("reader")
host.execute("INSERT INTO orders VALUES (1)")
put("go")
words = ended("reader")
verdict(words == "[(1,)]", f"the reader said '{words[-60:]}'")
