"""Times writes on a mount, by size and by how their threads share files, and prints a table.

Usage: /usr/bin/python3 tools/benchmark/writes.py [RUNS [OPTIONS OF UP]]. The site, by default of
one node, is made in TMPDIR.
"""

import statistics
import sys

from scratch_site import scratch_site

RUNS = int(sys.argv[1]) if len(sys.argv) > 1 else 3

# Prints the seconds from the first write to the last close.
WRITER = """
import os, sys, threading, time
sharing, (threads, size, count) = sys.argv[1], map(int, sys.argv[2:])
flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | (os.O_APPEND if sharing == "append" else 0)
files = [os.open(f"file-{n}", flags) for n in range(threads if sharing == "none" else 1)]
data, written = os.urandom(size), []
def write(file): written.append(sum(os.write(file, data) for _ in range(count // threads)))
writers = [threading.Thread(target=write, args=[files[n % len(files)]]) for n in range(threads)]
start = time.monotonic()
[writer.start() for writer in writers], [writer.join() for writer in writers]
[os.close(file) for file in files]
print(time.monotonic() - start)
assert sum(written) == size * count
"""
# How files are shared, the threads, the bytes of a write, and the writes of all threads.
CASES = {
    "100 bytes": ("none", 1, 100, 1000),
    "8 KiB": ("none", 1, 8 << 10, 1000),
    "128 KiB": ("none", 1, 128 << 10, 500),
    "1 MiB": ("none", 1, 1 << 20, 200),
    "16 MiB": ("none", 1, 16 << 20, 12),
    "100 bytes, by 16 threads with a file each": ("none", 16, 100, 4000),
    "100 bytes, by 16 threads that append to one file": ("append", 16, 100, 4000),
    "100 bytes, by 16 threads that share a cursor": ("cursor", 16, 100, 1024),
}


def main() -> None:
    print("| Write | A second | At worst | MiB/s |\n|---|--:|--:|--:|")
    with scratch_site(*sys.argv[2:] or ("--nodes", 1)) as site:
        run = ["run", "--mount", "/data=storage-0", "--workdir", "/data", "--", "python3", "-Sc"]
        for name, (sharing, threads, size, count) in CASES.items():
            rates = [count / float(site.perdure(*run, WRITER, sharing, threads, size, count))
                     for _ in range(RUNS)]
            rate = statistics.median(rates)
            print(f"| {name} | {rate:.0f} | {min(rates):.0f} | {rate * size / 2**20:.2f} |",
                  flush=True)


main()
