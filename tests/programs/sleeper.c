/* sleeper SECONDS: sleeps, then prints how far each clock moved and how often it was resumed. */
#include <perdure/perdure.h>
#include <poll.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

static double seconds(clockid_t clock) {
  struct timespec now;
  CHECK(clock_gettime(clock, &now) == 0);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  struct pollfd resumed = {.fd = perdure_open_resumed(), .events = POLLIN};
  CHECK(argc == 2 && resumed.fd >= 0);
  const double running = seconds(CLOCK_MONOTONIC);
  const double boot = seconds(CLOCK_BOOTTIME);
  const double wall = seconds(CLOCK_REALTIME);
  dprintf(STDOUT_FILENO, "asleep\n");

  CHECK(sleep(atoi(argv[1])) == 0);

  struct perdure_status status = {0};
  if (poll(&resumed, 1, 0) == 1) CHECK(read(resumed.fd, &status, sizeof status) == sizeof status);
  printf("{\"running\": %f, \"boot\": %f, \"wall\": %f, \"resumes\": %lu, \"away\": %f}\n",
         seconds(CLOCK_MONOTONIC) - running, seconds(CLOCK_BOOTTIME) - boot,
         seconds(CLOCK_REALTIME) - wall, status.resumes, (double)status.away_ns / 1e9);
  return 0;
}
