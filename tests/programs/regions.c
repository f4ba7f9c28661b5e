/* Uses memory in ways that the host's mappings must follow. It prints a sum of what it read. */
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "check.h"

enum { page_bytes = 4096, page_words = page_bytes / sizeof(long) };

static volatile long* reserve(size_t pages, int protection) {
  return mmap(NULL, pages * page_bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1,
              0);
}

/* Writes only the middle page of each region, and reads them back at SIGUSR1. */
static long keep_many(void) {
  enum { count = 24000 };
  volatile long* words = reserve(3 * count, PROT_READ | PROT_WRITE);
  for (long index = 0; index < count; ++index) {
    words[(3 * index + 1) * page_words] = 1;
    if (index % 2 == 0) continue;
    CHECK(mprotect((long*)words + 3 * index * page_words, 3 * page_bytes, PROT_READ) == 0);
  }
  sigset_t go;
  sigemptyset(&go);
  sigaddset(&go, SIGUSR1);
  sigprocmask(SIG_BLOCK, &go, NULL);
  puts("ready");
  fflush(stdout);
  sigwaitinfo(&go, NULL);
  long sum = 0;
  for (long index = 0; index < count; ++index) sum += words[(3 * index + 1) * page_words];
  return sum;
}

static long open_and_close_slots(void) {
  enum { count = 40000 };
  volatile long* words = reserve(2 * count, PROT_NONE);
  long sum = 0;
  for (long index = 0; index < count; ++index) {
    volatile long* slot = words + 2 * index * page_words;
    CHECK(mprotect((long*)slot, page_bytes, PROT_READ | PROT_WRITE) == 0);
    sum += ++*slot;
    CHECK(madvise((long*)slot, page_bytes, MADV_DONTNEED) == 0);
    CHECK(mprotect((long*)slot, page_bytes, PROT_NONE) == 0);
  }
  return sum;
}

/* The reader makes no system call while its child grows the file. */
static long follow_a_growing_file(void) {
  enum { count = 100 };
  const int file = memfd_create("growing", 0);
  CHECK(ftruncate(file, page_bytes) == 0);
  volatile long* words =
      mmap(NULL, (count + 1) * page_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (fork() == 0) {
    for (long page = 1; page <= count; ++page) {
      usleep(2000);
      CHECK(ftruncate(file, (page + 1) * page_bytes) == 0);
      words[page * page_words] = 1;
      words[0] = page;
    }
    _exit(0);
  }
  long sum = 0;
  for (long page = 1; page <= count; ++page) {
    while (words[0] < page) continue;
    sum += words[page * page_words];
  }
  wait(NULL);
  return sum;
}

int main(int count, char** words) {
  CHECK(count == 2);
  if (strcmp(words[1], "many") == 0) printf("%ld\n", keep_many());
  if (strcmp(words[1], "slots") == 0) printf("%ld\n", open_and_close_slots());
  if (strcmp(words[1], "growing") == 0) printf("%ld\n", follow_a_growing_file());
}
