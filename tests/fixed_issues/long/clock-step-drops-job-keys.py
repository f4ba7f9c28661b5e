#!/usr/bin/python3
"""A machine starts with its wall clock two days behind, as with a weak clock battery. An order is
taken and paid. The clock is then put right, and the client, whose answer was lost, repeats the
order a few seconds later. The guarantees call a jump of the wall clock safe. Right: the repeat gets
the first answer, and the order is paid once. CONTROL=1 leaves the clock as it is. A preloaded
library shifts the wall clock of this site's parts only."""

import json
import os
import struct
import subprocess
import time

from gateway_case import CONTROL, Client, JOBS, TMP, WORKER, need, perdure, python, token, verdict

subprocess.run(
    ["cc", "-O1", "-w", "-shared", "-fPIC", "-xc", "-", "-o", TMP + "/clock.so"],
    text=True,
    check=True,
    input=r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long none, *shift = &none;
__attribute__((constructor)) static void begin(void) {
  int fd = getenv("SHIFT") ? open(getenv("SHIFT"), O_RDONLY | O_CLOEXEC) : -1;
  if (fd >= 0) shift = mmap(0, 8, PROT_READ, MAP_SHARED, fd, 0), close(fd);
}
int clock_gettime(clockid_t id, struct timespec* t) {
  int result = syscall(SYS_clock_gettime, id, t);
  if (!result && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) t->tv_sec += *shift;
  return result;
}
""",
)


def step(days):
    return os.write(
        os.open(TMP + "/shift", os.O_WRONLY | os.O_CREAT), struct.pack("q", days * 86400)
    )


step(-2)
os.environ.update(SHIFT=TMP + "/shift", LD_PRELOAD=TMP + "/clock.so")
perdure("up", "--gateway", 1)
del os.environ["SHIFT"], os.environ["LD_PRELOAD"]
perdure("ledger", "open", "firm", 1000)
perdure("ledger", "open", "carrier")
python(
    "worker",
    """
import perdure
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
while True:
    job = jobs.take()
    job.ack(f"entry {ledger.transfer('firm', 'carrier', 100, job.body).entry}")
""",
    *WORKER,
)
client = Client(token("orders", "--grant", "queue-0"))
first = client.post(JOBS, "order-17", b"north")
need(
    first.status == 201 and client.get(JOBS + "/order-17?wait=60").json["state"] == "done",
    "the job was not done",
)
need(
    json.loads(perdure("ledger", "entries", "--json").stdout)["entries"][-1]["time_ns"] / 1e9
    < time.time() - 86400,
    "the servers' clock is not behind",
)
if not CONTROL:
    step(0)
time.sleep(15)
asked = client.get(JOBS + "/order-17")
again = client.post(JOBS, "order-17", b"north")
client.get(JOBS + "/order-17?wait=60")
paid = int(perdure("ledger", "balance", "carrier").stdout.split()[0])
verdict(
    again.body == first.body and paid == 100,
    f"15 s after the job was done its key gave {asked}, its repeat {again}, and the carrier has {paid} cents",
)
