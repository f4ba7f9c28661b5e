/* What the manual pages forbid or promise, of processes, signals, clocks and futexes. */
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/times.h>

#include "in_child.h"

static void groups(void) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  const pid_t child = vfork();
  if (child == 0) {
    dup2(ends[1], STDOUT_FILENO);
    _exit(execl("/bin/sh", "sh", "-c", "echo; exec /bin/sleep 100", NULL));
  }
  /* Linux lets the parent go on a moment before the exec counts. */
  char letter;
  CHECK(read(ends[0], &letter, 1) == 1);
  SHOW(setpgid(child, child));
  SHOW(setpgid(0, child));
  SHOW(setsid() == getpid());
  SHOW(setpgid(0, 0));
  SHOW(setpgid(child, getpid()));
  kill(child, SIGKILL);
}

static void* be_nice(void* unused) {
  SHOW(setpriority(PRIO_PROCESS, gettid(), 19));
  SHOW(kill(gettid(), 0));
  SHOW(getpgid(gettid()) == getpgrp());
  return unused;
}

static void scheduling(void) {
  const int before = getpriority(PRIO_PROCESS, 0);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, be_nice, NULL) == 0 && pthread_join(thread, NULL) == 0);
  SHOW(getpriority(PRIO_PROCESS, 0) == before);
  SHOW(getpriority(PRIO_PGRP, -1));
  SHOW(getpriority(PRIO_USER, -1));
  SHOW(sched_get_priority_max(SCHED_FIFO) * 10 + sched_get_priority_min(SCHED_RR));
  SHOW(sched_get_priority_max(99));
  SHOW(sched_getscheduler(1 << 23));
  SHOW(sched_setscheduler(0, 99, &(struct sched_param){0}));
}

static void waiting(void) {
  const pid_t quiet = syscall(SYS_clone, 0, 0, 0, 0, 0);
  if (quiet == 0) _exit(0);
  SHOW(waitpid(quiet, NULL, 0));
  SHOW(waitpid(quiet, NULL, 0x1000));
  SHOW(waitpid(quiet, NULL, __WCLONE) == quiet);

  const pid_t child = fork();
  if (child == 0) pause();
  siginfo_t info = {.si_code = SI_USER};
  SHOW(waitid(P_PIDFD, syscall(SYS_pidfd_open, child, O_NONBLOCK), &info, WEXITED));
  SHOW(syscall(SYS_rt_sigqueueinfo, child, SIGUSR1, &(siginfo_t){.si_code = SI_USER}));
  kill(child, SIGKILL);
}

/* The pipe ends only once both orphans have. */
static void orphans(void) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  if (fork() == 0) {
    const pid_t tied = fork();
    if (tied == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      raise(SIGSTOP);
    }
    waitpid(tied, NULL, WUNTRACED);
    setsid();
    const pid_t stopped = fork();
    if (stopped == 0) {
      signal(SIGHUP, SIG_IGN);
      setpgid(0, 0);
      raise(SIGSTOP);
      _exit(write(ends[1], "c", 1));
    }
    _exit(waitpid(stopped, NULL, WUNTRACED) < 0);
  }
  close(ends[1]);
  char letter;
  SHOW(read(ends[0], &letter, 1));
  SHOW(read(ends[0], &letter, 1));
}

static void nothing(int number) { (void)number; }

static void signals(void) {
  struct sigaction once = {.sa_handler = nothing, .sa_flags = SA_RESETHAND | SA_RESTART | 0x400};
  sigaction(SIGUSR1, &once, NULL);
  raise(SIGUSR1);
  sigaction(SIGUSR1, NULL, &once);
  SHOW(once.sa_handler == SIG_DFL);
  SHOW(once.sa_flags & (SA_RESTART | 0x400));
  SHOW(prctl(PR_SET_DUMPABLE, 0) + prctl(PR_GET_DUMPABLE));
  SHOW(prctl(PR_SET_DUMPABLE, 5));
}

static void clocks(void) {
  struct timespec brief = {0, 1};
  SHOW(clock_getres(-1, &brief));
  SHOW(syscall(SYS_clock_nanosleep, CLOCK_THREAD_CPUTIME_ID, 0, &brief, NULL));
  SHOW(clock_nanosleep(CLOCK_MONOTONIC_RAW, 0, &brief, NULL));
  SHOW(timerfd_create(CLOCK_MONOTONIC_COARSE, 0));
  const int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  struct itimerspec setting = {{0, 1000}, {100, 0}};
  CHECK(timerfd_settime(timer, 0, &setting, NULL) == 0 && timerfd_gettime(timer, &setting) == 0);
  SHOW(setting.it_interval.tv_nsec);
  SHOW(syscall(SYS_select, 0, NULL, NULL, NULL, &(struct timeval){0, 1000001}));
}

static int is_asleep(pid_t process) {
  char text[512];
  sprintf(text, "/proc/%d/stat", process);
  FILE* stat = fopen(text, "r");
  CHECK(fgets(text, sizeof text, stat) && fclose(stat) == 0);
  return strstr(text, ") S ") != NULL;
}

static void exclusive_wakes(void) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  pid_t waiters[2];
  for (int i = 0; i < 2; ++i) {
    if ((waiters[i] = fork()) == 0) {
      const int epoll = epoll_create1(0);
      struct epoll_event event = {EPOLLIN | EPOLLEXCLUSIVE, {0}};
      _exit(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event) + epoll_wait(epoll, &event, 1, -1));
    }
    while (!is_asleep(waiters[i])) usleep(1000);
  }
  char letter;
  SHOW(write(ends[1], "x", 1));
  SHOW(is_asleep(wait(NULL) == waiters[0] ? waiters[1] : waiters[0]));
  SHOW(read(ends[0], &letter, 1));
  SHOW(write(ends[1], "y", 1));
  SHOW(wait(NULL) > 0);
}

static void others(void) {
  int word = 0;
  SHOW(syscall(SYS_futex, &word, FUTEX_CMP_REQUEUE, 1, 1, 4096, 0));
  SHOW(syscall(SYS_futex, &word, FUTEX_REQUEUE, -1, 1, &word, 0));
  SHOW(syscall(SYS_futex, 4096, FUTEX_WAKE, 1));
  struct pollfd path = {open("/", O_PATH), POLLIN};
  SHOW(poll(&path, 1, 0) * path.revents);
  SHOW(listen(path.fd, 1));
  SHOW(syscall(SYS_getsockname, socket(AF_UNIX, SOCK_STREAM, 0), NULL, &(socklen_t){16}));
  SHOW(getsockopt(socket(AF_INET, SOCK_STREAM, 0), 500, 1, &word, &(socklen_t){4}));
  SHOW(setuid(-1));
}

static void timer_slack(void) {
  SHOW(prctl(PR_SET_TIMERSLACK, 70000));
  if (fork() == 0) {
    SHOW(prctl(PR_SET_TIMERSLACK, 1) + prctl(PR_GET_TIMERSLACK));
    SHOW(prctl(PR_SET_TIMERSLACK, 0) + prctl(PR_GET_TIMERSLACK));
    _exit(0);
  }
  SHOW(wait(NULL) > 0);
}

static void private_files(void) {
  const int file = memfd_create("tool", 0);
  struct stat status;
  SHOW(fchmod(file, 06755) + write(file, "x", 1) + fstat(file, &status));
  /* Root's writes leave the bits. */
  SHOW(geteuid() == 0 || (status.st_mode & ALLPERMS) == 0755);
  CHECK(futimens(file, (struct timespec[]){{1}, {1}}) == 0);
  char* view = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  *view = 'y';
  CHECK(munmap(view, 1) + fstat(file, &status) == 0);
  SHOW(status.st_mtime > 1);
}

int main(void) {
  void (*steps[])(void) = {groups, scheduling,      waiting, orphans,     signals,
                           clocks, exclusive_wakes, others,  timer_slack, private_files};
  for (size_t i = 0; i < sizeof steps / sizeof *steps; ++i) CHECK(in_child(steps[i]) == 0);
}
