#!/usr/bin/python3
"""A bad new program maps a file, and exits with 4 once it has read it. The storage server is down
for 75 s, from just after the mmap. Right: that time does not count toward the watch, so `upgrade`
gives 1 and the old program carries on. CONTROL=1 leaves the outage out."""

import os
import signal

import case
from operator_case import (CONTROL, TMP, launch, logs, main, need, parts, perdure, start, state,
                           until, verdict)
from ops_fleet import begin

NEW = case.C_HEAD + r"""
int main() {
  volatile char* matrix = mmap(0, 64 << 20, PROT_READ, MAP_PRIVATE, open("/m/matrix", O_RDONLY), 0);
  sigset_t go;
  sigemptyset(&go), sigaddset(&go, SIGUSR1), sigprocmask(SIG_BLOCK, &go, 0);
  puts("mapped"), fflush(stdout), sigwaitinfo(&go, 0);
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
    upgrade = launch("upgrade", "worker", "--watch", 10, "--", *case.build(NEW))
    need(until(lambda: "mapped" in logs("worker")), "the new program did not start")
    if not CONTROL:
        os.kill(storage, signal.SIGKILL)
    perdure("kill", "--signal", "USR1", "worker")
    if not CONTROL:
        need(until(lambda: "mapped file" in str(state("worker")["waiting_for"])),
             "it does not wait for the page")
        until(lambda: upgrade.poll() is not None, 75)
        perdure("up")
    upgrade.communicate(timeout=60)
    verdict(upgrade.returncode == 1 and until(lambda: state("worker")["state"] == "running"),
            f"upgrade gave {upgrade.returncode}, and the process is {state('worker')['state']}")


main(body)
