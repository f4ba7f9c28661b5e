#include <signal.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

#include "show.h"

static double now(clockid_t clock) {
  struct timespec time;
  CHECK(clock_gettime(clock, &time) == 0);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static volatile sig_atomic_t rings;
static void ring(int signal) { rings += signal == SIGALRM; }

static void sleeps(void) {
  const double start = now(CLOCK_MONOTONIC);
  const unsigned long long ticks = __rdtsc();
  SHOW(nanosleep(&(struct timespec){0, 10000000}, NULL));
  SHOW(now(CLOCK_MONOTONIC) - start >= 0.01);
  SHOW(__rdtsc() > ticks);
  SHOW(nanosleep(&(struct timespec){0, 1000000000}, NULL));

  const double end = now(CLOCK_REALTIME) + 0.01;
  const struct timespec until = {(time_t)end, (long)((end - (time_t)end) * 1e9)};
  SHOW(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &until, NULL));
  SHOW(now(CLOCK_REALTIME) >= end - 1e-6);
}

static void alarms(void) {
  signal(SIGALRM, ring);
  SHOW(alarm(1000));
  SHOW(alarm(0) > 900);
  SHOW(setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL));
  struct timespec left;
  SHOW(nanosleep(&(struct timespec){1000, 0}, &left));
  SHOW(left.tv_sec > 900 && left.tv_sec < 1000);
  while (rings < 3) pause();
  struct itimerval old;
  SHOW(setitimer(ITIMER_REAL, &(struct itimerval){}, &old));
  SHOW(old.it_interval.tv_usec);
}

int main(void) {
  const double cpu = now(CLOCK_PROCESS_CPUTIME_ID);
  struct timespec unused;
  struct rusage usage;
  SHOW(clock_gettime(99, &unused));
  SHOW(labs(time(NULL) - (long)now(CLOCK_REALTIME)) < 100);
  SHOW(getrusage(RUSAGE_SELF, &usage));
  sleeps();
  alarms();
  SHOW(now(CLOCK_PROCESS_CPUTIME_ID) > cpu);
}
