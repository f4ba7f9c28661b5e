"""A program's libraries are uploaded once, and come back as they are touched."""

import os
import random
import re
import subprocess
import time
from pathlib import Path

MIB = 1 << 20

READ = "import sys, zlib; print(zlib.crc32(open(sys.argv[1], 'rb').read()))"


def bytes_written(site):
    return sum(int(re.search(r"wchar: (\d+)", Path(f"/proc/{part['pid']}/io").read_text())[1])
               for part in site.parts().values() if part["kind"] == "node")


def test_a_repeated_start_uploads_nothing_and_notices_a_change(lone, host_folder):
    table = Path(host_folder) / "table"
    table.write_bytes(random.Random(1).randbytes(24 * MIB))
    table.chmod(0o644)

    def read(name):
        return lone.run("run", "--name", name, "--", "/usr/bin/python3", "-Sc", READ, table,
                        check=False)
    first = read("first").stdout
    time.sleep(4)  # A blob that nothing holds is gone by then.

    before = bytes_written(lone)
    assert read("second").stdout == first
    assert bytes_written(lone) - before < 12 * MIB

    with table.open("r+b") as file:
        file.write(b"changed")
    assert read("third").stdout not in (first, "")
    table.chmod(0)
    assert "Permission denied" in read("fourth").stderr


# For each line of its input, it reads that file twice, and prints what it found the second time.
ASK_TWICE = """
import sys
def read(path):
    try: return open(path).read()
    except OSError as error: return error.strerror
for path in map(str.strip, sys.stdin):
    read(path)
    print(read(path), flush=True)
"""


def test_a_remembered_answer_ends_with_a_change_of_a_file_a_name_or_a_right(lone, host_folder):
    library = host_folder / "venv/lib"
    library.mkdir(parents=True)
    for name in ("rewritten", "shut-in"):
        (library / name).write_text("old")
    time.sleep(3.1)  # A file that has just changed is never remembered.

    with lone.start("run", "--", "python3", "-Sc", ASK_TWICE, stdin=subprocess.PIPE) as run:
        def read(name):
            print(library / name, file=run.stdin, flush=True)
            return run.stdout.readline().strip()

        assert read("rewritten") == "old"
        (library / "rewritten").write_text("new")
        assert read("rewritten") == "new"

        assert read("added") == "No such file or directory"
        (library / "added").write_text("new")
        assert read("added") == "new"

        assert read("shut-in") == "old"
        library.parent.chmod(0)
        assert read("shut-in") == "Permission denied"
        library.parent.chmod(0o755)


def test_a_remembered_file_is_hidden_as_soon_as_it_becomes_a_secret(lone, host_folder):
    library, keys = host_folder / "venv/lib", host_folder / "etc/keys"
    for folder in (library, keys):
        folder.mkdir(parents=True)
    for name in ("named", "linked"):
        (library / name).write_text("open")
    links = next(lone.dir.glob("**/.private"))
    (links / "later").symlink_to(keys / "key")
    time.sleep(3.1)  # A file that has just changed is never remembered.

    with lone.start("run", "--", "python3", "-Sc", ASK_TWICE, stdin=subprocess.PIPE) as run:
        def read(name):
            print(library / name, file=run.stdin, flush=True)
            return run.stdout.readline().strip()

        assert read("named") == "open"
        (links / "new").symlink_to(library / "named")
        assert read("named") == "Permission denied"

        assert read("linked") == "open"
        (keys / "key").symlink_to(library / "linked")
        assert read("linked") == "Permission denied"


# Its 12 MiB of constants hold 7 and then zeros. It prints the first once at each resume.
LIBRARY = """
const char table[12 << 20] = {7};
int first(void) { return *(volatile const char*)table; }
"""
CALLER = """
import ctypes, os, sys
library = ctypes.CDLL(sys.argv[1])
resumed = os.open("/perdure/resumed", os.O_RDONLY)
while True:
    print(library.first(), flush=True)
    os.read(resumed, 4096)
"""


def test_a_restart_reads_only_the_part_of_a_library_that_is_used(site, host_folder):
    library = Path(host_folder) / "libtable.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=LIBRARY,
                   text=True, check=True)
    site.run("run", "--detach", "--name", "caller", "--", "/usr/bin/python3", "-Sc", CALLER,
             library)
    site.wait_for_lines("caller", 1)
    site.run("checkpoint", "caller")

    site.kill()
    site.up()
    site.wait_for_lines("caller", 2)

    assert site.run("logs", "caller").stdout.split()[:2] == ["7", "7"]
    node = site.parts()[site.wait_for_state("caller", "running")["node"]]["pid"]
    (held,) = (status.st_blocks * 512 for status in statuses_of_open_files(node)
               if status.st_size == library.stat().st_size)
    assert held < 3 * MIB


def statuses_of_open_files(pid):
    for link in Path(f"/proc/{pid}/fd").iterdir():
        try:
            yield os.stat(link)
        except FileNotFoundError:
            pass
