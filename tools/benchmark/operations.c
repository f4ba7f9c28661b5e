/* operations KIND COUNT: does one small thing COUNT times, and prints the microseconds for each. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static int file = -1;

static int read_clock(void) { return clock_gettime(CLOCK_MONOTONIC, &(struct timespec){0}); }
static int read_counter(void) { return __builtin_ia32_rdtsc() == 0; }
static int read_id(void) { return getpid() == 0; }
static int read_usage(void) { return getrusage(RUSAGE_SELF, &(struct rusage){0}); }
static int examine(void) { return stat("small-writes", &(struct stat){0}); }
static int write_line(void) { return write(file, "a line of a log, 32 bytes long.\n", 32) != 32; }

static int ends[2];
static int pass_line(void) {
  file = ends[1];
  return write_line() || read(ends[0], (char[32]){0}, 32) != 32;
}

static double microseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e6 + (double)now.tv_nsec / 1e3;
}

int main(int argc, char** argv) {
  if (argc != 3 || pipe(ends) != 0) return 2;
  const char* kind = argv[1];
  int (*operation)(void) = strcmp(kind, "clock") == 0    ? read_clock
                           : strcmp(kind, "rdtsc") == 0  ? read_counter
                           : strcmp(kind, "getpid") == 0 ? read_id
                           : strcmp(kind, "usage") == 0  ? read_usage
                           : strcmp(kind, "pipe") == 0   ? pass_line
                           : strcmp(kind, "stat") == 0   ? examine
                                                         : write_line;
  file = strcmp(kind, "output") == 0    ? dup(STDERR_FILENO)
         : strcmp(kind, "scratch") == 0 ? fileno(tmpfile())
                                        : creat("small-writes", 0644);

  const int count = atoi(argv[2]);
  const double start = microseconds();
  for (int i = 0; i < count; ++i) {
    if (operation() != 0) return 1;
  }
  if (close(file) != 0) return 1;
  printf("%f\n", (microseconds() - start) / count);
  return 0;
}
