/* What setrlimit(2) holds a process to. */
#include <alloca.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>

#include "in_child.h"

enum {
  mib = 1 << 20,
  read_write = PROT_READ | PROT_WRITE,
  anonymous = MAP_PRIVATE | MAP_ANONYMOUS
};

static void limit(int resource, rlim_t soft) {
  struct rlimit both;
  CHECK(getrlimit(resource, &both) == 0);
  both.rlim_cur = soft;
  CHECK(setrlimit(resource, &both) == 0);
}

static void fill(const char* folder) {
  char path[64];
  sprintf(path, "%s/limited-%d", folder, getpid());
  const int file = open(path, O_RDWR | O_CREAT, 0600);
  const int appending = open(path, O_WRONLY | O_APPEND);
  SHOW(write(file, "123456", 6));
  SHOW(write(appending, "789abc", 6));
  SHOW(write(appending, "d", 1));
  SHOW(pwrite(file, "xyz", 3, 8));
  SHOW(pwrite(file, "xyz", 3, 10));
  SHOW(sendfile(file, open("/bin/sh", O_RDONLY), NULL, 4));
  SHOW(sendfile(file, open("/bin/sh", O_RDONLY), NULL, 4));
  SHOW(ftruncate(file, 11));
  SHOW(truncate(path, 11));
  SHOW(fallocate(file, 0, 8, 8));
  SHOW(lseek(file, 0, SEEK_END));
  SHOW(ftruncate(file, 3));
  unlink(path);
}

static void file_size(void) {
  limit(RLIMIT_FSIZE, 10);
  signal(SIGXFSZ, SIG_IGN);
  fill(".");
  fill("/tmp");
  signal(SIGXFSZ, SIG_DFL);
  SHOW(pwrite(open("last", O_WRONLY | O_CREAT, 0600), "x", 1, 10));
}

static long mapped(size_t size, int protection, int flags) {
  return mmap(NULL, size, protection, flags, -1, 0) == MAP_FAILED ? -1 : 0;
}

static void address_space(void) {
  limit(RLIMIT_AS, 64 * mib);
  char* block = mmap(NULL, 40 * mib, PROT_NONE, anonymous, -1, 0);
  SHOW(mapped(40 * mib, PROT_NONE, anonymous | MAP_NORESERVE));
  SHOW(mapped(40 * mib, read_write, MAP_SHARED | MAP_ANONYMOUS));
  SHOW(mmap(block, 40 * mib, read_write, anonymous | MAP_FIXED, -1, 0) == block);
  SHOW(mremap(block, 40 * mib, 80 * mib, MREMAP_MAYMOVE));
  SHOW(sbrk(40 * mib));
}

static void data(void) {
  limit(RLIMIT_DATA, 16 * mib);
  SHOW(mapped(20 * mib, read_write, anonymous));
  SHOW(mapped(20 * mib, read_write, MAP_SHARED | MAP_ANONYMOUS));
  SHOW(mprotect(mmap(NULL, 20 * mib, PROT_READ, anonymous, -1, 0), 20 * mib, read_write));
  SHOW(sbrk(20 * mib));
}

static void grow_heap_often(void) {
  for (int i = 0; i < 100; ++i) CHECK(sbrk(4096) != (void*)-1);
}

static void data_after_heap_growth(void) {
  grow_heap_often();
  limit(RLIMIT_DATA, 4096);
  SHOW(sbrk(mib) == (void*)-1);
}

static void data_before_heap_growth(void) {
  limit(RLIMIT_DATA, 16 * mib);
  grow_heap_often();
  SHOW(mapped(14 * mib, read_write, anonymous));
}

static void stack(void) {
  limit(RLIMIT_STACK, mib);
  *(volatile char*)alloca(2 * mib) = 1;
}

static void no_time(void) {
  limit(RLIMIT_CPU, 0);
  while (getppid() > 0) continue;
}

static void queued_signals(void) {
  limit(RLIMIT_SIGPENDING, 0);
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  SHOW(sigqueue(getpid(), SIGRTMIN, (union sigval){0}));
  SHOW(tgkill(getpid(), gettid(), SIGRTMIN));
  SHOW(kill(getpid(), SIGRTMIN));
}

int main(void) {
  SHOW(in_child(file_size));
  SHOW(in_child(address_space));
  SHOW(in_child(data));
  SHOW(in_child(data_after_heap_growth));
  SHOW(in_child(data_before_heap_growth));
  SHOW(in_child(stack));
  SHOW(in_child(no_time));
  SHOW(in_child(queued_signals));
}
