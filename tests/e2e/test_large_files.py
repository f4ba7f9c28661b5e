"""Large files on mounts and in bundles come in as they are used, once for each node."""

import contextlib
import mmap
import os
import random
import shutil
import signal
import socket
from pathlib import Path

import pytest
from conftest import eventually
from disks import MIB
from large_files import MAP, Readers, put


def lazy_files(site):
    """Those of node-0."""
    links = []
    for link in Path(f"/proc/{site.parts()['node-0']['pid']}/fd").iterdir():
        try:
            if "memfd:lazy" in os.readlink(link):
                links.append(link)
        except FileNotFoundError:
            pass
    return links


def lazy_bytes(site):
    """What node-0 holds of each lazy file."""
    sizes = []
    for link in lazy_files(site):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(link.stat().st_blocks * 512)
    return sizes


def test_a_mapping_outlasts_its_files_replacement_and_the_loss_of_its_node(site):
    old = random.Random(1).randbytes(4 * MIB)
    put(site, old)
    readers = Readers(site, "/data/matrix", old)
    readers.read(0)
    put(site, bytes(MIB))
    readers.read(1)
    eventually(lambda: all(copy["state"] == "whole"
                           for copy in site.parts()["storage-0"]["replicated"]["copies"]))

    node = site.wait_for_state("read-0", "running")["node"]
    site.kill(node)
    shutil.rmtree(site.dir / node / "store")

    readers.read(3)


def test_an_unguarded_mapping_spoils_a_file_for_no_program(lone):
    """A program that tampers with its stub can get such a mapping."""
    content = random.Random(5).randbytes(8 * MIB)
    put(lone, content)
    readers = Readers(lone, "/data/matrix", content)
    readers.read(0)
    (link,) = lazy_files(lone)

    with open(link, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as view:
        assert view[-MIB:] == bytes(MIB)

    readers.read(7)


@pytest.mark.pinned
def test_a_shared_folders_file_is_held_once_and_freed_when_it_is_unmapped(lone):
    old = random.Random(2).randbytes(40 * MIB)
    matrix = lone.dir / "storage-0/files/matrix"
    matrix.write_bytes(old)
    readers = Readers(lone, "/data/matrix", old, count=3)
    readers.read(0)
    (held,) = lazy_bytes(lone)
    assert MIB <= held <= 16 * MIB
    assert len(os.listdir(lone.dir / "storage-0/kept")) == 1

    lone.run("checkpoint", "read-0")
    lone.kill()
    (lone.dir / "draft").write_bytes(bytes(len(old)))
    (lone.dir / "draft").rename(matrix)
    lone.up()
    readers.read(39)

    readers.ask(-1)
    eventually(lambda: lazy_bytes(lone) == [])
    eventually(lambda: len(lone.query(
        "storage-0", "SELECT 1 FROM holds JOIN objects ON object = id WHERE kept")) <= 1)


def test_a_write_that_a_shared_mapping_would_miss_is_refused_until_that_is_unmapped(site):
    def write(script):
        return site.run("run", "--mount", "/data=storage-0", "--", "sh", "-c", script, check=False)

    put(site, b"old")
    readers = Readers(site, "/data/matrix", b"old")
    site.kill()
    site.up()

    assert "Text file busy" in write("echo new > /data/matrix").stderr
    assert write("echo more >> /data/matrix").returncode == 0
    readers.read(0)
    readers.ask(-1)
    eventually(lambda: write("echo new > /data/matrix").returncode == 0)


@pytest.mark.pinned
@pytest.mark.parametrize("has_outage", [False, True])
def test_the_hosts_write_ends_a_shared_mapping_but_its_touch_does_not(lone, has_outage):
    matrix = lone.dir / "storage-0/files/matrix"
    matrix.write_bytes(b"old")
    readers = Readers(lone, "/data/matrix", b"old")
    matrix.touch()
    readers.read(0)

    if has_outage:
        lone.kill()
    matrix.write_bytes(b"new")
    os.link(matrix.with_name("ask-0"), matrix.with_name("ask-1"))
    lone.up()

    for name in readers.names:
        assert lone.run("wait", name, check=False).returncode == 128 + signal.SIGBUS
        assert "has changed /data/matrix in place" in lone.run("events", name).stdout
    readers.check()


@pytest.mark.pinned
@pytest.mark.parametrize("is_down", [False, True])
def test_no_news_of_the_hosts_write_overtakes_the_end_of_a_shared_mapping(lone, is_down):
    matrix = lone.dir / "storage-0/files/matrix"
    matrix.write_bytes(b"old")
    with socket.create_server(("127.0.0.1", 0)) as door:
        door.settimeout(60)
        lone.run("run", "--detach", "--name", "read", "--mount", "/data=storage-0",
                 "--", "/usr/bin/python3", "-Suc", MAP + f"""
import socket
view[:]
peer = socket.create_connection({door.getsockname()})
while peer.recv(1): peer.send(view[:])""")
        peer, _ = door.accept()

    def ask():
        peer.send(b"?")
        return peer.recv(3)

    with peer:
        peer.settimeout(60)
        assert ask() == b"old"
        matrix.with_name("link").hardlink_to(matrix)
        lone.kill("storage-0")
        peer.send(b"?")
        lone.wait_for("read", lambda one: one["waiting_for"] == "storage-0, for a mapped file")
        lone.up()
        assert peer.recv(3) == b"old", "an outage alone ends no mapping"
        if is_down:
            lone.kill("storage-0")
        with matrix.open("r+b") as file:
            file.write(b"new")
        peer.send(b"?")
        lone.run("run", "--", "true")  # The node has had the question for a while.
        lone.up()
        assert peer.recv(3) == b""
    assert lone.run("wait", "read", check=False).returncode == 128 + signal.SIGBUS


@pytest.mark.pinned
def test_a_page_waits_for_its_server_and_ps_says_so(lone):
    put(lone, b"m" * MIB)
    lone.run("run", "--detach", "--name", "read", "--mount", "/data=storage-0",
             "--", "/usr/bin/python3", "-Suc", MAP + """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("mapped"); signal.sigwait([signal.SIGUSR1]); print(view[-1:])""")
    lone.wait_for_lines("read", 1)
    lone.kill("storage-0")
    lone.run("kill", "--signal", "USR1", "read")
    lone.wait_for("read", lambda process: process["waiting_for"] == "storage-0, for a mapped file")

    lone.up()

    lone.run("wait", "read")
    assert lone.run("logs", "read").stdout == "mapped\nb'm'\n"


def test_a_file_that_is_larger_than_its_nodes_memory_is_read_twice(empty_site):
    site = empty_site
    site.run("up", "--nodes", 1, "--only", "names-0")
    described = site.dir / "site.toml"
    described.write_text(
        described.read_text().replace("[[machine]]\n", "[[machine]]\nmemory_mib = 128\n"))
    site.up()
    with (site.dir / "storage-0/files/matrix").open("wb") as file:
        for number in range(200):
            file.seek(number * MIB)
            file.write(bytes([number]))
    site.run("run", "--detach", "--name", "read", "--mount", "/data=storage-0",
             "--", "/usr/bin/python3", "-Suc", MAP + """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
while True: print(sum(view[::1 << 16])); signal.sigwait([signal.SIGUSR1])""")
    site.wait_for_lines("read", 1)
    eventually(lambda: sum(lazy_bytes(site)) <= 128 * MIB)

    site.run("kill", "--signal", "USR1", "read")

    site.wait_for_lines("read", 2)
    assert site.run("logs", "read").stdout.split() == [str(sum(range(200)))] * 2


def bytes_written_by(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])


def test_a_large_bundle_is_read_as_it_is_used_and_is_not_sent_again(lone):
    old = random.Random(3).randbytes(40 * MIB)
    app = lone.work / "app"
    app.mkdir()
    (app / "matrix").write_bytes(old)
    readers = Readers(lone, app / "matrix", old, "--bundle", app)
    readers.read(0)
    lone.kill()
    lone.up()
    readers.read(39)
    (held,) = lazy_bytes(lone)
    assert held <= 4 * MIB

    def run_tail():
        command = lone.start("run", "--bundle", app, "--", "tail", "-c", 3, app / "matrix",
                             text=False)
        os.waitid(os.P_PID, command.pid, os.WEXITED | os.WNOWAIT)
        has_packed = bytes_written_by(command.pid) > len(old)
        return command.communicate()[0], has_packed

    assert run_tail() == (old[-3:], False)
    before = (app / "matrix").stat()
    (app / "matrix").write_bytes(old[:-3] + b"new")
    os.utime(app / "matrix", ns=(before.st_atime_ns, before.st_mtime_ns))
    assert run_tail() == (b"new", True)
    readers.read(38)


def test_what_has_been_unmapped_stops_neither_a_truncation_nor_a_new_version(site):
    site.run("run", "--mount", "/data=storage-0", "--workdir", "/data", "--", "python3", "-c", """
import mmap, os
def read_end():
    with open("log") as log, mmap.mmap(log.fileno(), 0, access=mmap.ACCESS_READ) as view:
        return view[-1]
with open("log", "w") as log: log.truncate(8 << 20)
read_end()
os.truncate("log", 3 << 20)
for turn in range(40):
    with open("log", "ab") as log: log.write(bytes([turn]))
    assert read_end() == turn""")
