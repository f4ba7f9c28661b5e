"""What a process has open on a real server, and what it asks of the host's sockets."""

import socket
import subprocess
from pathlib import Path

import pytest
from conftest import ROOT, eventually

MOUNTS = ["--mount", "/data=storage-0", "--mount", "/again=storage-0", "--workdir", "/data"]

DEADLOCK = """
import errno, fcntl, os
file = os.open("locked", os.O_RDWR | os.O_CREAT)
(from_child, to_parent), (from_parent, to_child) = os.pipe(), os.pipe()
is_child = os.fork() == 0
fcntl.lockf(file, fcntl.LOCK_EX, 1, is_child)
os.write(to_parent if is_child else to_child, b".")
os.read(from_parent if is_child else from_child, 1)
try:
    fcntl.lockf(file, fcntl.LOCK_EX, 1, not is_child)
    print("granted", flush=True)
except OSError as error:
    print(errno.errorcode[error.errno], flush=True)
os.close(file)
if not is_child:
    os.wait()
"""


def test_what_is_open_stays_itself_whatever_others_rename(lone, tmp_path):
    program = ["python3", "-c", Path(ROOT, "tests/kernel/programs/open_objects.py").read_text()]
    (tmp_path / "native").mkdir()
    native = subprocess.check_output(program, cwd=tmp_path / "native", env=lone.env, text=True)

    assert lone.run("run", *MOUNTS, "--", *program, "/again").stdout == native


RING_MEMBER = """
import errno, fcntl, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
own, wanted = [open(path, "w") for path in sys.argv[1:]]
fcntl.lockf(own, fcntl.LOCK_EX)
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
try: fcntl.lockf(wanted, fcntl.LOCK_EX); print("granted")
except OSError as error: print(errno.errorcode[error.errno])
"""


@pytest.mark.parametrize("servers", ["ab", "aab", "abab", "abc"])
def test_a_deadlock_of_record_locks_on_several_servers_has_one_victim(empty_site, servers):
    site = empty_site.up(nodes=1, storage=3)
    mounts = [f"--mount=/{name}=storage-{number}" for number, name in enumerate("abc")]
    files = [f"/{server}/{number}" for number, server in enumerate(servers)]
    names = [f"member-{number}" for number in range(len(files))]
    for name, own, wanted in zip(names, files, files[1:] + files[:1]):
        site.run("run", "--detach", "--name", name, *mounts, "--", "python3", "-Sc", RING_MEMBER,
                 own, wanted)
        site.wait_for_lines(name, 1)

    for name in names:
        site.run("kill", "--signal", "USR1", name)

    for name in names:
        site.run("wait", name)
    outcomes = sorted(site.run("logs", name).stdout.split()[-1] for name in names)
    assert outcomes == ["EDEADLOCK"] + ["granted"] * (len(names) - 1)


def test_a_deadlock_of_record_locks_between_its_processes_is_broken(lone):
    for where in (MOUNTS, []):
        done = lone.run("run", *where, "--", "python3", "-c", DEADLOCK)

        assert sorted(done.stdout.split()) == ["EDEADLOCK", "granted"]


def test_a_sockets_options_act_on_the_wire(lone):
    with socket.socket(type=socket.SOCK_DGRAM) as peer:
        peer.bind(("127.0.0.1", 0))
        peer.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        lone.run("run", "--", "python3", "-c", f"""
import socket
own = socket.socket(type=socket.SOCK_DGRAM)
for service in (16, 8):
    own.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, service)
    own.sendto(b"x", {peer.getsockname()})""")

        assert [peer.recvmsg(1, 64)[1][0][2] for _ in range(2)] == [b"\x10", b"\x08"]


def test_a_server_forgets_the_handles_that_were_closed_just_before_a_crash(lone):
    lone.run("run", "--detach", "--name", "writer", *MOUNTS, "--", "python3", "-uc", """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
kept, *files = [os.open(str(number), os.O_WRONLY | os.O_CREAT) for number in range(50)]
for file in files:
    os.write(file, b"x")
    os.fsync(file)
for file in files:
    os.close(file)
while True:
    print("waiting")
    signal.sigwait([signal.SIGUSR1])
    for _ in range(3):
        os.write(kept, b"x")
        os.fsync(kept)""")
    lone.wait_for_lines("writer", 1)
    lone.run("checkpoint", "writer")
    lone.kill("node-0")
    lone.run("up")

    lone.run("kill", "--signal", "USR1", "writer")

    lone.wait_for_lines("writer", 2)
    eventually(lambda: len(lone.query("storage-0",
                                      "SELECT DISTINCT handle FROM kit_completions")) < 5,
               "the records to go")


@pytest.mark.parametrize("nodes", [1, 4])
def test_one_time_that_is_set_to_the_present_is_in_order_with_writes(empty_site, nodes):
    site = empty_site.up(nodes=nodes)
    site.run("run", "--detach", "--name", "job", "--clock", "paused", "--mount", "/m=storage-0",
             "--workdir", "/m", "--", "sh", "-ec", """
        touch -d @1 stamp; echo; until [ -e go ]; do sleep 0.05; done
        echo > data; touch -m stamp; [ ! data -nt stamp ]; stat -c %X stamp""")
    site.wait_for_lines("job", 1)
    site.run("down")
    site.run("up")
    site.run("storage", "put", "-", "go", input="")

    site.run("wait", "job")
    assert site.run("logs", "job").stdout == "\n1\n"
