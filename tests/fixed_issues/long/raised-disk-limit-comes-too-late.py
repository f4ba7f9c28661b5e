#!/usr/bin/python3
"""Once `perdure retain --disk` has given 0, the new limit holds. A program that writes a journal is
near its limit of 1 MiB, so the operator pauses it, raises the limit to 1 GiB and resumes it. No
write may then give EDQUOT. It is tried with five processes. No part is killed. CONTROL=1 raises the
limit just before the pause."""

import time

from process_case import (
    CONTROL,
    C_HEAD,
    await_word,
    build,
    finish,
    perdure,
    small_site,
    start,
    stdout,
    verdict,
)

program = build(
    C_HEAD
    + r"""
int main(void) {
  static char record[100000]; long status[8];
  int journal = open("/perdure/journal/j", O_WRONLY | O_CREAT | O_APPEND, 0600), resumed = open("/perdure/resumed", O_RDONLY);
  for (int n = 0; n < 20; n++) {
    if (n == 10) { puts("ready"); fflush(stdout); read(resumed, status, sizeof status); }  // So that the pause always comes at this record.
    if (write(journal, record, sizeof record) != sizeof record) return printf("record %d: %s\n", n, strerror(errno)), 1;
  }
  puts("done");
}""",
    "-w",
)
small_site()
failures = []
for name in [f"case-{n}" for n in range(5)]:
    start(name, program, "--disk", "1MiB")
    await_word(name)
    steps = [("pause", name), ("retain", name, "--disk", "1GiB")]
    for step in reversed(steps) if CONTROL else steps:
        perdure(*step)
    time.sleep(1)
    perdure("resume", "-d", name)
    if "done" not in finish(name):
        failures.append(stdout(name).splitlines()[-1])
verdict(not failures, f"{len(failures)} of 5 failed after the limit was raised: {failures[:1]}")
