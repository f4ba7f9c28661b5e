/* Behaviour that has no native counterpart to compare with. The argument picks one. */

#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "show.h"
#include "test_server.h"

static volatile sig_atomic_t caught;
static void note(int signal) { caught = signal; }

static void fault(void) {
  int* volatile nowhere = (int*)16;
  *nowhere = 1;
}

static void pause_for_signal(void) {
  signal(SIGTERM, note);
  pause();
  printf("caught %d\n", caught);
}

static const char* failure(long result) { return result < 0 ? strerrorname_np(errno) : "none"; }

static void unsupported(void) {
  const char* first = failure(syscall(SYS_io_uring_setup, 1, NULL));
  printf("%s %s\n", first, failure(syscall(SYS_io_uring_setup, 1, NULL)));
}

static void allocate(void) {
  int blocks = 0;
  for (void* volatile block; blocks < 100 && (block = malloc(16 << 20)) != NULL;) ++blocks;
  printf("%d blocks of 16 MiB\n", blocks);
}

static void shared_fork(void) {
  mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  puts(failure(fork()));
}

static void spin_for_alarm(void) {
  signal(SIGALRM, note);
  alarm(5);
  while (caught == 0) continue;
  printf("caught %d\n", caught);
}

static void* release(void* unused) {
  usleep(1000);
  caught = 1;
  return unused;
}

static void spin_for_thread(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, release, NULL);
  while (caught == 0) continue;
  puts("released");
}

static long seconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec;
}

static void await_resume(void) {
  struct pollfd resumed = {perdure_open_resumed(), POLLIN, 0};
  const long before[] = {seconds(CLOCK_MONOTONIC), seconds(CLOCK_BOOTTIME),
                         seconds(CLOCK_REALTIME)};
  struct perdure_status status = {};
  CHECK(poll(&resumed, 1, 0) == 0 && perdure_collect(NULL, 0, NULL, 0, -1, &status) == 0);
  printf("resumes %lu, away %ld, readable %d, monotonic +%ld, boot +%ld, wall +%ld\n",
         status.resumes, status.away_ns / 1000000000, poll(&resumed, 1, 0),
         seconds(CLOCK_MONOTONIC) - before[0], seconds(CLOCK_BOOTTIME) - before[1],
         seconds(CLOCK_REALTIME) - before[2]);
}

static void flood(void) {
  const struct perdure_request request = {perdure_attach("storage-0"), op_echo};
  int64_t call;
  int started = 0;
  while (perdure_start(&request, 1, &call) == 0 && call > 0) ++started;
  int collected = 0;
  struct perdure_result results[16];
  while (collected < started) collected += perdure_collect(results, 16, NULL, 0, -1, NULL);
  printf("started %d, then %s, collected %d\n", started, strerrorname_np(-call), collected);
}

static void attach(void) { puts(strerrorname_np(-perdure_attach("storage-0"))); }

int main(int count, char** words) {
  static const struct {
    const char* name;
    void (*run)(void);
  } scenarios[] = {{"abort", abort},
                   {"allocate", allocate},
                   {"attach", attach},
                   {"await-resume", await_resume},
                   {"fault", fault},
                   {"flood", flood},
                   {"pause", pause_for_signal},
                   {"shared-fork", shared_fork},
                   {"spin-for-alarm", spin_for_alarm},
                   {"spin-for-thread", spin_for_thread},
                   {"unsupported", unsupported}};
  CHECK(count == 2);
  for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; ++index) {
    if (strcmp(words[1], scenarios[index].name) == 0) scenarios[index].run();
  }
}
