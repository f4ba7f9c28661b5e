#!/usr/bin/python3
"""MADV_NOHUGEPAGE takes back MADV_HUGEPAGE, as on Linux, where allocators use it for memory that
has become sparse. A program that touches 600 MiB must then run under `--memory 1GiB`, as it does
under 0.3.1. No part is killed. It needs transparent huge pages set to madvise. CONTROL=1 gives only
MADV_NOHUGEPAGE."""


from process_case import CONTROL, C_HEAD, both, build, give_up, needs_huge_pages, same

needs_huge_pages()
program = (
    build(
        C_HEAD
        + r"""
#include <sys/resource.h>
static char *map(long mib) { return mmap(0, mib << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0); }
int main(int count, char **words) {
  char *sparse = map(490);
  if (atoi(words[1]) && madvise(sparse, 490 << 20, MADV_HUGEPAGE)) return 2;
  if (madvise(sparse, 490 << 20, MADV_NOHUGEPAGE)) return 2;
  for (long mib = 0; mib < 490; mib += 2) sparse[mib << 20] = 1;
  memset(map(600), 1, 600 << 20);
  sleep(8);
  struct rusage usage; getrusage(RUSAGE_SELF, &usage);
  printf("it holds %s 700 MiB\n", usage.ru_maxrss < 700 << 10 ? "under" : "over");
}"""
    )
    + ["0" if CONTROL else "1"]
)
expected, actual = both(program, "--memory", "1GiB")
if expected != "it holds under 700 MiB":
    give_up("on Linux: " + expected)
same(expected, actual)
