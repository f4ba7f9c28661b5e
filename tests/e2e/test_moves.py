"""Planned moves of programs that a replay can follow, and of those that it cannot."""

import subprocess

import pytest
from conftest import eventually
from etcd_members import NO_SERVERS

COUNTER = r"""
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  // An rdrand that the node cannot patch, since the program generates it.
  void* page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANON, -1, 0);
  unsigned (*draw)(void) = memcpy(page, "\x0f\xc7\xf0\x73\xfb\xc3", 6);
  for (int count = 0;; ++count) {
    unsigned long long number = 0;
#ifdef DRAWS
    number = draw();
#endif
    printf("%d %llx\n", count, number);
#ifdef COMPUTES
    for (volatile long spin = 0; spin < 100000000; ++spin) continue;
#else
    usleep(20000);
#endif
  }
}
"""


def start_counter(site, *flags, options=()):
    site.run("up", "--nodes", 4, *NO_SERVERS)
    program = site.work / "counter"
    subprocess.run(["gcc", "-static", *flags, "-x", "c", "-", "-o", program],
                   input=COUNTER, text=True, check=True)
    site.run("run", "-d", "--name", "counter", "--checkpoint-every", 3600, *options, "--", program)
    site.wait_for_lines("counter", 1)
    site.run("checkpoint", "counter")
    await_more_lines(site)


def await_more_lines(site):
    site.wait_for_lines("counter", site.run("logs", "counter").stdout.count("\n") + 3)


def move_counter(site):
    node = site.processes()["counter"]["node"]
    site.run("drain", node)
    assert site.processes()["counter"]["node"] != node
    await_more_lines(site)
    counts = [int(line.split()[0]) for line in site.run("logs", "counter").stdout.splitlines()]
    assert counts == list(range(len(counts)))
    eventually(lambda: "after a rehearsal" in site.run("events").stdout)


def test_a_program_moves_without_a_checkpoint(empty_site):
    start_counter(empty_site)
    before = empty_site.processes()["counter"]["checkpoints"]

    move_counter(empty_site)

    assert empty_site.processes()["counter"]["checkpoints"] == before


@pytest.mark.parametrize("flags, options", [(["-DDRAWS"], []), (["-DDRAWS", "-DCOMPUTES"], []),
                                            (["-DDRAWS"], ["--parallel"])])
def test_a_move_parks_no_program_that_cannot_be_replayed(empty_site, flags, options):
    start_counter(empty_site, *flags, options=options)

    move_counter(empty_site)
