/* Behaviour that has no native counterpart to compare with. The argument picks one. */

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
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

enum { block_bytes = 16 << 20 };
static char* volatile block;

static void allocate(void) {
  int blocks = 0;
  for (; blocks < 100 && (block = malloc(block_bytes)) != NULL; ++blocks)
    memset(block, 1, block_bytes);
  printf("%d blocks of 16 MiB\n", blocks);
}

static void* wait_for_ever(void* unused) {
  pause();
  return unused;
}

static void reserve(void) {
  CHECK(mmap(NULL, 1L << 40, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) !=
        MAP_FAILED);
  for (int count = 0; count < 100; ++count) {
    pthread_t thread;
    CHECK((block = malloc(block_bytes)) != NULL);
    CHECK(pthread_create(&thread, NULL, wait_for_ever, NULL) == 0);
  }
  const pid_t child = fork();
  if (child == 0) _exit(0);
  CHECK(child > 0 && write(creat("/tmp/file", 0600), "x", 1) == 1);
  puts("100 blocks, 100 threads, a fork and a file");
}

static void pipes(void) {
  CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){60000, 60000}) == 0);
  int count = 0;
  for (int ends[2]; pipe(ends) == 0;) ++count;
  printf("%d pipes, then %s\n", count, strerrorname_np(errno));
}

static void share_mounted(void) {
  const int file = open("table", O_CREAT | O_RDWR, 0600);
  puts(failure((long)mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)));
}

static void* read_input(void* unused) {
  char bytes[8];
  caught = read(0, bytes, sizeof bytes);
  return unused;
}

static void spin_for_input(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, read_input, NULL);
  while (caught == 0) continue;
  printf("read %d\n", caught);
}

static sem_t lock;

/* It gives up after so long that the other thread must be starved. */
static void* hog_lock(void* unused) {
  for (int round = 0; round < 5000; ++round) {
    sem_wait(&lock);
    sched_yield();
    sem_post(&lock);
  }
  exit(1);
  return unused;
}

static void contend(void) {
  pthread_t thread;
  sem_init(&lock, 0, 1);
  pthread_create(&thread, NULL, hog_lock, NULL);
  sched_yield();
  sem_wait(&lock);
  puts("got the lock");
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

static void large_batch(void) {
  enum { count = 5000 };
  static struct perdure_request requests[count];
  static int64_t calls[count];
  const struct perdure_request request = {perdure_attach("storage-0"), op_echo};
  for (int index = 0; index < count; ++index) requests[index] = request;
  CHECK(perdure_start(requests, count, calls) == 0);
  int started = 0;
  while (started < count && calls[started] > 0) ++started;
  for (int index = started; index < count; ++index) CHECK(calls[index] == -EAGAIN);
  printf("started %d\n", started);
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
                   {"contend", contend},
                   {"fault", fault},
                   {"flood", flood},
                   {"large-batch", large_batch},
                   {"pause", pause_for_signal},
                   {"pipes", pipes},
                   {"reserve", reserve},
                   {"share-mounted", share_mounted},
                   {"spin-for-input", spin_for_input},
                   {"spin-for-alarm", spin_for_alarm},
                   {"spin-for-thread", spin_for_thread},
                   {"unsupported", unsupported}};
  CHECK(count == 2);
  for (size_t index = 0; index < sizeof scenarios / sizeof *scenarios; ++index) {
    if (strcmp(words[1], scenarios[index].name) == 0) scenarios[index].run();
  }
}
