/* counters SCENARIO: reads clocks in loops, by rdtsc in several surroundings and by the vDSO. */
#include <pthread.h>
#include <stdint.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "show.h"

enum { rounds = 2000 };

/* Each returns the counter, and has a label at its instruction. */
#define READER(name, before, instruction, after)                                               \
  uint64_t name(void);                                                                         \
  extern volatile const unsigned char name##_site;                                             \
  __asm__(".pushsection .text; " #name ": " before "; " #name "_site: " instruction "; " after \
          "; shl $32, %rdx; or %rdx, %rax; ret; .popsection")

uint64_t seven = 7;
READER(plain, "", "rdtsc", "");
READER(beside_data, "", "rdtsc", "cmpq $7, seven(%rip); jne abort");
READER(with_core, "mov $-1, %rcx", "rdtscp", "inc %rcx; jz abort");
READER(amid_state, "mov $5, %ecx; mov $6, %r11d; movq $7, -8(%rsp); stc", "rdtsc",
       "adc %r11, %rcx; add -8(%rsp), %rcx; cmp $19, %rcx; jne abort");
READER(before_loop, "mov $3, %ecx", "rdtsc", "nop; 1: dec %ecx; jnz 1b");
READER(before_jump, "", "rdtsc", "jmp 1f; 1:");
READER(after_another, "cmpq $7, seven(%rip); jne 1f; rdtsc; 1:", "rdtsc", "");

static uint64_t now(void) {
  struct timespec time;
  CHECK(clock_gettime(CLOCK_MONOTONIC, &time) == 0);
  return time.tv_sec * 1000000000ULL + time.tv_nsec;
}

static _Thread_local uint64_t digest;
static _Atomic uint64_t latest;

static void read_often(uint64_t (*reader)(void), int count) {
  for (int i = 0; i < count; ++i) {
    const uint64_t before = latest;
    const uint64_t reading = reader();
    CHECK(reading >= before);
    latest = reading;
    digest = digest * 31 + reading;
  }
}

#define TRY_SITE(name, count) \
  (read_often(name, count), printf("%s %s\n", #name, name##_site == 0x0f ? "traps" : "jumps"))

static void sites(int count) {
  TRY_SITE(plain, count);
  TRY_SITE(beside_data, count);
  TRY_SITE(with_core, count);
  TRY_SITE(amid_state, count);
  TRY_SITE(before_loop, count);
  TRY_SITE(before_jump, count);
}

static _Atomic int turn;

/* It makes no system call while it waits. */
static void* take_turns(void* own) {
  for (int wanted = (int)(intptr_t)own; wanted < 6; wanted += 2) {
    do {
      read_often(plain, rounds);
      read_often(now, rounds);
    } while (turn != wanted);
    ++turn;
  }
  return NULL;
}

int main(int argc, char** argv) {
  CHECK(argc == 2);
  if (strcmp(argv[1], "briefly") == 0) {
    sites(6);
    const pid_t child = fork();
    read_often(before_loop, 2);
    if (child == 0) _exit(0);
    int status = -1;
    CHECK(wait(&status) == child && status == 0);
  } else if (strcmp(argv[1], "neighbours") == 0) {
    read_often(after_another, 1);
    seven = 0;
    TRY_SITE(after_another, 6);
  } else if (strcmp(argv[1], "threads") == 0) {
    pthread_t other;
    pthread_create(&other, NULL, take_turns, (void*)1);
    take_turns(NULL);
    pthread_join(other, NULL);
    TRY_SITE(plain, 1);
  } else {
    sites(rounds);
    read_often(now, 100 * rounds);
    for (int i = 0; i < rounds; ++i) CHECK(getpid() == gettid() && getppid() == 1);
    printf("%lx\n", digest);
  }
}
