#!/usr/bin/python3
"""A program writes rows to a mount, and after each notes its progress in /tmp. The storage server
crashes, and an operator kills the program and starts the server. Right: the mount has every row
that the leftovers say was written. The control opens the file with O_SYNC."""

import io
import os
import subprocess
import tarfile
import time

from known_case import (
    CONTROL,
    C_HEAD,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    attempt,
    build,
    kill,
    launch,
    need,
    perdure,
    reach,
    start,
    state,
    until,
    verdict,
)

program = build(
    C_HEAD
    + r"""
int main(int, char** words) {
  int rows = open("rows", O_WRONLY | O_CREAT | (atoi(words[1]) ? O_SYNC : 0), 0644), progress = open("/tmp/progress", O_WRONLY | O_CREAT, 0644);
  puts("ready"); fflush(stdout);
  for (int count = 1;; ++count) {
    char text[16];
    sprintf(text, "%09d\n", count);
    if (write(rows, text, 10) != 10 || pwrite(progress, text, 10, 0) != 10) return 3;
  }
}"""
)
perdure("up", "--nodes", 1, *ONLY_STORAGE)
start("job", [*program, int(CONTROL)], *MOUNT)
reach("job")
time.sleep(2)
kill("storage-0")
time.sleep(2)
attempt("kill", "job")
perdure("up")
attempt("kill", "job")  # As the first asks.
need(until(lambda: state("job").get("state") == "exited"), "it has not ended")
time.sleep(2)
archive = launch("leftovers", "job", text=False, stderr=subprocess.DEVNULL).communicate(timeout=60)[
    0
]
with tarfile.open(fileobj=io.BytesIO(archive)) as files:
    noted = [int(files.extractfile(one).read()) for one in files if one.name.endswith("progress")]
need(noted, "no leftovers")
stored = os.path.getsize(FILES + "/rows") // 10
verdict(
    stored >= noted[0],
    f"the leftovers say that {noted[0]} rows were written, and the mount has {stored}",
)
