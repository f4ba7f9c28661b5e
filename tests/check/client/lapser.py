"""A durable program that may lose its file locks: lapser.py NAME LOCKS OTHER. Both are folders.

Under a lock it adds a line that holds its own number, and then reports that number in the other
folder. A second thread works there all the time, under no lock. Its journal gets a line for each
start and each error. So an error that follows the loss of a lock cannot be told, and is none.
"""

import errno
import fcntl
import os
import random
import sys
import threading
import time
from collections.abc import Callable

NAME, LOCKS, OTHER = sys.argv[1:]
LINE_BYTES = 32
CUE = f"{OTHER}/hold-{NAME}"
APPENDING = os.O_WRONLY | os.O_APPEND | os.O_CREAT
journal = os.open("/perdure/journal/lives", APPENDING)


def tell(line: str) -> None:
    os.write(journal, f"{line}\n".encode())


def append(path: str, text: str) -> None:
    with open(os.open(path, APPENDING, 0o666), "wb", 0) as file:
        file.write(text.encode())


def count() -> None:
    lock = random.choice([fcntl.flock, fcntl.lockf])
    with open(os.open(f"{LOCKS}/lapse-{lock.__name__}", APPENDING, 0o666), "wb", 0) as file:
        lock(file, fcntl.LOCK_EX)
        number = os.fstat(file.fileno()).st_size // LINE_BYTES
        if lock is fcntl.flock and os.path.exists(CUE):
            tell("holding")
            while os.path.exists(CUE):
                time.sleep(0.05)
            tell("went on")
        time.sleep(random.random() * 0.05)
        file.write(f"{number:031}\n".encode())
        append(f"{OTHER}/lapse-{lock.__name__}-reports", f"{number}\n")
    append(f"{OTHER}/rounds-{NAME}", ".")


def repeat(work: Callable[[], None]) -> None:
    while True:
        try:
            work()
        except Exception as error:
            if getattr(error, "errno", 0) != errno.ENOSPC:
                tell(f"error: {error!r}")
        time.sleep(random.random() * 0.2)


tell("start")
threading.Thread(target=repeat, args=[lambda: append(f"{OTHER}/lapse-unrelated", ".")]).start()
repeat(count)
