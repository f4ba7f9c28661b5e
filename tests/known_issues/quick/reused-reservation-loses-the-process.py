#!/usr/bin/python3
"""A program that opens and closes the slots of one reservation, one at a time, must run as on
Linux. It never has more than a few dozen regions. With no fault, the node must not lose it, and
with it its connections. It has 40,000 slots with a guard page after each. No part is killed. It
needs Linux's default vm.max_map_count of 65530. CONTROL=1 goes twice over half of the slots."""

from replay_common import (
    CONTROL,
    C_HEAD,
    build,
    finish,
    give_up,
    native,
    output,
    perdure,
    same,
    small_site,
    start,
    state,
    until,
    verdict,
)

if int(open("/proc/sys/vm/max_map_count").read()) > 70000:
    give_up("vm.max_map_count is not Linux's default")
program = (
    build(
        C_HEAD
        + r"""
int main(int count, char **words) {
  long used = atol(words[1]), sum = 0;
  char *slots = mmap(0, 40000 * 8192L, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  for (long i = 0; i < 40000; i++) {
    char *slot = slots + i % used * 8192;
    if (mprotect(slot, 4096, PROT_READ | PROT_WRITE)) return 2;
    sum += ++*(volatile char *)slot;
    if (madvise(slot, 4096, MADV_DONTNEED) || mprotect(slot, 4096, PROT_NONE)) return 2;
  }
  printf("sum %ld\n", sum);
}"""
    )
    + ["20000" if CONTROL else "40000"]
)
expected = output(native(program))
if expected != "sum 40000":
    give_up("on Linux: " + expected)
small_site()
start("case", program, "--checkpoint-every", 600)


def losses():
    return [line for line in perdure("events", "-n", 0).stdout.splitlines() if " lost " in line]


until(lambda: state("case").get("state") in ("exited", "parked") or len(losses()) >= 4, 150)
if lost := losses():
    verdict(
        False,
        (
            f"with no fault it was lost {len(lost)} times, and is {state('case').get('state')}:"
            f" {lost[-1].split('case: ')[-1]}"
        ),
    )
same(expected, finish("case", 1))
