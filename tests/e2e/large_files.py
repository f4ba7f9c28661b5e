"""Programs that map a large file on a storage server, and check what they read."""

import zlib

from disks import MIB

# It maps a file, and prints the checksum of each MiB that a file in the mount asks for.
READER = """
import itertools, mmap, os, sys, time, zlib
file = os.open(sys.argv[1], os.O_RDONLY)
view = mmap.mmap(file, 0, access=mmap.ACCESS_READ)
os.close(file)
print("mapped", flush=True)
for turn in itertools.count():
    while not os.path.exists(f"/data/ask-{turn}"):
        time.sleep(0.02)
    wanted = int(open(f"/data/ask-{turn}").read())
    if wanted < 0:
        view.close()
    else:
        print(zlib.crc32(view[wanted << 20:wanted + 1 << 20]), flush=True)
"""
MAP = """
import mmap, os, signal
view = mmap.mmap(os.open("/data/matrix", os.O_RDONLY), 0, access=mmap.ACCESS_READ)"""


class Readers:
    def __init__(self, site, path, content, *options, count=2):
        self.site, self.content, self.asked = site, content, []
        self.names = [f"read-{number}" for number in range(count)]
        site.run("run", "--detach", "--name", "read", "--count", count, *options,
                 "--mount", "/data=storage-0", "--", "/usr/bin/python3", "-Sc", READER, path)
        self.check()

    def ask(self, wanted):
        self.site.run("storage", "put", "-", f"ask-{len(self.asked)}", input=str(wanted))
        self.asked.append(wanted)

    def check(self):
        sums = [str(zlib.crc32(self.content[at * MIB:(at + 1) * MIB])) for at in self.asked]
        for name in self.names:
            self.site.wait_for_lines(name, 1 + len(sums))
            assert self.site.run("logs", name).stdout.split() == ["mapped", *sums]

    def read(self, wanted):
        self.ask(wanted)
        self.check()


def put(site, content):
    (site.work / "matrix").write_bytes(content)
    site.run("storage", "put", "matrix", "matrix")
