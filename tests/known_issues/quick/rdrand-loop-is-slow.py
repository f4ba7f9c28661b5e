#!/usr/bin/python3
"""A dynamically linked program draws 300,000 numbers by `rdrand`. Right: that takes under five
times as long as outside Perdure. CONTROL=1 links it statically, so that no draw is logged."""

from known_case import C_HEAD, CONTROL, ONLY_STORAGE, build, ended, perdure, sh, start, verdict

DRAWER = r"""
#include <time.h>
int main(void) {
  struct timespec begin, end;
  unsigned long number;
  clock_gettime(CLOCK_MONOTONIC, &begin);
  for (int i = 0; i < 300000; ++i) asm volatile("rdrand %0" : "=r"(number));
  clock_gettime(CLOCK_MONOTONIC, &end);
  printf("%f\n", end.tv_sec - begin.tv_sec + (end.tv_nsec - begin.tv_nsec) / 1e9);
}
"""
drawer = build(C_HEAD + DRAWER, *["-static"] * CONTROL)
native_s = min(float(sh(*drawer)) for _ in range(5))
perdure("up", *ONLY_STORAGE)
start("drawer", drawer)
durable_s = float(ended("drawer", 120))
verdict(durable_s < 5 * native_s, f"it took {durable_s:.3f} s, and {native_s:.3f} s outside")
