#!/usr/bin/python3
"""A process that waits for a robust mutex must get it once it is free, even if the waiter before
it is killed just after being woken. Linux then passes the wake-up on. Two children wait for the
mutex. The parent unlocks it and kills the first. No part of the site is killed. CONTROL=1 kills
the first child before the unlock."""

from replay_common import CONTROL, C_HEAD, both, build, give_up, same

program = build(
    C_HEAD
    + r"""
#include <sched.h>
int main(int count, char **words) {
  int stuck = 0;
  cpu_set_t one;  // So that on Linux too, the woken child dies before it runs.
  CPU_ZERO(&one);
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof one, &one);
  for (int round = 0; round < 3; round++) {
    pthread_mutex_t *mutex = mmap(0, 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutexattr_t kind;
    pid_t children[2];
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(mutex, &kind);
    pthread_mutex_lock(mutex);
    for (int i = 0; i < 2; i++) {
      if (!(children[i] = fork())) {
        if (pthread_mutex_lock(mutex) == EOWNERDEAD) pthread_mutex_consistent(mutex);
        pthread_mutex_unlock(mutex);
        _exit(0);
      }
      usleep(200000);
    }
    if (count > 1) kill(children[0], SIGKILL), usleep(200000);
    pthread_mutex_unlock(mutex);
    kill(children[0], SIGKILL);
    waitpid(children[0], 0, 0);
    double end = now(CLOCK_MONOTONIC) + 8;
    while (!waitpid(children[1], 0, WNOHANG)) {
      if (now(CLOCK_MONOTONIC) > end) { stuck++; kill(children[1], SIGKILL); end += 1000; }
      usleep(20000);
    }
  }
  printf("in %d of 3 rounds the second child still waited for the free mutex after 8 s\n", stuck);
}"""
)
expected, actual = both(program + ["early"] * CONTROL)
if not expected.startswith("in 0 of"):
    give_up("on Linux: " + expected)
same(expected, actual)
