/* What stays pending: first some cases by name, and then random series of sends and takes. */
#include <signal.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <time.h>

#include "in_child.h"

static sigset_t only(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  return set;
}

static int is_pending(int signal) {
  sigset_t set;
  sigpending(&set);
  return sigismember(&set, signal);
}

/* Prints the sender's kind and value of each pending signal of this number. */
static void take_all(int signal) {
  const sigset_t set = only(signal);
  siginfo_t info;
  while (sigtimedwait(&set, &info, &(struct timespec){0}) > 0)
    printf(" %d:%d:%d", signal, info.si_code, info.si_code < 0 ? info.si_int : 0);
}

/* Returns once it has expired, and its signal has been sent. */
static timer_t expired_timer(int signal, int value) {
  struct sigevent event = {.sigev_signo = signal, .sigev_value.sival_int = value};
  struct itimerspec setting = {.it_value.tv_nsec = 1};
  timer_t timer;
  CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  CHECK(timer_settime(timer, 0, &setting, NULL) == 0);
  while (setting.it_value.tv_nsec != 0) {
    usleep(100);
    CHECK(timer_gettime(timer, &setting) == 0);
  }
  return timer;
}

static void timers_share_a_number(void) {
  kill(getpid(), SIGALRM);
  for (int value = 1; value <= 3; ++value) expired_timer(SIGALRM, value);
  take_all(SIGALRM);
  SHOW(is_pending(SIGALRM));
}

static void a_deleted_timers_signal_is_pending(void) {
  timer_delete(expired_timer(SIGRTMIN, 1));
  expired_timer(SIGRTMIN + 1, 2);
  SHOW(is_pending(SIGRTMIN + 1));
}

static void the_queue_is_long(void) {
  struct sigevent event = {.sigev_signo = SIGRTMIN + 1};
  timer_t timer;
  CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  for (int sent = 0; sent < 1030; ++sent) sigqueue(getpid(), SIGRTMIN, (union sigval){0});
  CHECK(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) == 0);
  const sigset_t set = only(SIGRTMIN + 1);
  SHOW(sigtimedwait(&set, NULL, &(struct timespec){.tv_sec = 20}));
  SHOW(kill(getpid(), SIGRTMIN + 2));
  SHOW(is_pending(SIGRTMIN + 2));
}

static void a_timers_signal_is_pending_at_an_exec(void) {
  expired_timer(SIGUSR1, 1);
  kill(getpid(), SIGUSR2);
  execl("/proc/self/exe", "signal_queue", "after the exec", NULL);
}

static void each_signal_is_an_edge(void) {
  const sigset_t set = only(SIGRTMIN);
  const int poller = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN | EPOLLET};
  CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, signalfd(-1, &set, 0), &event) == 0);
  for (int sent = 0; sent < 3; ++sent) {
    sigqueue(getpid(), SIGRTMIN, (union sigval){0});
    SHOW(epoll_wait(poller, &event, 1, 0));
    SHOW(epoll_wait(poller, &event, 1, 0));
  }
}

static void random_series(void) {
  const int signals[] = {SIGCONT, SIGTSTP, SIGTTIN, SIGUSR1, SIGRTMIN};
  for (int step = 1; step <= 300; ++step) {
    const int signal = signals[random() % 5];
    switch (random() % 6) {
      case 0:
        kill(getpid(), signal);
        break;
      case 1:
        raise(signal);
        break;
      case 2:
        sigqueue(getpid(), signal, (union sigval){.sival_int = step});
        break;
      case 3:
        /* Newer kernels treat the signal of a timer that is discarded in another way. */
        if (signal == SIGUSR1 || signal == SIGRTMIN) expired_timer(signal, step);
        break;
      case 4:
        take_all(signal);
        break;
      default:
        printf(" %d?%d", signal, is_pending(signal));
    }
  }
  SHOW(is_pending(SIGCONT));
}

int main(int count, char** words) {
  if (count == 2 && strcmp(words[1], "after the exec") == 0) {
    SHOW(is_pending(SIGUSR1));
    SHOW(is_pending(SIGUSR2));
    return 0;
  }
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  SHOW(in_child(timers_share_a_number));
  SHOW(in_child(a_deleted_timers_signal_is_pending));
  SHOW(in_child(the_queue_is_long));
  SHOW(in_child(a_timers_signal_is_pending_at_an_exec));
  SHOW(in_child(each_signal_is_an_edge));
  SHOW(in_child(random_series));
}
