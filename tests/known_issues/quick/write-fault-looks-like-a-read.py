#!/usr/bin/python3
"""A SIGSEGV handler must be told whether the access was a write (bit 1 of REG_ERR), as on Linux.
Programs that track their changed pages by faults go by that. The program saves the pages that it
was told were written. No part is killed. CONTROL=1 takes each fault for a write."""

from replay_common import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
#include <ucontext.h>
static volatile char *pages, changed[8];
static int is_cautious;
static void on_fault(int number, siginfo_t *info, void *context) {
  long page = ((char *)info->si_addr - pages) / 4096;
  changed[page] = is_cautious || (((ucontext_t *)context)->uc_mcontext.gregs[REG_ERR] & 2);
  mprotect((char *)pages + page * 4096, 4096, PROT_READ | PROT_WRITE);
}
int main(int words, char **unused) {
  int saved = 0;
  is_cautious = words > 1;
  pages = mmap(0, 8 * 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, 0);
  for (int page = 0; page < 8; page += 2) pages[page * 4096] = pages[(page + 1) * 4096] + 1;
  for (int page = 0; page < 8; page++) saved += changed[page] ? pages[page * 4096] : 0;
  printf("%d of 4 changes were saved, and %d of 4 reads were taken for writes\n", saved, changed[1] + changed[3] + changed[5] + changed[7]);
}"""
    )
    + ["cautious"] * CONTROL
)
same(*both(program))
