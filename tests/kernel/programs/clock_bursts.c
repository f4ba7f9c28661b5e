/* Reads clocks so often that readings are used again, and checks what must hold all the same. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "show.h"

enum { millisecond = 1000000, burst_reads = 20000 };

static int64_t now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

/* Each length leaves another count of reuses. */
static int64_t burst(int round) {
  for (int i = 0; i < burst_reads + round; ++i) now(CLOCK_MONOTONIC);
  return now(CLOCK_MONOTONIC);
}

/* Takes 100 ms at 4 GHz, with no trap. The host's ticks are at most 10 ms apart. */
static void compute(void) {
  uint64_t value = 3;
  for (int i = 0; i < 100000000; ++i) {
    value = value * value + 1;
    __asm__ volatile("" : "+r"(value));
  }
}

static void* read_in_bursts(void* common) {
  _Atomic int64_t* latest = common;
  for (int i = 0; i < 100 * burst_reads; ++i) {
    const int64_t seen = *latest;
    const int64_t own = now(CLOCK_MONOTONIC);
    CHECK(own >= seen);
    *latest = own;
  }
  return NULL;
}

int main(void) {
  for (int round = 0; round < 20; ++round) {
    const int64_t before = burst(round);
    nanosleep(&(struct timespec){0, millisecond}, NULL);
    CHECK(now(CLOCK_MONOTONIC) - before >= millisecond);
  }
  for (int round = 0; round < 2; ++round) {
    const int64_t before = burst(round);
    compute();
    CHECK(now(CLOCK_MONOTONIC) - before >= 20 * millisecond);
  }
  _Atomic int64_t latest = 0;
  pthread_t other;
  pthread_create(&other, NULL, read_in_bursts, &latest);
  read_in_bursts(&latest);
  pthread_join(other, NULL);

  void* page = mmap(NULL, sizeof latest, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const pid_t child = fork();
  read_in_bursts(page);
  if (child == 0) return 0;
  int status = 0;
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  puts("sound");
}
