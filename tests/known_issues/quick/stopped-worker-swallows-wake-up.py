#!/usr/bin/python3
"""A post to a semaphore must reach a worker that can run. A worker that is stopped by SIGSTOP is
not waiting, on Linux. Two children wait on a shared semaphore. The parent stops the first, and
posts once. No part of the site is killed. CONTROL=1 stops the second child instead."""

from replay_common import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
#include <semaphore.h>
int main(int words, char **unused) {
  sem_t *work = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pid_t workers[2];
  int status, stopped = words > 1, done = 0;
  sem_init(work, 1, 0);
  for (int i = 0; i < 2; i++) {
    if (!(workers[i] = fork())) { while (sem_wait(work)) continue; _exit(0); }
    usleep(500000);
  }
  kill(workers[stopped], SIGSTOP);
  waitpid(workers[stopped], &status, WUNTRACED);
  sem_post(work);
  for (double end = now(CLOCK_MONOTONIC) + 10; !done && now(CLOCK_MONOTONIC) < end; usleep(20000))
    done = waitpid(workers[!stopped], &status, WNOHANG) > 0;
  puts(done ? "the other worker took the work" : "the other worker still waited after 10 s");
  if (!done) kill(workers[!stopped], SIGKILL);
  kill(workers[stopped], SIGCONT);
  usleep(500000);
  sem_post(work);
  done = 0;
  for (double end = now(CLOCK_MONOTONIC) + 10; !done && now(CLOCK_MONOTONIC) < end; usleep(20000))
    done = waitpid(workers[stopped], &status, WNOHANG) > 0;
  puts(done ? "the stopped one worked after SIGCONT" : "the stopped one never woke after SIGCONT");
  if (!done) kill(workers[stopped], SIGKILL);
}"""
    )
    + ["second"] * CONTROL
)
same(*both(program))
