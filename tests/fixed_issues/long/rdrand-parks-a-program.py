#!/usr/bin/env python3
"""A static program takes numbers from `rdrand` without asking `cpuid`, and prints them. It must go
on after a crash. CONTROL=1 runs it with --parallel, which replays nothing."""
import os

from case import C_HEAD, FILES, MOUNT, build, crash, finish, perdure, ready, start, verdict

DRAWER = r"""
#include <immintrin.h>
int main(void) {
  unsigned long long number;
  while (!_rdrand64_step(&number)) continue;
  printf("%llx\n", number);
  hold();
}
"""

perdure("up")
options = ["--parallel"] if os.environ.get("CONTROL") else []
drawer = build(C_HEAD + DRAWER, "-mrdrnd", "-static")
start("drawer", drawer, *MOUNT, "--checkpoint-every", 3600, *options)
ready("drawer")
crash()
open(FILES + "/go", "w").close()
ending = finish("drawer")
verdict(ending.split()[1:] == ["ready"], ending)
