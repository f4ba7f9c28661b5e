#!/usr/bin/python3
"""A sleeper keeps its host process and its sockets, and sees no resume, however often it sleeps.
This worker has 7,900 buffers of 64 KiB between guard pages, which is half of the regions that are
allowed. At each job it frees one page of each and uses another, and then it is idle. No part is
killed. It needs Linux's default vm.max_map_count of 65530. CONTROL=1 uses the same page at each
job."""

import time

from process_case import (
    CONTROL,
    C_HEAD,
    await_word,
    build,
    events,
    give_up,
    perdure,
    racks,
    start,
    state,
    until,
    verdict,
)

if int(open("/proc/sys/vm/max_map_count").read()) > 70000:
    give_up("vm.max_map_count is not Linux's default")
program = (
    build(
        C_HEAD
        + r"""
int main(int count, char **words) {
  sigset_t job; sigemptyset(&job); sigaddset(&job, SIGUSR1); sigprocmask(SIG_BLOCK, &job, 0);
  long buffers = 7900, stride = 17 * 4096, step = atol(words[1]) * 4096;
  char *all = mmap(0, buffers * stride, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long i = 0; i < buffers; i++) if (mprotect(all + i * stride, 16 * 4096, PROT_READ | PROT_WRITE)) return 2;
  for (int round = 0; round < 6; round++) {
    for (long i = 0; i < buffers; i++) {
      char *page = all + i * stride + 4096 + round * step;
      if (round > 0 && madvise(page - step, 4096, MADV_DONTNEED)) return 2;
      *page = round + 1;
    }
    printf("job %d\n", round); fflush(stdout);
    sigwaitinfo(&job, 0);
  }
}"""
    )
    + ["0" if CONTROL else "2"]
)
racks(4, 32)  # On a node that is short of memory, a process sleeps ten times sooner.
start("case", program)


def losses():
    return [line for line in events("case: ") if " lost " in line]


for round in range(5):
    await_word("case", f"job {round}")
    if not until(
        lambda: state("case").get("asleep") and state("case")["memory_bytes"] < 8 << 20 or losses(),
        100,
    ):
        give_up("it never fell asleep")
    if lost := losses():
        verdict(
            False, f"at sleep {round + 1} it was lost, with no fault: {lost[0].split('case: ')[-1]}"
        )
    time.sleep(17)
    perdure("kill", "--yes", "--signal", "USR1", "case")
verdict(
    state("case")["resumes"] == 0, f"it slept five times, with {state('case')['resumes']} resumes"
)
