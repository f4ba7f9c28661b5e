"""See heartbeat.cc."""

import os
import sys
import threading
import time

rounds = 0


def work(size: int) -> None:
    global rounds
    heap = bytearray(b"x") * size
    x = 1
    while True:
        x = (x * 6364136223846793005 + 1442695040888963407) % 2**64
        heap[(x >> 20) % size] = x >> 56
        rounds += 1


workers = int(sys.argv[2])
for _ in range(workers):
    threading.Thread(target=work, args=[(int(sys.argv[1]) << 20) // workers], daemon=True).start()
journal = os.open("/perdure/journal/beats", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
digest = 0
while True:
    time.sleep(0.02)
    start = time.monotonic_ns()
    os.write(journal, b"beat\n")
    os.fsync(journal)
    took = time.monotonic_ns() - start
    count = rounds
    digest = (digest * 31 + count) % 1_000_000_007
    print(count, digest, took // 1000, flush=True)
