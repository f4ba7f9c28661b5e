/* What a fault's handler is told, and in which order signals come. */
#include <signal.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#include "show.h"

static volatile char* page;
static volatile long trap_number;
static volatile long trap_error;

static void on_fault(int number, siginfo_t* info, void* context) {
  const greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  CHECK(number == SIGSEGV && info->si_addr == page);
  trap_number = registers[REG_TRAPNO];
  trap_error = registers[REG_ERR];
  mprotect(info->si_addr, 4096, PROT_READ | PROT_WRITE);
}

static void show_fault(int protection, int writes) {
  CHECK(mprotect((char*)page, 4096, protection) == 0);
  if (writes) page[0] = 1;
  SHOW(page[0]);
  SHOW(trap_number);
  SHOW(trap_error);
}

int main(void) {
  page = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
  show_fault(PROT_NONE, 0);
  show_fault(PROT_NONE, 1);
  show_fault(PROT_READ, 1);

  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  kill(getpid(), SIGHUP);
  kill(getpid(), SIGFPE);
  raise(SIGUSR1);
  raise(SIGSEGV);
  for (int count = 0; count < 4; ++count) SHOW(sigwaitinfo(&all, NULL));
}
