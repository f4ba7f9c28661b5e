/* hog WHAT: takes more of one thing until it is refused, and prints how many it got and the error.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <perdure/perdure.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include "check.h"

enum { mib = 1 << 20, read_write = PROT_READ | PROT_WRITE };
static char block[mib];

/* Each of these gives 0, or an errno value. */

static int fill_mib(int protection) {
  char* pages = mmap(NULL, mib, read_write, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) return errno;
  memset(pages, 1, mib);
  return mprotect(pages, mib, protection) == 0 ? 0 : errno;
}
static int memory(void) { return fill_mib(read_write); }
/* Pages that cannot be reached are not counted when they are mapped. */
static int hidden_memory(void) {
  usleep(10000);
  return fill_mib(PROT_NONE);
}

static int descriptors(void) { return dup(0) >= 0 ? 0 : errno; }

static int pipes(void) {
  int ends[2];
  if (pipe(ends) != 0) return errno;
  return write(ends[1], block, 1) == 1 ? 0 : errno;
}

static int sockets(void) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) return errno;
  return write(ends[1], block, mib / 8) >= 0 ? 0 : errno;
}

static void* rest(void* unused) {
  pause();
  return unused;
}
static int threads(void) {
  pthread_t thread;
  pthread_attr_t small;
  CHECK(pthread_attr_init(&small) == 0 && pthread_attr_setstacksize(&small, 16 << 10) == 0);
  return pthread_create(&thread, &small, rest, NULL);
}

static int processes(void) {
  const pid_t child = fork();
  if (child == 0) rest(NULL);
  return child > 0 ? 0 : errno;
}

static int write_mib(int file) { return write(file, block, mib) >= 0 ? 0 : errno; }
static int append_mib(const char* path) {
  const int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
  const int error = write_mib(file);
  close(file);
  return error;
}
static int tmp(void) { return append_mib("/tmp/hoard"); }
static int journal(void) { return append_mib("/perdure/journal/hoard"); }
static int output(void) { return write_mib(STDERR_FILENO); }

static int calls(void) {
  static int ledger = -1;
  if (ledger < 0) CHECK((ledger = perdure_attach("ledger-0")) >= 0);
  const struct perdure_request probe = {.handle = ledger, .code = PERDURE_OP_PROBE};
  int64_t call = 0;
  CHECK(perdure_start(&probe, 1, &call) == 0);
  return call > 0 ? 0 : -call;
}

#define APPETITE(name) {#name, name}
static const struct {
  const char* name;
  int (*take)(void);
} appetites[] = {APPETITE(memory), APPETITE(hidden_memory), APPETITE(descriptors),
                 APPETITE(pipes),  APPETITE(threads),       APPETITE(processes),
                 APPETITE(tmp),    APPETITE(journal),       APPETITE(output),
                 APPETITE(calls),  APPETITE(sockets)};

int main(int argc, char** argv) {
  struct rlimit files;
  CHECK(argc == 2 && getrlimit(RLIMIT_NOFILE, &files) == 0);
  files.rlim_cur = files.rlim_max;
  CHECK(setrlimit(RLIMIT_NOFILE, &files) == 0);
  memset(block, 'x', sizeof block);
  /* To a mount, since its output may be what is full. */
  const int report = open("/report/hog", O_WRONLY | O_CREAT | O_TRUNC, 0644);
  CHECK(report >= 0);

  size_t chosen = 0;
  while (strcmp(appetites[chosen].name, argv[1]) != 0) ++chosen;
  int count = 0;
  int error = 0;
  while ((error = appetites[chosen].take()) == 0) ++count;
  const int size = snprintf(block, sizeof block, "%d %s", count, strerrorname_np(error));
  CHECK(write(report, block, size) == size);
  return 0;
}
