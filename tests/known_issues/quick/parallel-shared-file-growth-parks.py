#!/usr/bin/python3
"""Under --parallel, a child must be able to read the new pages of a shared file that its parent
has grown, as on Linux. The parent grows a file in /dev/shm, fills a page, and raises a count in
the file. The child follows the count. No part is killed. CONTROL=1 gives the file its whole size
at the start."""

from replay_common import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
int main(int words, char **unused) {
  char path[] = "/dev/shm/results-XXXXXX";
  int file = mkstemp(path), status;
  if (file < 0 || unlink(path) || ftruncate(file, (words > 1 ? 101 : 1) * 4096)) return 2;
  volatile long *results = mmap(0, 1 << 24, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (!fork()) {
    long sum = 0;
    for (long i = 1; i <= 100; i++) {
      while (results[0] < i) continue;
      sum += results[i * 512];
    }
    printf("sum %ld\n", sum);
    return 0;
  }
  for (long i = 1; i <= 100; i++) {
    usleep(2000);
    if (words == 1 && ftruncate(file, (i + 1) * 4096)) return 2;
    results[i * 512] = i;
    results[0] = i;
  }
  return wait(&status) < 0 || status != 0;
}"""
    )
    + ["whole"] * CONTROL
)
same(*both(program, "--parallel=2", limit=100))
