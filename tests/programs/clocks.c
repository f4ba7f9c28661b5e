/* clocks LINES: reads every clock over and over, checks that none goes back, and prints a hash of
 * the readings now and then. A replay that gave one other reading would print another hash. */
#include <errno.h>
#include <stdint.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

static const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_PROCESS_CPUTIME_ID,
                                   CLOCK_THREAD_CPUTIME_ID};
enum { clock_count = sizeof clocks / sizeof *clocks };

static uint64_t hash;

static void note(int64_t* last, int64_t reading) {
  CHECK(reading >= *last);
  *last = reading;
  hash = hash * 31 + reading;
}

static void read_every_clock(void) {
  static int64_t last[clock_count + 1];
  for (int i = 0; i < clock_count; ++i) {
    struct timespec now;
    CHECK(clock_gettime(clocks[i], &now) == 0 && now.tv_nsec < 1000000000);
    note(&last[i], now.tv_sec * 1000000000 + now.tv_nsec);
  }
  struct rusage usage;
  struct timeval wall;
  CHECK(getrusage(RUSAGE_SELF, &usage) == 0 && usage.ru_maxrss > 0);
  note(&last[clock_count], usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec);
  CHECK(gettimeofday(&wall, NULL) == 0 && wall.tv_usec < 1000000);
  hash += wall.tv_usec + usage.ru_maxrss + time(NULL);
}

int main(int argc, char** argv) {
  CHECK(argc == 2);
  for (int line = 0; line < atoi(argv[1]); ++line) {
    for (int i = 0; i < 500; ++i) read_every_clock();
    static int64_t ticks;
    for (int i = 0; i < 10000; ++i) note(&ticks, (int64_t)__builtin_ia32_rdtsc());
    CHECK(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, (void*)8) == -1 && errno == EFAULT);
    dprintf(STDOUT_FILENO, "%lx\n", hash);
  }
  return 0;
}
