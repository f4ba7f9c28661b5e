#!/usr/bin/python3
"""A bad new program maps a file, and exits with 4 once it has read it. The storage server is down
for 75 s, from just after the mmap. Right: that time does not count toward the watch, so `upgrade`
gives 1 and the old program carries on. CONTROL=1 leaves the outage out."""

import os
import signal
import tempfile

import case
from operator_case import (CONTROL, TMP, launch, logs, main, need, parts, perdure, start, state,
                           until, verdict)
from ops_fleet import begin

NEW = case.C_HEAD + r"""
int main() {
  volatile char* matrix = mmap(0, 64 << 20, PROT_READ, MAP_PRIVATE, open("/m/matrix", O_RDONLY), 0);
  puts("mapped"), fflush(stdout);
  while (access(GO, F_OK) != 0) usleep(20000);
  (void)matrix[40 << 20];
  return 4;
}"""


def body():
    begin()
    with open(case.FILES + "/matrix", "wb") as matrix:
        matrix.write(os.urandom(64 << 20))
    os.chmod(case.FILES + "/matrix", 0o644)
    start("worker", [TMP + "/worker"], "--grant", "*-0", "--mount", "/m=storage-0", "-e",
          "RELEASE=old")
    storage = parts()["storage-0"]["pid"]
    # A signal would count as a change, and the program has a /var/tmp of its own.
    flags = tempfile.TemporaryDirectory(dir="/var/lib")
    os.chmod(flags.name, 0o755)
    program = case.build(NEW, f'-DGO="{flags.name}/go"')
    upgrade = launch("upgrade", "worker", "--watch", 10, "--", *program)
    need(until(lambda: "mapped" in logs("worker")), "the new program did not start")
    if not CONTROL:
        os.kill(storage, signal.SIGKILL)
    open(flags.name + "/go", "w").close()
    if not CONTROL:
        need(until(lambda: "mapped file" in str(state("worker")["waiting_for"])),
             "it does not wait for the page")
        until(lambda: upgrade.poll() is not None, 75)
        perdure("up")
    upgrade.communicate(timeout=60)
    flags.cleanup()
    verdict(upgrade.returncode == 1 and until(lambda: state("worker")["state"] == "running"),
            f"upgrade gave {upgrade.returncode}, and the process is {state('worker')['state']}")


main(body)
