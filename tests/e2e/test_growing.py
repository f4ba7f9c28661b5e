"""A site whose nodes change, while some site.toml or etcd lags behind."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import Site, eventually
from site_files import wipe
from site_state import shards

# As a CPU that keeps its AVX registers elsewhere.
OTHER_CPU = r"""
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
static void answer(int number, siginfo_t* info, void* context) {
  greg_t* r = ((ucontext_t*)context)->uc_mcontext.gregs;
  if (*(unsigned short*)r[REG_RIP] != 0xa20f) { signal(number, SIG_DFL); return; }
  unsigned leaf = r[REG_RAX], set = r[REG_RCX], a, b, c, d;
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  __cpuid_count(leaf, set, a, b, c, d);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  if (leaf == 0xd && set == 2) b += 64;
  r[REG_RAX] = a, r[REG_RBX] = b, r[REG_RCX] = c, r[REG_RDX] = d, r[REG_RIP] += 2;
}
__attribute__((constructor)) static void begin(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer, .sa_flags = SA_SIGINFO}, 0);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
}
"""


def describe(site, name, change):
    """Writes a changed copy of site.toml beside it."""
    text = change((site.dir / "site.toml").read_text())
    (site.dir / "draft").write_text(text)
    return (site.dir / "draft").rename(site.dir / name)


def without(node):
    return lambda text: re.sub(f'"{node}",? ?', "", text)


def start_idlers(site, *options):
    site.run("run", *options, "--detach", "--name", "idle", "--count", 8, "--", "sleep", 1000)


def test_a_name_keeps_its_shard_when_the_default_count_changes(lone):
    start_idlers(lone)
    lone.run("down")
    other = describe(lone, "other.toml", lambda text: text.replace("shards = 8", "shards = 5"))
    lone.run("up", "--site", other, "--no-wait")

    start_idlers(lone, "--site", other)

    for file in (other, lone.dir / "site.toml"):
        listed = lone.json("ps", "--site", file)["processes"]
        assert [one["name"] for one in listed] == [f"idle-{number}" for number in range(8)]
    eventually(lambda: lone.run("queue", "length", "q", check=False).returncode == 0)


def test_commands_name_a_site_file_that_lacks_a_node(site):
    old = describe(site, "old.toml", without("node-3"))
    eventually(lambda: "site.toml is out of date" in site.run("ps", "--site", old,
                                                              check=False).stderr)


def test_a_rotation_refuses_a_site_file_that_lacks_a_node(site):
    old = describe(site, "old.toml", without("node-3"))
    site.run("key", "add")
    eventually(lambda: all(shard["state"] == "ok" for shard in shards(site)))

    assert "node-3 holds replicas, but is not in" in site.refusal("key", "use", "--site", old)


def test_a_restart_needs_no_coordinator_to_find_an_added_node(empty_site):
    site = empty_site
    site.run("up", "--nodes", 2, "--only", "names-0")
    describe(site, "site.toml", lambda text: text.replace("shards = 16", "shards = 2"))
    old = describe(site, "old.toml", without("node-1"))
    site.run("up", "--site", old)
    site.run("down", "--only", "coordinator-*")
    site.up()
    eventually(lambda: all(len(shard["members"]) == 2 and shard["state"] == "ok"
                           for shard in shards(site)))
    site.run("down")

    site.run("up", "--site", old, "--machine", "machine-0", "--only", "node-0")

    site.run("up", "--only", "node-1")
    assert site.json("status")["shards"]["owned"] == 2


def test_a_shard_that_lacks_members_is_not_ok(empty_site):
    site = empty_site.up(nodes=2)
    site.run("node", "retire", "node-1", "--yes")
    eventually(lambda: {shard["state"] for shard in shards(site)} == {"ok"})
    site.run("down", "--only", "coordinator-*")

    site.run("node", "retire", "node-1", "--undo")

    assert all("has 1 of its 2 members" in shard["state"] for shard in shards(site))
    assert "most of etcd" in site.run("status").stdout


def test_another_cpu_may_join_but_a_drain_onto_it_needs_a_yes(site):
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", site.work / "cpu.so"],
                   input=OTHER_CPU, text=True, check=True)
    other_cpu = {**site.env, "LD_PRELOAD": str(site.work / "cpu.so"),
                 "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
    site.run("down", "--only", "node-3")
    site.run("up", "--only", "node-3", env=other_cpu)

    assert "the CPUs of node-0 and node-3" in site.refusal("drain", "node-0")

    wipe(site, "node-2")
    site.run("up", "--only", "node-2", env=other_cpu)


def test_a_process_that_no_member_can_run_is_parked_until_one_can(site: Site) -> None:
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", site.work / "cpu.so"],
                   input=OTHER_CPU, text=True, check=True)
    other_cpu = {**site.env, "LD_PRELOAD": str(site.work / "cpu.so"),
                 "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
    site.run("run", "--detach", "--name", "job", "--", "sleep", 1000)
    site.run("checkpoint", "job")
    site.run("down", "--only", "node-*")
    site.run("up", "--only", "node-*", env=other_cpu)

    assert "layout for the AVX registers" in site.wait_for_state("job", "parked")["reason"]

    site.run("down", "--only", "node-2")
    site.run("up", "--only", "node-2")
    site.run("resume", "--detach", "job")
    assert site.wait_for_state("job", "running")["node"] == "node-2"


@pytest.mark.skipif("avx512f" not in Path("/proc/cpuinfo").read_text(), reason="needs AVX-512")
def test_a_cpu_that_misreports_its_registers_refuses_a_process_and_stays_up(site: Site) -> None:
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", site.work / "cpu.so"],
                   input=OTHER_CPU.replace("set == 2) b += 64", "set == 7) b += 1 << 16"),
                   text=True, check=True)
    other_cpu = {**site.env, "LD_PRELOAD": str(site.work / "cpu.so"),
                 "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
    site.run("run", "--detach", "--name", "job", "--", "sleep", 1000)
    site.run("checkpoint", "job")
    site.run("down", "--only", "node-3")
    site.run("up", "--only", "node-3", env=other_cpu)

    assert "the CPUs of node-0 and node-3" in site.refusal("drain", "node-0")

    site.run("down", "--only", "node-*")
    site.run("up", "--only", "node-*", env=other_cpu)
    assert "outside its XSAVE area" in site.wait_for_state("job", "parked")["reason"]


def test_a_site_moves_from_its_only_node_to_another(empty_site):
    site = empty_site
    site.run("up", "--nodes", 2, "--only", "names-0")
    site.run("down")
    both = (site.dir / "site.toml").read_text()
    describe(site, "site.toml", without("node-1"))
    # The servers copy node-0's count of starts, which node-1 will not reach.
    for command in ("up", "down") * 3 + ("up",):
        site.run(command)
    site.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    describe(site, "site.toml", lambda _: both)
    site.run("up")
    eventually(lambda: all(len(shard["members"]) == 2 and shard["state"] == "ok"
                           for shard in shards(site)))
    site.run("node", "retire", "node-0", "--yes")
    site.run("down")

    describe(site, "site.toml", without("node-0"))
    site.run("up")

    assert site.run("journal", "job", "notes").stdout == "kept\n"


def test_up_restarts_the_nodes_whose_ports_a_removed_one_has_moved(empty_site):
    site = empty_site
    site.run("up", "--one-machine", "--nodes", 3)
    start_idlers(site)
    assert "then run `perdure up` there" in site.run("node", "retire", "node-0", "--yes").stdout
    whole = (site.dir / "site.toml").read_text()
    pids = {site.parts()[node]["pid"] for node in ("node-1", "node-2")}
    try:
        describe(site, "site.toml", without("node-0"))
        assert "put it back and stop it first" in site.refusal("up")
    finally:
        describe(site, "site.toml", lambda _: whole)
    assert all(os.path.exists(f"/proc/{pid}/cwd") for pid in pids)
    site.run("down", "--only", "node-0")
    describe(site, "site.toml", without("node-0"))

    assert "Stopped 2 parts" in site.run("up").stdout

    assert len(site.processes()) == 8
    assert "Stopped" not in site.run("up").stdout


def test_a_copy_from_a_time_with_other_nodes_is_not_believed_alone(empty_site):
    site = empty_site.up(nodes=2)
    node, copy = site.dir / "node-0", site.work / "copy"
    site.run("node", "retire", "node-1", "--yes")
    site.run("down")
    shutil.copytree(node, copy)
    site.run("up")
    site.run("run", "--name", "job", "--", "sh", "-c", "echo kept > /perdure/journal/notes")
    site.run("down")
    node.rename(site.work / "current")
    copy.rename(node)

    site.run("up", "--no-wait")
    eventually(lambda: "disk is old" in site.run("shard", "list", check=False).stdout)
    assert site.json("status")["shards"]["owned"] == 0
    site.run("down")
    describe(site, "site.toml", without("node-1"))
    assert "old copy" in site.refusal("up")

    site.run("down")
    shutil.rmtree(node)
    (site.work / "current").rename(node)
    site.run("up")
    assert site.run("journal", "job", "notes").stdout == "kept\n"


def test_a_new_node_with_a_retired_number_is_shown_as_retired(empty_site):
    site = empty_site.up(nodes=2)
    site.run("node", "retire", "node-1", "--yes")
    wipe(site, "node-1")

    site.run("up")

    assert site.parts()["node-1"]["retired"] and not site.parts()["node-0"]["retired"]
    assert "node-1 is retired" in site.run("status").stdout
