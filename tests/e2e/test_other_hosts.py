"""A site on an older Linux with no cpuid faulting, and in a container. Seccomp stands in for both.

tools/on-debian-kernel runs tests on the real one.
"""

import errno
import json
import subprocess
from pathlib import Path

import pytest
from conftest import PERDURE, ROOT, SANITIZED, Site
from crashes import await_life, crash
from payments import paying

LESSER_HOST = [ROOT / "tools" / "confined", ROOT / "tests" / "guest" / "lesser_host.json"]
CONTAINER = [ROOT / "tools" / "confined", ROOT / "packaging" / "seccomp.json"]

# std::random_device uses rdseed if cpuid shows it, and no replay could repeat that.
GAMBLER = """#include <unistd.h>
#include <iostream>
#include <numeric>
#include <random>
int main() {
  std::vector<unsigned long> heap(1 << 20);
  for (std::random_device chance;; usleep(20000)) {
    const unsigned drawn = chance();
    heap[drawn % heap.size()] += drawn;
    std::cout << drawn << ' ' << std::reduce(heap.begin(), heap.end()) << std::endl;
  }
}"""


def start_gambler(site, folder):
    subprocess.run(["c++", "-O1", "-xc++", "-", "-o", folder / "gambler"], input=GAMBLER, text=True,
                   check=True)
    site.run("run", "--detach", "--name", "gambler", "--", folder / "gambler")


def await_more_draws(site, resumes):
    """Every sum must be that of all the draws that were ever shown."""
    await_life(site, "gambler", resumes, 0)
    site.run("checkpoint", "gambler")
    site.wait_for_lines("gambler", site.run("logs", "gambler").stdout.count("\n") + 3)
    total = 0
    for line in site.run("logs", "gambler").stdout.splitlines():
        drawn, shown = map(int, line.split())
        total += drawn
        assert shown == total
    return await_life(site, "gambler", resumes, 0)


@pytest.mark.parametrize("host", [LESSER_HOST, CONTAINER], ids=["lesser", "container"])
def test_a_process_survives_crashes(empty_site, host_folder, host):
    if SANITIZED and host == CONTAINER:
        pytest.skip("the sanitizers make system calls that the profile refuses")
    empty_site.command = [*host, PERDURE]
    site = empty_site.up(nodes=3)
    site.command = [PERDURE]
    start_gambler(site, host_folder)

    crash(site, await_more_draws(site, 0), "process")
    process = await_more_draws(site, 1)
    site.command = [*host, PERDURE]
    crash(site, process, "site")

    await_more_draws(site, 2)


def test_a_process_goes_from_a_host_with_every_feature_to_one_with_none_and_back(lone, host_folder):
    start_gambler(lone, host_folder)

    for resumes, host in enumerate([LESSER_HOST, LESSER_HOST, []]):
        process = await_more_draws(lone, resumes)
        lone.command = [*host, PERDURE]
        crash(lone, process, "site")
        lone.command = [PERDURE]

    await_more_draws(lone, 3)


# EAGAIN is what a node gets once others have used up fs.aio-max-nr.
@pytest.mark.parametrize("call, error", [
    ("io_setup", errno.EAGAIN), ("io_submit", errno.EPERM), ("io_getevents", errno.EPERM)])
def test_a_node_that_is_refused_aio_still_commits(empty_site, call, error):
    profile = empty_site.work / "profile.json"
    profile.write_text(json.dumps({"defaultAction": "SCMP_ACT_ALLOW", "syscalls": [
        {"names": [call], "action": "SCMP_ACT_ERRNO", "errnoRet": error}]}))
    empty_site.command = [ROOT / "tools" / "confined", profile, PERDURE]
    site = empty_site.up(nodes=1)
    site.command = [PERDURE]

    with paying(site, 20):
        pass


def test_the_containers_profile_leaves_a_node_its_aio(empty_site):
    if SANITIZED:
        pytest.skip("the sanitizers make system calls that the profile refuses")
    empty_site.command = [*CONTAINER, PERDURE]
    site = empty_site.up(nodes=1)
    site.command = [PERDURE]

    with paying(site, 20):
        pass

    assert "cannot set up AIO" not in (site.dir / "node-0" / "log").read_text()


def run_on_lesser_host(site, folder, source, *options):
    subprocess.run(["cc", "-O1", "-xc", "-", "-Wl,-z,noseparate-code", "-o", folder / "program"],
                   input=source, text=True, check=True)
    site.command = [*LESSER_HOST, PERDURE]
    site.up(nodes=1)
    site.command = [PERDURE]
    return site.run("run", *options, "--", folder / "program").stdout


def test_constants_that_look_like_cpuid_are_not_patched(empty_site, host_folder):
    assert run_on_lesser_host(empty_site, host_folder, """#include <stdio.h>
const unsigned char table[1024] = {[0 ... 1023] = 0x90, [510] = 0x31, 0xc0, 0x0f, 0xa2};
int main(void) { printf("%x", ((const volatile unsigned char*)table)[512]); }""") == "f"


def test_a_named_table_among_the_code_is_not_patched(empty_site, host_folder):
    assert run_on_lesser_host(empty_site, host_folder, """#include <stdio.h>
__attribute__((section(".text.table")))
const unsigned char table[1024] = {[0 ... 1023] = 0x90, [510] = 0x31, 0xc0, 0x0f, 0xa2};
int main(void) { printf("%x", ((const volatile unsigned char*)table)[512]); }""") == "f"


@pytest.mark.parametrize("draw", ["rdrand %q0", "rdrand %k0", "rdrand %w0", "rdseed %q0"])
def test_what_rdrand_gave_is_replayed(lone, draw):
    subprocess.run(["cc", "-O1", "-xc", "-", f'-DDRAW="{draw}"', "-o", lone.work / "draw"],
                   input="""
#include <stdio.h>
#include <unistd.h>
int main(void) {
  unsigned long numbers[8];
  for (int i = 0; i < 8; ++i) {
    register unsigned long number asm("r10") = -1;
    asm volatile("1: " DRAW "; jnc 1b" : "+r"(number));
    numbers[i] = number;
  }
  for (int round = 0; round < 2; ++round) {
    for (int i = 0; i < 8; ++i) dprintf(1, "%016lx\\n", numbers[i]);
    while (access("/m/go", F_OK) != 0) usleep(20000);
  }
}""", text=True, check=True)
    lone.run("run", "--detach", "--name", "p", "--mount", "/m=storage-0", "--checkpoint-every",
             3600, "--", "./draw")
    lone.wait_for_lines("p", 8)
    lone.kill("node-0")
    (lone.dir / "storage-0/files/go").touch()
    lone.run("up")
    lone.run("wait", "p")

    lines = lone.run("logs", "p").stdout.split()
    top = {"q": "", "k": "0" * 8, "w": "f" * 12}[draw[-2]]
    assert lines[:8] == lines[8:] and len(set(lines)) > 4
    assert all(line.startswith(top) for line in lines)


DRAWER = r"""
#include <stdio.h>
#include <unistd.h>
/* Only the carry flag may be set afterwards, and no other register may change. */
#define DRAW(target)                                                                     \
  for (int i = 0; i < 100000; ++i) {                                                     \
    register unsigned long rax asm("rax") = 1, rcx asm("rcx") = 2, r11 asm("r11") = 3;   \
    unsigned long flags;                                                                 \
    asm volatile("cmp %%eax, %%eax; rdrand %%" #target "; pushf; pop %3"                 \
                 : "+r"(rax), "+r"(rcx), "+r"(r11), "=r"(flags));                        \
    if ((flags & 0x8d5) != 1 || (rax == 1) + (rcx == 2) + (r11 == 3) != 2) return 1;     \
    ones += __builtin_popcountl(target);                                                 \
    sum = sum * 31 + target;                                                             \
  }
int main(void) {
  unsigned long sum = 0, ones = 0;
  DRAW(rax) DRAW(rcx) DRAW(r11)
  for (int round = 0; round < 2; ++round) {
    dprintf(1, "%lu %lu\n", sum, ones);
    while (access("/m/go", F_OK) != 0) usleep(200000);
  }
}"""


def test_a_loop_of_rdrand_seldom_stops_for_its_node_and_is_replayed(lone: Site) -> None:
    subprocess.run(["cc", "-O1", "-mno-red-zone", "-xc", "-", "-o", lone.work / "draw"],
                   input=DRAWER, text=True, check=True)
    lone.run("run", "--detach", "--name", "p", "--mount", "/m=storage-0", "--checkpoint-every",
             3600, "--", "./draw")
    lone.wait_for_lines("p", 1)
    status = Path(f"/proc/{lone.processes()['p']['pid']}/status").read_text()
    sleeps = int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
    lone.kill("node-0")
    (lone.dir / "storage-0/files/go").touch()
    lone.run("up")
    lone.run("wait", "p")

    first, second = lone.run("logs", "p").stdout.splitlines()
    assert first == second
    assert int(first.split()[1]) == pytest.approx(300_000 * 32, rel=0.01)
    assert sleeps < 10_000, "300,000 draws must not each wait for the node"


def test_a_child_is_not_charged_for_pages_that_were_only_read(empty_site, host_folder):
    assert run_on_lesser_host(empty_site, host_folder, """#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  volatile char* table = calloc(400 << 20, 1);
  int ends[2], children = 0, child;
  for (int at = 0; at < 400 << 20; at += 4096) children += table[at];
  if (pipe(ends) != 0) return 1;
  while (children < 3 && (child = fork()) > 0) ++children;
  if (child == 0) return close(ends[1]) || read(ends[0], &child, 1);
  printf("%d", children);
}""", "--memory", "512MiB") == "3"


def test_doctor_passes_a_lesser_host_and_states_each_price(empty_site):
    empty_site.command = [*LESSER_HOST, PERDURE]

    report = empty_site.json("doctor")

    prices = " ".join(check["remedy"] for check in report["checks"])
    assert report["ok"]
    assert "hash all its memory" in prices and "patched" in prices and "descriptors" in prices
