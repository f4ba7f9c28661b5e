"""A program that reads its own journal back."""

import json
import os

import pytest

READER = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
plans = os.urandom(1 << 18)
with open("/perdure/journal/plans", "ab") as journal:
    journal.write(plans)
print("written", flush=True)
signal.sigwait([signal.SIGUSR1])
try:
    print(open("/perdure/journal/plans", "rb").read() == plans)
except OSError as error:
    print(error.strerror)
"""


def read_after_rot(site, everywhere=False):
    site.run("run", "--detach", "--name", "reader", "--checkpoint-every", 3600, "--",
             "/usr/bin/python3", "-c", READER)
    site.wait_for_lines("reader", 1)
    site.run("checkpoint", "reader")
    nodes = "node-*" if everywhere else site.processes()["reader"]["node"]
    for pack in site.dir.glob(f"{nodes}/store/blobs-*.data"):
        with pack.open("r+b") as file:
            file.write(os.urandom(pack.stat().st_size))
            os.fsync(file.fileno())
    site.run("kill", "--signal", "USR1", "reader")
    site.run("wait", "reader")
    return site.run("logs", "reader").stdout.splitlines()[-1]


def test_a_read_waits_for_a_sound_copy(site):
    assert read_after_rot(site) == "True"


def test_a_read_fails_if_there_is_no_other_copy(lone):
    assert read_after_rot(lone) == "No data available"


def test_a_read_fails_if_every_copy_is_damaged(empty_site):
    # With two members, a committed blob is on both.
    site = empty_site.up(nodes=2, storage=0, queue=0, ledger=0)

    assert read_after_rot(site, everywhere=True) == "No data available"


SEEKER = """
import errno, os
first, second = (os.open("/perdure/journal/plans", os.O_RDWR | os.O_CREAT) for _ in range(2))
for journal in first, second, first: os.write(journal, b"a")
os.lseek(first, 0, os.SEEK_SET)
for write in lambda: os.write(first, b"b"), lambda: os.pwrite(second, b"b", 1):
    try: write()
    except OSError as error: print(errno.errorcode[error.errno])
os.pwrite(first, b"c", 3)
os.lseek(first, 0, os.SEEK_END)
os.write(first, b"d")
print(os.pread(first, 9, 0).decode())
"""


def test_a_write_that_aims_anywhere_but_at_the_end_is_refused(lone):
    assert lone.run("run", "--", "python3", "-Sc", SEEKER).stdout == "EPERM\nEPERM\naaacd\n"


def test_a_write_after_a_seek_to_the_start_is_refused(lone):
    said = lone.refusal("run", "--name", "job", "--", "python3", "-c", """
import os
first = os.open("/perdure/journal/state", os.O_WRONLY | os.O_CREAT)
os.write(first, b"1"), os.lseek(first, 1, os.SEEK_SET)
with open("/perdure/journal/state", "a") as file: file.write("2")
os.write(first, b"0")
fd = os.open("/perdure/journal/state", os.O_RDWR)
os.lseek(fd, 0, os.SEEK_SET), os.write(fd, b"125")""")

    assert "PermissionError" in said
    assert lone.run("journal", "job", "state").stdout == "120"


LONG_WRITE = """
import os, threading, time
def write(byte):
    journal = os.open("/perdure/journal/long", os.O_WRONLY | os.O_CREAT)
    assert os.write(journal, byte * (24 << 20)) == 24 << 20
    assert os.lseek(journal, 0, os.SEEK_CUR) % (24 << 20) == 0
"""


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_long_writes_through_separate_openings_show_whole_and_do_not_mix(lone, options):
    lone.run("run", "--name", "p", *options, "--", "/usr/bin/python3", "-c", LONG_WRITE + """
journal = os.open("/perdure/journal/long", os.O_RDONLY | os.O_CREAT)
writers = [threading.Thread(target=write, args=[byte]) for byte in (b"a", b"b")]
for writer in writers: writer.start()
while any(writer.is_alive() for writer in writers):
    assert os.fstat(journal).st_size % (24 << 20) == 0
    time.sleep(0.001)""")

    got = lone.run("journal", "p", "long", text=False).stdout
    is_whole = {got[:24 << 20], got[24 << 20:]} == {b"a" * (24 << 20), b"b" * (24 << 20)}
    assert is_whole


def test_a_kill_leaves_a_journal_at_its_last_whole_write(lone):
    lone.run("run", "--detach", "--name", "p", "--", "/usr/bin/python3", "-uc",
             LONG_WRITE + "while True: write(b'a'); print()")
    lone.wait_for_lines("p", 1)

    lone.run("kill", "p")
    lone.run("run", "--replace", "--name", "p", "--", "sh", "-c",
             "printf end >> /perdure/journal/long")

    got = lone.run("journal", "p", "long", text=False).stdout
    assert (len(got) % (24 << 20), got.lstrip(b"a")[:9]) == (3, b"end")


def test_a_long_write_that_passes_the_limit_is_absent(lone):
    said = lone.run("run", "--name", "p", "--disk", "8MiB", "--", "/usr/bin/python3", "-c", """
import errno, os
journal = os.open("/perdure/journal/long", os.O_WRONLY | os.O_CREAT)
os.write(journal, b"first ")
try: os.write(journal, bytes(12 << 20))
except OSError as error: print(errno.errorcode[error.errno], flush=True)
os.write(journal, b"last")""", check=False)

    assert (said.returncode, said.stdout) == (0, "EDQUOT\n")
    assert lone.run("journal", "p", "long").stdout == "first last"


def test_the_unfinished_writes_of_killed_children_take_none_of_the_limit(lone):
    said = lone.run("run", "--name", "p", "--disk", "64MiB", "--", "/usr/bin/python3", "-c", """
import os, time
data = bytes(62 << 20)
for number in range(20):
    journal = os.open(f"/perdure/journal/{number}", os.O_WRONLY | os.O_CREAT)
    ready, tell = os.pipe()
    if (child := os.fork()) == 0: os.write(tell, b"x"), os.write(journal, data), time.sleep(600)
    os.read(ready, 1), time.sleep(0.001), os.kill(child, 9), os.wait()
    if os.fstat(journal).st_size > 0: break
else: os.write(os.open("/perdure/journal/own", os.O_WRONLY | os.O_CREAT), data)""")

    listing = lone.run("journal", "p", "--json").stdout.splitlines()
    assert [one["end"] for one in map(json.loads, listing) if one["end"]] == [62 << 20], said


def test_a_reader_gets_no_part_of_a_write_that_is_made_while_it_reads(lone):
    lone.run("run", "--detach", "--name", "p", "--", "/usr/bin/python3", "-uc", """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
journal = os.open("/perdure/journal/long", os.O_WRONLY | os.O_CREAT)
while True: os.write(journal, bytes(9 << 20)), print(), signal.sigwait([signal.SIGUSR1])""")
    lone.wait_for_lines("p", 1)

    with lone.start("journal", "p", "long", text=False) as reader:
        first = reader.stdout.read(1)
        lone.run("kill", "--signal", "USR1", "p")
        lone.wait_for_lines("p", 2)
        size = len(first + reader.stdout.read())

    assert (reader.returncode, size) == (0, 9 << 20)
