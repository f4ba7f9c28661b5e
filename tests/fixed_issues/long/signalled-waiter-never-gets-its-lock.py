#!/usr/bin/python3
"""Waiters for a file lock are served oldest first, so a waiter that handles a signal still gets its
share. Four workers take turns at one flock for 12 s, and hold it for 0.1 s. One has a timer that
ticks ten times a second, with SA_RESTART, so it never sees its wait end. Right: that worker gets at
least a quarter as many turns as the others do. The control has no timer."""


from known_case import (
    CONTROL,
    C_HEAD,
    MOUNT,
    build,
    ended,
    perdure,
    put,
    reach,
    start,
    verdict,
)

worker = build(
    C_HEAD
    + r"""
#include <sys/file.h>
void tick(int number) {}
void nap(long ns) { struct timespec left = {0, ns}; while (nanosleep(&left, &left)); }
int main(int count, char** words) {
  int fd = open("lock", O_RDWR | O_CREAT, 0666), turns = 0; double longest = 0;
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick, .sa_flags = SA_RESTART}, 0);
  hold();
  if (count > 1) setitimer(ITIMER_REAL, &(struct itimerval){{0, 100000}, {0, 100000}}, 0);
  for (double end = now(CLOCK_MONOTONIC) + 12, asked; (asked = now(CLOCK_MONOTONIC)) < end; ++turns) {
    if (flock(fd, LOCK_EX)) return 1;
    if (now(CLOCK_MONOTONIC) - asked > longest) longest = now(CLOCK_MONOTONIC) - asked;
    nap(100000000); flock(fd, LOCK_UN); nap(10000000);
  }
  printf("%d %.1f\n", turns, longest);
}"""
)
commands = [worker + ["tick"] * (not CONTROL), worker, worker, worker]
perdure("up", "--nodes", 4, "--queue", 0, "--ledger", 0)
for i, command in enumerate(commands):
    start(f"worker-{i}", command, *MOUNT)
    reach(f"worker-{i}")
put("go")
durable = [ended(f"worker-{i}").split() for i in range(4)]


def fair(results):
    return 4 * int(results[0][0]) >= min(int(turns) for turns, _ in results[1:])


def show(results):
    return f"turns {[int(one[0]) for one in results]}, and the first worker waited up to {results[0][1]} s"


verdict(fair(durable), show(durable))
