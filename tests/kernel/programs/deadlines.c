/* Waits for 1,000 s in every way at once, and names each wait as it ends. With an argument, its
 * first thread computes meanwhile, until one has. */
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#include "show.h"

enum { wait_s = 1000 };

struct wait {
  const char* name;
  void (*way)(clockid_t clock, int flags, struct itimerspec setting);
  clockid_t clock;
  int flags;
};

static volatile int has_any_ended;

static void by_sleep(clockid_t clock, int flags, struct itimerspec setting) {
  CHECK(clock_nanosleep(clock, flags, &setting.it_value, NULL) == 0);
}

static void by_futex(clockid_t clock, int flags, struct itimerspec setting) {
  sem_t never;
  CHECK(flags && sem_init(&never, 0, 0) == 0 &&
        sem_clockwait(&never, clock, &setting.it_value) != 0);
}

static void by_file(clockid_t clock, int flags, struct itimerspec setting) {
  struct pollfd timer = {timerfd_create(clock, 0), POLLIN};
  CHECK(timerfd_settime(timer.fd, flags, &setting, NULL) == 0 && poll(&timer, 1, -1) == 1);
  uint64_t count;
  const ssize_t got = read(timer.fd, &count, sizeof count);
  CHECK(flags & TFD_TIMER_CANCEL_ON_SET ? got < 0 && errno == ECANCELED : got > 0);
}

static void by_signal(clockid_t clock, int flags, struct itimerspec setting) {
  sigset_t alarm;
  sigemptyset(&alarm);
  sigaddset(&alarm, SIGALRM);
  sigprocmask(SIG_BLOCK, &alarm, NULL);
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGALRM};
  event._sigev_un._tid = gettid();
  timer_t timer;
  CHECK(timer_create(clock, &event, &timer) == 0 &&
        timer_settime(timer, flags, &setting, NULL) == 0);
  CHECK(sigwaitinfo(&alarm, NULL) == SIGALRM);
}

static struct wait waits[] = {
    {"sleep until wall", by_sleep, CLOCK_REALTIME, TIMER_ABSTIME},
    {"sleep until tai", by_sleep, CLOCK_TAI, TIMER_ABSTIME},
    {"sleep until boot", by_sleep, CLOCK_BOOTTIME, TIMER_ABSTIME},
    {"sleep for boot", by_sleep, CLOCK_BOOTTIME, 0},
    {"futex until wall", by_futex, CLOCK_REALTIME, TIMER_ABSTIME},
    {"file until wall", by_file, CLOCK_REALTIME, TIMER_ABSTIME},
    {"file until set", by_file, CLOCK_REALTIME, TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET},
    {"file for boot", by_file, CLOCK_BOOTTIME, 0},
    {"signal until wall", by_signal, CLOCK_REALTIME, TIMER_ABSTIME},
    {"signal for boot", by_signal, CLOCK_BOOTTIME, 0},
    {"sleep for wall", by_sleep, CLOCK_REALTIME, 0},
    {"file for wall", by_file, CLOCK_REALTIME, 0},
    {"futex until running", by_futex, CLOCK_MONOTONIC, TIMER_ABSTIME},
};

static void* wait_and_tell(void* argument) {
  const struct wait* wait = argument;
  struct itimerspec setting = {0};
  if (wait->flags != 0) clock_gettime(wait->clock, &setting.it_value);
  setting.it_value.tv_sec += wait_s;
  wait->way(wait->clock, wait->flags, setting);
  puts(wait->name);
  has_any_ended = 1;
  return NULL;
}

int main(int argc, char** argv) {
  (void)argv;
  setlinebuf(stdout);
  pthread_t thread;
  for (size_t i = 0; i < sizeof waits / sizeof *waits; ++i) {
    CHECK(pthread_create(&thread, NULL, wait_and_tell, &waits[i]) == 0);
  }
  usleep(200000);
  puts("ready");
  while (argc > 1 && !has_any_ended) continue;
  pthread_exit(NULL);
}
