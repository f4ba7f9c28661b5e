#include <fenv.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include "show.h"

static void handle(int signal, void (*handler)(int, siginfo_t*, void*), int flags) {
  const struct sigaction action = {.sa_sigaction = handler, .sa_flags = SA_SIGINFO | flags};
  CHECK(sigaction(signal, &action, NULL) == 0);
}

static void tell(int signal, siginfo_t* info, void* context) {
  (void)context;
  sigset_t mask;
  sigprocmask(SIG_BLOCK, NULL, &mask);
  printf("signal %d, code %d, blocked %d, rounding %d, value %d\n", signal, info->si_code,
         sigismember(&mask, signal), fegetround(), info->si_value.sival_int);
  fesetround(FE_DOWNWARD);
}

static void masks_and_queues(void) {
  handle(SIGUSR1, tell, 0);
  handle(SIGRTMIN, tell, 0);
  fesetround(FE_UPWARD);
  SHOW(raise(SIGUSR1));
  SHOW(fegetround() == FE_UPWARD);

  sigset_t all, none, pending;
  sigfillset(&all);
  sigemptyset(&none);
  sigprocmask(SIG_BLOCK, &all, NULL);
  for (int value = 1; value <= 2; ++value) {
    kill(getpid(), SIGUSR1);
    sigqueue(getpid(), SIGRTMIN, (union sigval){value});
  }
  sigpending(&pending);
  SHOW(sigismember(&pending, SIGUSR1));
  SHOW(sigsuspend(&none));
  raise(SIGUSR2);
  SHOW(sigwaitinfo(&all, NULL));
  SHOW(sigtimedwait(&all, NULL, &(struct timespec){0, 1000}));
  sigprocmask(SIG_SETMASK, &none, NULL);

  handle(SIGWINCH, tell, SA_RESETHAND | SA_NODEFER);
  raise(SIGWINCH);
  raise(SIGWINCH);
  SHOW(signal(SIGKILL, SIG_IGN));
}

static int ends[2];

static void feed(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)info, (void)context;
  static int rings;
  if (++rings == 3) CHECK(write(ends[1], "x", 1) == 1);
}

static void ignore(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)info, (void)context;
}

static void interruptions(void) {
  char byte;
  CHECK(pipe(ends) == 0);
  handle(SIGALRM, ignore, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
  SHOW(read(ends[0], &byte, 1));
  handle(SIGALRM, feed, SA_RESTART);
  SHOW(read(ends[0], &byte, 1));
  setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);

  close(ends[0]);
  handle(SIGPIPE, tell, 0);
  SHOW(write(ends[1], "x", 1));
}

static void unprotect(int signal, siginfo_t* info, void* context) {
  (void)context;
  printf("signal %d, code %d\n", signal, info->si_code);
  mprotect(info->si_addr, 4096, PROT_READ | PROT_WRITE);
}

static sigjmp_buf escape;

static void overflowed(int signal, siginfo_t* info, void* context) {
  (void)info, (void)context;
  stack_t stack;
  sigaltstack(NULL, &stack);
  printf("signal %d, on the other stack %d\n", signal, stack.ss_flags == SS_ONSTACK);
  siglongjmp(escape, 1);
}

static void faults(void) {
  handle(SIGSEGV, unprotect, 0);
  volatile char* page = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *page = 3;
  SHOW(*page);

  SHOW(sigaltstack(&(stack_t){malloc(65536), 0, 65536}, NULL));
  handle(SIGSEGV, overflowed, SA_ONSTACK);
  if (sigsetjmp(escape, 1) == 0) __asm__ volatile("mov $16, %%rsp; push %%rax" ::: "memory");
}

int main(void) {
  masks_and_queues();
  interruptions();
  faults();
  fflush(stdout);
  raise(SIGTERM);
}
