"""After status 0, `up` has started and `down` has stopped all that they were asked to."""

import fcntl
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PERDURE, eventually
from hosts import Hosts

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

SLOW_CONNECT = """
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const void* address, unsigned size) {
  usleep(150000);
  return syscall(SYS_connect, socket, address, size);
}
"""

# Holds a part's folder as one whose last thread is still in a sync, until its input ends.
DYING_PART = """
import ctypes, fcntl, json, os, sys, threading
lock = open(sys.argv[1] + "/lock", "r+")
fcntl.lockf(lock, fcntl.LOCK_EX)
with open(sys.argv[1] + "/part.json", "w") as record:
    json.dump({"version": 1, "pid": os.getpid(), "address": "127.0.0.1:1"}, record)
threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
SYS_exit = 60
ctypes.CDLL(None).syscall(SYS_exit, 0)
"""


class Machines:
    """Each has a network namespace, and its own folder with a copy of site.toml and the key."""

    def __init__(self, hosts, make_site):
        self.hosts = hosts
        self.sites = [make_site() for _ in hosts.addresses]
        for site, address in zip(self.sites, hosts.addresses):
            site.command = hosts.on(address, PERDURE)
            site.dir.mkdir()
            (site.dir / "key").touch(0o600)
            (site.dir / "key").write_text((hosts.folder / "key").read_text())

    def __getitem__(self, number):
        return self.sites[number]

    def describe(self, *parts):
        """Takes the parts of each machine, as words."""
        text = "version = 1\nshards = 4\n"
        for number, names in enumerate(parts):
            text += (f'[[machine]]\nname = "m{number}"\nrack = "r{number}"\nport = 11000\n'
                     f'host = "{self.hosts.addresses[number]}"\nparts = {names.split()}\n')
        for site in self.sites:
            (site.dir / "site.toml").write_text(text)


@pytest.fixture
def machines(tmp_path, make_site):
    with Hosts(tmp_path, 2) as hosts:
        made = Machines(hosts, make_site)
        try:
            yield made
        finally:
            for site in made.sites:
                site.tear_down()


def state(site, part):
    return site.parts()[part]["state"]


def has_ledger(site):
    return site.run("ledger", "open", "customer", 5, check=False).returncode == 0


@needs_root
def test_each_machine_starts_and_stops_only_its_own_parts(machines):
    machines.describe("node-0 names-0 etcd-0 coordinator-0 ledger-0", "node-1")
    assert "Started 5 of the 6" in machines[0].run("up").stdout
    assert "Started 1 of the 6" in machines[1].run("up").stdout
    assert not (machines[0].dir / "node-1").exists()
    eventually(lambda: has_ledger(machines[0]))
    machines[0].run("run", "--detach", "--name", "p", "--count", 4, "--", "sleep", 1000)

    for option in (["--machine", "m0"], ["--only", "ledger-0"], ["--only", "node-*"]):
        assert "is on m0" in machines[1].refusal("down", *option)
    assert {part["state"] for part in machines[1].parts().values()} == {"running"}

    assert "Stopped 1 of the 6" in machines[1].run("down").stdout
    machines[1].run("up")
    machines[0].run("checkpoint", "p-*")


@needs_root
def test_a_machine_of_a_large_site_that_is_down_asks_few_of_its_nodes(machines):
    site = machines[0]
    machines.describe("node-0", "node-1 names-0 etcd-0 coordinator-0")
    with open(site.dir / "site.toml", "a") as file:
        for number in range(2, 100):
            file.write(f'[[machine]]\nname = "m{number}"\nrack = "r{number % 4}"\n'
                       f'host = "{machines.hosts.addresses[1]}"\nport = {12000 + 10 * number}\n'
                       f'parts = ["node-{number}"]\n')
    trace = site.work / "connects"
    plain = site.command
    site.command = [*plain[:-1], "strace", "-o", trace, "-E", "LSAN_OPTIONS=detect_leaks=0",
                    "--trace=connect", PERDURE]
    try:
        site.run("up", "--machine", "m0")
    finally:
        site.command = plain

    # Six are its own node and those that it asks about the key. If `up` is slow, its patience ends
    # before it has dialled more than eight of the sample.
    assert 6 < len(set(re.findall(r"htons\((\d+)\)", trace.read_text()))) < 30


@needs_root
def test_a_refused_server_fails_up_though_names_is_on_another_machine(machines):
    machines.describe("node-0 names-0 etcd-0 coordinator-0", "ledger-0")
    for number in (0, 1):
        machines[number].run("up", "--machine", f"m{number}")
    eventually(lambda: has_ledger(machines[1]))

    for option in (["--only", "ledger-0"], ["--machine", "m1"]):
        machines[1].run("down", *option)
        shutil.rmtree(machines[1].dir / "ledger-0")
        assert "ledger-0 exited with status 1" in machines[1].refusal("up", *option)


@needs_root
def test_a_member_of_etcd_is_replaced_at_another_address(machines):
    first = "node-0 names-0 coordinator-0 etcd-0 etcd-1"
    machines.describe(first + " etcd-2", "")
    site = machines[0].up()

    def writes():
        return site.run("node", "retire", "node-0", "--undo", check=False).returncode == 0

    eventually(writes)
    site.kill("etcd-2")
    machines.describe(first, "etcd-2")
    machines[1].run("up", "--machine", "m1")
    eventually((machines[1].dir / "etcd-2/data/member/wal").exists, "the new member to start")
    site.kill("etcd-1")

    eventually(writes)


@needs_root
def test_a_part_in_another_pid_namespace_is_not_taken_for_stopped(lone):
    lone.command = ["unshare", "--pid", "--fork", "--mount-proc", PERDURE]
    try:
        assert "ledger-0: its folder" in lone.refusal("down", "--only", "ledger-0")
        assert state(lone, "ledger-0") == "running"
    finally:
        lone.command = [PERDURE]


def test_a_copy_of_the_site_file_in_another_folder_stops_nothing_and_says_so(lone):
    for name in ("site.toml", "key"):
        shutil.copy(lone.dir / name, lone.work)

    refusal = lone.refusal("down", "--dir", lone.work)

    assert "node-0: it runs at" in refusal and "ledger-0: it runs at" in refusal


def test_a_part_that_has_read_its_own_lock_still_holds_its_folder(lone):
    pid = lone.parts()["storage-0"]["pid"]
    os.link(lone.dir / "storage-0/lock", lone.dir / "storage-0/files/backup")
    lone.run("storage", "cat", "backup")
    lone.run("storage", "rm", "backup")

    def has_lost_a_lock():
        with open(lone.dir / "storage-0/lock", "r+") as lock:
            try:
                fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 1 << 62)
            except OSError:
                return False
        return True

    eventually(has_lost_a_lock, "the server to close the file")

    assert lone.parts()["storage-0"]["pid"] == pid
    assert "already running" in lone.refusal("serve", "storage")
    assert "Stopped 1 of" in lone.run("down", "--only", "storage-0").stdout
    assert not [*Path(f"/proc/{pid}").glob("fd/*")]


def test_a_part_that_is_dying_is_not_taken_for_running(lone):
    up = ["up", "--only", "coordinator-0"]
    lone.run("down", "--only", "coordinator-0")
    with subprocess.Popen([sys.executable, "-c", DYING_PART, lone.dir / "coordinator-0"],
                          stdin=subprocess.PIPE) as part:
        eventually(lambda: "State:\tZ" in Path(f"/proc/{part.pid}/status").read_text())

        assert "still ending" in lone.refusal(*up, "--timeout", 1)

    assert "Started 1 of" in lone.run(*up).stdout


@pytest.mark.parametrize("how", ["fails", "does not wait"])
def test_up_returns_only_once_its_parts_can_be_found(empty_site, how):
    site = empty_site
    site.run("up", "--nodes=1", "--queue=30", "--only", "names-0")
    if how == "fails":
        # It comes last, and its folder cannot be made.
        (site.dir / "coordinator-0").touch()
    one_core = {min(os.sched_getaffinity(0))}

    done = site.run("up", *(["--no-wait"] if how != "fails" else []), check=False,
                    preexec_fn=lambda: os.sched_setaffinity(0, one_core))

    assert len(list(site.dir.glob("queue-*/lock"))) == 30
    assert (done.returncode != 0) == (how == "fails")
    site.run("down")


def test_up_sees_that_a_site_is_ready_though_its_nodes_are_slow_to_reach(site):
    library = site.work / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_CONNECT,
                   text=True, check=True)
    env = {**site.env, "LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}

    assert "The site is ready" in site.run("up", env=env).stdout


def test_the_stop_that_takes_the_quorum_checkpoints_the_other_nodes_processes(empty_site):
    site = empty_site.up(nodes=4, storage=0, queue=0, ledger=0)
    site.run("run", "-d", "--name", "solver", "--count", 8, "--checkpoint-every", 600,
             "--", "python3", "-uc", "import time; print()\nwhile True: time.sleep(0.1)")
    for number in range(8):
        site.wait_for_lines(f"solver-{number}", 1)
    site.run("down", "--only", "node-0")
    site.run("checkpoint", "solver-*")
    others = {name: one["checkpoints"] for name, one in site.processes().items()
              if one["node"] != "node-1"}

    site.run("down", "--only", "node-1")

    site.kill()
    site.run("up")
    after = site.processes()
    assert others and all(after[name]["checkpoints"] > count for name, count in others.items())


# Holds a part before it has its folder, until a file is made.
SLOW_START = """
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
__attribute__((constructor)) static void hold(int count, char** words) {
  if (count < 2 || strcmp(words[1], "names") != 0) return;
  close(creat(getenv("HELD"), 0600));
  for (int waits = 0; waits < 60000 && access(getenv("HELD"), F_OK) == 0; ++waits) usleep(1000);
}
"""


def test_a_part_that_is_about_to_run_is_stopped_though_its_launcher_has_died(lone):
    lone.run("down", "--only", "names-0")
    library, held = lone.work / "slow.so", lone.work / "held"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SLOW_START,
                   text=True, check=True)
    slow = {**lone.env, "LD_PRELOAD": str(library), "HELD": str(held),
            "ASAN_OPTIONS": "verify_asan_link_order=0"}
    with lone.start("up", "--only", "names-0", env=slow) as up:
        eventually(held.exists)
        up.kill()

    try:
        assert "names-0: it is starting" in lone.refusal("down", "--only", "names-0")
    finally:
        held.unlink()

    assert "Stopped 1 of" in lone.run("down", "--only", "names-0").stdout


def test_up_fails_for_a_replicated_server_that_has_no_quorum(site):
    site.run("ledger", "open", "customer", 100)
    host = site.parts()["ledger-0"]["replicated"]["node"]
    site.kill(host, *sorted({f"node-{number}" for number in range(4)} - {host})[:2], "ledger-0")

    assert "ledger-0" in site.refusal("up", "--only", "ledger-0", "--timeout", 1)


def test_up_says_so_if_it_cannot_wait_for_a_servers_verdict(lone):
    lone.run("down")

    assert "ledger-0 is not admitted yet" in lone.run("up", "--only", "ledger-0").stderr
    assert "admitted" not in lone.run("up").stderr
