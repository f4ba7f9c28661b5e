#!/usr/bin/python3
"""A lock's holder numbers two appends by one fstat. Between them its server is stopped, and the
host numbers one under the lock. Right: no number comes twice. CONTROL=1 has it ask before each."""

from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, perdure, put, python, reach,
                        read, sh, start, verdict)

HOLDER = f"""
import fcntl
book = os.open("book", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
fcntl.flock(os.open("lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
number = os.fstat(book).st_size
os.write(book, b"%d" % number)
if {CONTROL}: os.fstat(book)
hold()
os.write(book, b"%d" % (number + 1))
"""
perdure("up", *ONLY_STORAGE)
start("holder", python(HOLDER), *MOUNT)
reach("holder")
perdure("down", "--only", "storage-0", "--free-locks")
sh("flock", FILES + "/lock", "sh", "-c", f"printf 1 >>{FILES}/book")
perdure("up")
put("go")
ended("holder", 10)
book = read(FILES + "/book")
verdict(len(set(book)) == len(book), f"the numbers are {book}")
