/* probed LOOP [THEN]: a second thread runs that loop, and the first prints how far it has got each
 * time that it is pre-empted. */
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "in_child.h"

/* Each goes round so many times, and counts them. */
typedef void Loop(uint64_t times, volatile uint64_t* count);
#define LOOP(name, code)                          \
  extern const char name##_start[], name##_end[]; \
  __asm__(".text; .balign 4096; " #name "_start: " code "; ret; " #name "_end:")

LOOP(short, "1: incq (%rsi); middle: dec %rdi; jnz 1b");
LOOP(stateful,
     "mov $5, %eax; mov $6, %ecx; movq $7, -8(%rsp); 1: stc; mov seven(%rip), %rdx;"
     "adc %rax, %rdx; add %rcx, %rdx; add -8(%rsp), %rdx; cmp $26, %rdx; jne abort;"
     "incq (%rsi); dec %rdi; jnz 1b");
LOOP(repeating,
     "mov %rdi, %rdx; lea block(%rip), %r8; mov $65536, %r9d; 1: mov %r8, %rdi; mov %r9, %rcx;"
     "jmp 2f; 2: rep stosb; incq (%rsi); dec %rdx; jnz 1b");
LOOP(faulting, "1: jmp 2f; 2: load: mov guarded(%rip), %rax; incq (%rsi); dec %rdi; jnz 2b");
extern const char middle[], load[];

const uint64_t seven = 7;
char block[65536];
_Alignas(4096) char guarded[4096];

static const char* code;
static char original[256];
static size_t size;
static volatile uint64_t count;
static volatile int is_probed;

static int is_patched(void) { return memcmp(code, original, size) != 0; }

static void run(const char* from, uint64_t times) { ((Loop*)(uintptr_t)from)(times, &count); }

/* Until it has probes it makes a system call now and then, so no pre-emption need be forced. */
static void* work(void* unused) {
  for (uint64_t times = 1000; !is_patched(); times += times / 8) {
    run(code, times);
    getuid();
  }
  is_probed = 1;
  run(code, UINT64_MAX);
  return unused;
}

static void await_progress(void) {
  for (const uint64_t before = count; count == before;) sched_yield();
}

static void on_fault(int signal, siginfo_t* info, void* context) {
  const greg_t place = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP];
  _exit(signal == SIGSEGV && info->si_addr == guarded && place == (greg_t)load ? 0 : 1);
}

static void run_once(void) {
  count = 0;
  run(code, 1000);
  CHECK(count == 1000);
}

static void go_on(const char* how) {
  if (strcmp(how, "fault") == 0) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
    mprotect(guarded, sizeof guarded, PROT_NONE);
    pause();
  } else if (strcmp(how, "jump") == 0) {
    uint64_t own = 0;
    ((Loop*)(uintptr_t)middle)(1000, &own);
    CHECK(own == 999);
  } else if (strcmp(how, "rewrite") == 0) {
    /* The other thread must not run again, and earn new probes. */
    if (fork() != 0) {
      int status = 0;
      CHECK(wait(&status) > 0 && status == 0);
      return;
    }
    CHECK(is_patched());
    CHECK(mprotect((void*)code, size, PROT_READ | PROT_WRITE | PROT_EXEC) == 0 && !is_patched());
  } else {
    CHECK(in_child(run_once) == 0);
  }
}

int main(int argc, char** argv) {
#define CHOOSE(name) \
  if (strcmp(argv[1], #name) == 0) size = name##_end - (code = name##_start)
  CHOOSE(short);
  CHOOSE(stateful);
  CHOOSE(repeating);
  CHOOSE(faulting);
  memcpy(original, code, size);
  pthread_t worker;
  pthread_create(&worker, NULL, work, NULL);
  while (!is_probed) sched_yield();
  for (int i = 0; i < 12; ++i) {
    await_progress();
    if (argc == 2) printf("%lu\n", count);
  }
  if (argc > 2) go_on(argv[2]);
}
