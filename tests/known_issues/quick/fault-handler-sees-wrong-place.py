#!/usr/bin/python3
"""The handler of a fault must be given the registers of the instruction that faulted, even if
another signal comes at the same time. Java, .NET and WebAssembly engines look up that address,
and abort if they do not know it. The program takes faults at one known instruction, while a timer
sends it SIGUSR1. No part is killed. CONTROL=1 has the timer send SIGUSR2, whose number is above
that of SIGSEGV."""

import signal
from replay_common import CONTROL, C_HEAD, both, build, give_up, same

program = build(
    C_HEAD
    + r"""
#include <ucontext.h>
extern char at[], after[];
static volatile long faults, ticks, wrong;
static void on_tick(int number) { ticks++; }
static void on_fault(int number, siginfo_t *info, void *context) {
  greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
  if (registers[REG_RIP] != (greg_t)at) { wrong++; return; }
  faults++;
  registers[REG_RIP] = (greg_t)after;
}
int main(int count, char **words) {
  struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = atoi(words[1])};
  timer_t timer;
  sigaction(SIGSEGV, &action, 0);
  signal(event.sigev_signo, on_tick);
  if (timer_create(CLOCK_MONOTONIC, &event, &timer)) return 2;
  timer_settime(timer, 0, &(struct itimerspec){{0, 20000000}, {0, 20000000}}, 0);
  while (ticks < 100) asm volatile("xor %%eax, %%eax; at: mov (%%rax), %%eax; after:" ::: "rax");
  fprintf(stdout, "%ld faults were reported at another address, during 100 signals\n", wrong);
}"""
)
expected, actual = both(program + [str(int(signal.SIGUSR2 if CONTROL else signal.SIGUSR1))])
if not expected.startswith("0 faults"):
    give_up("on Linux: " + expected)
same(expected, actual)
