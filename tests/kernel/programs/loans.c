/* loans SCENARIO: makes the system calls that a stub may serve by itself. */
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "show.h"
#include "test_server.h"

enum { millisecond = 1000000, second = 1000 * millisecond, rounds = 20 };

static int ends[2];
static int epoll;
static struct perdure_status status;
static struct perdure_result result;
static char buffer[20000];

static int64_t now(void) {
  struct timespec time;
  CHECK(clock_gettime(CLOCK_MONOTONIC, &time) == 0);
  return time.tv_sec * second + time.tv_nsec;
}

static struct timespec timespec_of(int64_t time) {
  return (struct timespec){time / second, time % second};
}

static int readable(int descriptor, int timeout_ms) {
  return poll(&(struct pollfd){descriptor, POLLIN, 0}, 1, timeout_ms);
}

static long futex_wait(int operation, int word, struct timespec time) {
  return syscall(SYS_futex, &word, operation, 0, &time, NULL, FUTEX_BITSET_MATCH_ANY) ? errno : 0;
}

static int collect(int64_t deadline) {
  return perdure_collect(&result, 1, buffer, sizeof buffer, deadline, &status);
}

static int times_out(int kind, int64_t from) {
  const struct timespec length = {0, millisecond};
  const struct timespec end = timespec_of(from + millisecond);
  switch (kind) {
    case 0:
      return nanosleep(&length, NULL) == 0;
    case 1:
      return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == 0;
    case 2:
      return futex_wait(FUTEX_WAIT_PRIVATE, 0, length) == ETIMEDOUT;
    case 3:
      return futex_wait(FUTEX_WAIT_BITSET, 0, end) == ETIMEDOUT;
    case 4:
      return readable(ends[0], 1) == 0;
    case 5:
      return epoll_wait(epoll, (struct epoll_event*)buffer, 1, 1) == 0;
    default:
      return collect(from + millisecond) == 0 && status.running_ns >= from + millisecond;
  }
}

static void waits(void) {
  uint64_t digest = 0;
  for (int kind = 0; kind < 7; ++kind) {
    for (int round = 0; round < rounds; ++round) {
      const int64_t from = now();
      CHECK(times_out(kind, from) && now() >= from + millisecond);
      digest = digest * 31 + from + status.running_ns;
    }
  }
  printf("%lx\n", digest);
}

static void* write_soon(void* nothing) {
  CHECK(write(ends[1], "x", 1) == 1);
  return nothing;
}

static int64_t start(int handle, uint32_t code, size_t size) {
  const struct perdure_request request = {handle, code, 0, 1, .strings = {{buffer, size}}};
  int64_t call = 0;
  CHECK(perdure_start(&request, 1, &call) == 0);
  return call;
}

/* Each of these would be an hour's doze, or end wrongly, if the stub took it for an idle wait. */
static void busy_waits(void) {
  enum { hour_ms = 3000000 };
  CHECK(futex_wait(FUTEX_WAIT_PRIVATE, 1, (struct timespec){3000, 0}) == EAGAIN);
  CHECK(nanosleep(&(struct timespec){0, second}, NULL) == -1 && errno == EINVAL);

  CHECK(readable(ends[0], 1) == 0 && write(ends[1], "x", 1) == 1 &&
        readable(ends[0], hour_ms) == 1);
  const int other = dup(ends[0]);
  CHECK(readable(-1, 1) == 0 && readable(other, hour_ms) == 1 && read(other, buffer, 1) == 1);

  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, write_soon, NULL) == 0);
  CHECK(readable(ends[0], 0) >= 0 && readable(ends[0], hour_ms) == 1);
  CHECK(pthread_join(thread, NULL) == 0);

  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  CHECK(timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {100, 0}}, NULL) == 0);
  CHECK(readable(timer, 1) == 0 && readable(timer, hour_ms) == 1);

  const int root = perdure_attach("storage-0");
  const int64_t first = start(root, op_echo, 1);
  CHECK(perdure_finish(start(root, op_echo, 1), 0, &result, buffer, sizeof buffer) == 0);
  CHECK(collect(-1) == 1 && result.call == first);
  puts("done");
}

static void on_signal(int number) { (void)number; }

static void long_sleep(void) {
  CHECK(signal(SIGUSR1, on_signal) != SIG_ERR);
  const int64_t from = now();
  struct timespec left = {0, 0};
  const int outcome = nanosleep(&(struct timespec){1000, 0}, &left);
  printf("%d after %ld, with %ld left\n", outcome,
         (now() - from + 50L * second) / second / 100 * 100, (left.tv_sec + 50) / 100 * 100);
}

static void starts(void) {
  const int root = perdure_attach("storage-0");
  for (int round = 0; round < 5 * rounds; ++round) {
    /* The largest do not fit in the stub. */
    const size_t size = round % 10 == 9 ? sizeof buffer : (size_t)round + 1;
    memset(buffer, round, size);
    const int64_t call = start(root, op_echo, size);
    memset(buffer, -1, size);
    const int64_t from = now();
    CHECK(perdure_finish(call, 0, &result, buffer, sizeof buffer) == 0 && now() >= from);
    CHECK(result.strings[0].size == size && buffer[0] == round && buffer[size - 1] == round);
  }
  CHECK(start(root, PERDURE_OP_CLOSE, 0) == -EINVAL && start(ends[0], op_echo, 0) == -EBADF);
  CHECK(dup2(ends[0], root) == root && start(root, op_echo, 0) == -EBADF);
  puts("done");
}

static void start_and_compute(void) {
  const int root = perdure_attach("storage-0");
  start(root, op_echo, 1);
  start(root, op_echo, 1);
  for (;;) __asm__ volatile("");
}

static void swing_heap(int count, intptr_t size) {
  for (int i = 0; i < count; ++i) {
    volatile char* pages = sbrk(size);
    CHECK(pages != (void*)-1 && pages[4096] == 0 && pages[size - 1] == 0);
    pages[4096] = pages[size - 1] = 1;
    CHECK(sbrk(-size) == pages + size);
  }
}

static void heap(void) {
  swing_heap(1000, 100000);
  swing_heap(2, 20 << 20);
  char* page = (char*)(((uintptr_t)sbrk(8192) + 4095) & -4096UL);
  CHECK(mprotect(page, 4096, PROT_NONE) == 0);
  sbrk(-8192);
  swing_heap(100, 100000);
}

static void usage(void) {
  enum { size = 32 << 20 };
  char* pages = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct rusage used;
  for (int i = 0; i < 100; ++i) getrusage(RUSAGE_SELF, &used);
  for (int i = 0; i < size; i += 4096) ((volatile char*)pages)[i] = 1;
  /* Too few to fill the stub's records, which would also end its loan. */
  for (int i = 0; i < 500 && used.ru_maxrss < size >> 10; ++i) {
    for (volatile int work = 0; work < 2000000;) work = work + 1;
    getrusage(RUSAGE_SELF, &used);
  }
  CHECK(used.ru_maxrss >= size >> 10);
}

/* Of a heap that has grown often. */
static char* busy_heap_end(void) {
  swing_heap(100, 100000);
  char* end = (char*)(((uintptr_t)sbrk(0) + 8192) & -4096UL);
  CHECK(brk(end) == 0);
  return end;
}

static void heap_neighbour(void) {
  const int rights = PROT_READ | PROT_WRITE;
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
  for (int way = 0; way < 3; ++way) {
    char* const page = busy_heap_end() + 65536;
    CHECK(page == (way == 0   ? mmap(page, 4096, rights, flags | MAP_FIXED, -1, 0)
                   : way == 1 ? mmap(page, 4096, rights, flags | MAP_FIXED_NOREPLACE, -1, 0)
                              : mremap(mmap(NULL, 4096, rights, flags, -1, 0), 4096, 4096,
                                       MREMAP_MAYMOVE | MREMAP_FIXED, page)));
    *page = 7;
    CHECK(brk(page + 4096) != 0 && *page == 7);
    CHECK(munmap(page, 4096) == 0);
  }
}

static void heap_advice(void) {
  char* const page = busy_heap_end();
  CHECK(brk(page + 4096) == 0 && madvise(page, 4096, MADV_WIPEONFORK) == 0);
  CHECK(brk(page) == 0 && brk(page + 4096) == 0);
  *page = 7;
  if (fork() == 0) _exit(*page);
  int ending = 0;
  CHECK(wait(&ending) > 0 && WEXITSTATUS(ending) == 7);
}

int main(int argc, char** argv) {
  CHECK(argc == 2 && pipe(ends) == 0);
  epoll = epoll_create1(0);
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){.events = EPOLLIN}) == 0);
  CHECK(perdure_get_status(&status) == 0);
  if (strcmp(argv[1], "heap") == 0) heap();
  if (strcmp(argv[1], "heap-neighbour") == 0) heap_neighbour();
  if (strcmp(argv[1], "heap-advice") == 0) heap_advice();
  if (strcmp(argv[1], "usage") == 0) usage();
  if (strcmp(argv[1], "waits") == 0) waits();
  if (strcmp(argv[1], "busy-waits") == 0) busy_waits();
  if (strcmp(argv[1], "long-sleep") == 0) long_sleep();
  if (strcmp(argv[1], "starts") == 0) starts();
  if (strcmp(argv[1], "start-and-compute") == 0) start_and_compute();
  return 0;
}
