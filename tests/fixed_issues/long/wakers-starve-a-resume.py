#!/usr/bin/python3
"""Once the faults end, every process runs again. If more were awake at a crash than fit their node,
"the youngest wait until others fall asleep". 40 workers of 80 MiB take turns on four nodes of 300
MiB: each works for 2 s, on little of its heap, and is then idle for 2 s. All get their turns. The
site is then killed once and started, and all must get turns again within 90 s. CONTROL=1 leaves the
crash out."""

import signal
import time

from process_case import (
    CONTROL,
    C_HEAD,
    build,
    crash,
    give_up,
    perdure,
    processes,
    racks,
    start,
    state,
    stdout,
    until,
    verdict,
)

COUNT = 40
program = build(
    C_HEAD
    + r"""
int main() {
  char *heap = malloc(80 << 20); memset(heap, 1, 80 << 20);
  sigset_t go; sigemptyset(&go); sigaddset(&go, SIGUSR1); sigprocmask(SIG_BLOCK, &go, 0); sigwaitinfo(&go, 0);
  for (;;) {
    for (int step = 0; step < 40; step++) usleep(50000 * *(volatile char *)heap);
    puts("job"); fflush(stdout);
    sleep(2);
  }
}"""
)
signal.alarm(400)
racks(4, 300)
start("work", program, "--count", COUNT)
if not until(lambda: sum(p["asleep"] for p in processes()) == COUNT, 200):
    give_up("the fleet never fell asleep")
perdure("kill", "--yes", "--signal", "USR1", "work-*")


def jobs():
    return {f"work-{number}": stdout(f"work-{number}").count("job") for number in range(COUNT)}


if not until(lambda: time.sleep(1) or min(jobs().values()) >= 3, 90):
    give_up("the workers did not all get turns before the crash")
if not CONTROL:
    crash()
time.sleep(3)
before = jobs()


def gains():
    return {name: count - before[name] for name, count in jobs().items()}


until(lambda: time.sleep(2) or min(gains().values()) >= 1, 90)
done = gains()
idle = [name for name in done if done[name] == 0]
verdict(
    not idle,
    f"{len(idle)} of {COUNT} workers got no turn while the others did {sum(done.values())} jobs"
    + (f": {idle[0]} is {state(idle[0])['state']}, {state(idle[0])['stuck']}" if idle else ""),
)
