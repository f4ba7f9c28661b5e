/* The threaded program of a stored fleet: three threads add to each job's total, a timer signals,
 * and a child reports. For each file job-N in its folder it appends one line to its output and to
 * the file "done". A file "stop" ends it. It is static. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { worker_count = 3 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static int job, added, total;
static volatile sig_atomic_t alarms;

static void require(int holds, int line) {
  if (holds) return;
  fprintf(stderr, "threads: line %d\n", line);
  exit(1);
}
#define REQUIRE(condition) require(condition, __LINE__)

static void count_alarm(int number) { alarms += number == SIGALRM; }

/* With a deadline on the wall clock. */
static void wait_for_change(void) {
  struct timespec deadline;
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += 2;
  pthread_cond_timedwait(&changed, &mutex, &deadline);
}

static void* add(void* unused) {
  pthread_mutex_lock(&mutex);
  for (int next = 1;; ++next) {
    while (job < next) wait_for_change();
    total += next;
    ++added;
    pthread_cond_broadcast(&changed);
  }
  return unused;
}

static void wait_for_timers(void) {
  const struct itimerval soon = {.it_value.tv_usec = 1000};
  REQUIRE(setitimer(ITIMER_REAL, &soon, NULL) == 0);
  while (alarms < job) usleep(1000);

  const int timer = timerfd_create(CLOCK_BOOTTIME, 0), epoll = epoll_create1(0);
  struct itimerspec now = {0};
  struct epoll_event event = {.events = EPOLLIN | EPOLLET};
  clock_gettime(CLOCK_BOOTTIME, &now.it_value);
  REQUIRE(timerfd_settime(timer, TFD_TIMER_ABSTIME, &now, NULL) == 0);
  REQUIRE(epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &event) == 0);
  REQUIRE(epoll_wait(epoll, &event, 1, -1) == 1 && close(timer) == 0 && close(epoll) == 0);
}

/* The first byte of the job's file, by way of a child that maps it. */
static int letter_of(const char* name) {
  const int file = open(name, O_RDONLY);
  const pid_t child = fork();
  if (child == 0) {
    struct tms used;
    const struct rlimit no_core = {0, 0};
    REQUIRE(setpgid(0, 0) == 0 && setrlimit(RLIMIT_CORE, &no_core) == 0 && times(&used) != -1);
    char* bytes = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, file, 0);
    REQUIRE(bytes != MAP_FAILED && madvise(bytes, 1, MADV_SEQUENTIAL) == 0);
    _exit(*bytes);
  }
  int status = 0;
  REQUIRE(waitpid(child, &status, 0) == child && close(file) == 0);
  return WEXITSTATUS(status);
}

int main(void) {
  const struct sigaction action = {.sa_handler = count_alarm, .sa_flags = SA_RESTART};
  REQUIRE(sigaction(SIGALRM, &action, NULL) == 0);
  pthread_t worker;
  for (int i = 0; i < worker_count; ++i) REQUIRE(pthread_create(&worker, NULL, add, NULL) == 0);
  const int done = open("done", O_WRONLY | O_CREAT | O_APPEND, 0644);

  for (;;) {
    char name[32];
    snprintf(name, sizeof name, "job-%d", job + 1);
    const int stop = access("stop", F_OK) == 0;
    if (access(name, F_OK) != 0) {
      if (stop) return 7;
      usleep(50000);
      continue;
    }
    pthread_mutex_lock(&mutex);
    ++job;
    pthread_cond_broadcast(&changed);
    while (added < job * worker_count) wait_for_change();
    pthread_mutex_unlock(&mutex);
    wait_for_timers();

    struct utsname host;
    struct flock whole = {.l_type = F_WRLCK};
    const int letter = letter_of(name);
    REQUIRE(uname(&host) == 0 && fcntl(done, F_SETLKW, &whole) == 0);
    for (int i = 0; i < 2; ++i) {
      REQUIRE(dprintf(i ? STDOUT_FILENO : done, "%c %d %d@%s\n", letter, total / worker_count,
                      getpid(), host.nodename) > 0);
    }
    whole.l_type = F_UNLCK;
    REQUIRE(fcntl(done, F_SETLK, &whole) == 0);
  }
}
