#!/usr/bin/python3
"""A program is paused in a burst of writes. Another maps its file, and the first is resumed and
then killed. No part is killed. Right: `kill` ends, and the file no longer changes. The control ends
the other program before the kill."""

import os
import time

from known_case import CONTROL, C_HEAD, MOUNT, attempt, build, perdure, reach, said, start, verdict

writer = build(
    C_HEAD
    + r"""
int main() {
  int rows = open("rows", O_WRONLY | O_CREAT, 0644);
  puts("ready"); fflush(stdout);
  for (int count = 0;; count++) {
    char text[16];
    sprintf(text, "%09d\n", count);
    if (write(rows, text, 10) != 10) return 3;
    for (volatile int turn = 0; turn < 20000; turn++) continue;
  }
}"""
)
mapper = build(
    C_HEAD
    + r"""
int main() {
  if (mmap(0, 64 << 20, PROT_READ, MAP_SHARED, open("rows", O_RDONLY), 0) == MAP_FAILED) return 3;
  puts("ready"); fflush(stdout);
  pause();
}"""
)
perdure(
    "up",
    "--nodes",
    3,
    "--racks",
    3,
    "--queue",
    0,
    "--ledger",
    0,
    *os.environ.get("HOW", "").split(),
)
start("writer", writer, *MOUNT)
reach("writer")
time.sleep(0.5)
perdure("pause", "writer")
start("mapper", mapper, *MOUNT)
reach("mapper")
perdure("resume", "--detach", "writer")
time.sleep(4)
if CONTROL:
    perdure("kill", "mapper")
done = attempt("kill", "writer", timeout=60)
before = perdure("storage", "cat", "/rows").stdout
attempt("kill", "mapper")
time.sleep(3)
after = perdure("storage", "cat", "/rows").stdout
is_whole = after.split() == [f"{count:09}" for count in range(len(after) // 10)]
verdict(
    done.returncode == 0 and before == after and is_whole,
    f"kill gave {done.returncode}: {said(done)}. The file had {len(before)} bytes, and later {len(after)}",
)
