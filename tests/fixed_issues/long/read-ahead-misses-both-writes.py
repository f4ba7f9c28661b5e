#!/usr/bin/python3
"""Two processes share a mount. Each is part-way through the other's file, sets the flag in its own
file, and then reads on to the other's flag. Right: at least one sees the other's flag, as on Linux,
since each write has returned before the read begins. The control reads the flag with no reads
before it."""

import re
import time

from known_case import CONTROL, C_HEAD, MOUNT, build, ended, need, perdure, put, start, verdict

program = build(
    C_HEAD
    + r"""
int main(int, char** words) {
  int own = open(words[1], O_WRONLY), other = open(words[2], O_RDONLY), rounds = 20, is_control = atoi(words[4]);
  for (int round = 0; round < rounds; ++round) {
    struct timespec at = {atol(words[3]) + round / 4, round % 4 * 250000000L};
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &at, 0);
    char byte;
    lseek(other, round * 16 + (is_control ? 4 : 0), SEEK_SET);
    for (int field = 0; field < 4 && !is_control; ++field) read(other, &byte, 1);
    for (volatile long work = 0; work < 10000000; ++work) {}
    if (pwrite(own, "1", 1, round * 16 + 4) != 1 || read(other, &byte, 1) != 1) return 3;
    putchar(byte);
  }
}"""
)
perdure("up", "--nodes", 1)
for name in "ab":
    put(name, "0" * 1000)
begin = int(time.time()) + 4
for own, other in "ab", "ba":
    start(own, [*program, own, other, begin, int(CONTROL)], *MOUNT)
seen = [ended(name) for name in "ab"]
need(all(re.fullmatch("[01]{20}", one) for one in seen), str(seen))
missed = sum(pair == ("0", "0") for pair in zip(*seen))
verdict(
    missed == 0,
    f"in {missed} of 20 rounds each process had written its flag and then read the other's as unset: {seen}",
)
