#!/usr/bin/python3
"""Right: while a ledger's disk is full, only its writes wait. Reads and leases run on, using the
reserve. On one node, 32 programs each make a transfer, which waits for room. Twenty others there
read a balance and renew a lease of 15 s, every 5 s by the clock. For 40 s none may lose its lease
or wait 10 s for an answer. With CONTROL=1 the 32 run on another node. With REPLICATED=1 it is a
default site, all of whose disks are nearly full. Needs root."""

import os
import shutil
import time

from limits_world import (
    CONTROL,
    build,
    four,
    in_parallel,
    lay_out,
    lines,
    machines,
    names_by_machine,
    say,
    sh,
    start,
    unable,
    until,
    verdict,
)

HOLDERS, REPLICATED, program = 20, os.environ.get("REPLICATED") == "1", []
lay_out(
    four("ledger-0") if REPLICATED else [*four(), ["ledger-0"]],
    "" if REPLICATED else "pinned = true",
    lambda: program.append(
        build(
            r"""
#include <cmath>
int main(int, char** words) {
  auto ledger = perdure::Ledger::open("ledger-0").value();
  const std::string name = words[1];
  ledger.open_account(name, 1000000000).value(), ledger.open_account(name + "-out").value();
  if (words[2] == std::string("payer")) {
    for (;; nap(0.2)) {
      SAY("paying %f", now());
      ledger.transfer(name, name + "-out", 1, std::string(8000, 'm')).value();
    }
  }
  auto lease = perdure::Lease::acquire(ledger.handle(), name, 15s).value();
  for (;;) {
    nap(5 - std::fmod(now(), 5));
    const double sent = now();
    SAY("asked %f", sent);
    ledger.balance(name).value();
    const auto done = lease.renew();
    SAY("%s %f %f", done ? "renewed" : "lost", sent, now() - sent);
    if (!done) return 0;
  }
}"""
        )
    ),
)
here, there = sorted(names_by_machine(240).values(), key=len)[:-3:-1]
holders, payers = here[:HOLDERS], (there if CONTROL else here[HOLDERS:])[:32]
len(payers) == 32 or unable("too few names fell on one node")
in_parallel(
    lambda name: start(name, program[0], name, "payer" if name in payers else "holder"),
    payers + holders,
)
until(
    lambda: all(lines(name, "paying") for name in payers)
    and all(lines(name, "renewed") for name in holders)
) or unable("the programs did not start")
filled = machines if REPLICATED else machines[4:]
for machine in filled:
    sh(
        "fallocate",
        "-l",
        shutil.disk_usage(machine.folder).free - ((80 if REPLICATED else 2) << 20),
        machine.folder + "/filler",
    )
until(lambda: all(lines(name, "paying")[-1][0] < time.time() - 3 for name in payers), 60) or unable(
    "the ledger did not become full"
)
full = time.time()
say("the ledger is full")
time.sleep(40)
waiting = [
    name
    for name in holders
    if not lines(name, "lost") and lines(name, "asked")[-1][0] < time.time() - 10
]
[os.unlink(machine.folder + "/filler") for machine in filled]
time.sleep(10)
lost = [name for name in holders if lines(name, "lost")]
longest = max(line[1] for name in holders for line in lines(name, "lost") + lines(name, "renewed"))
verdict(
    not waiting and not lost,
    f"{len(waiting)} of {HOLDERS} holders waited until there was room, and {len(lost)} lost their leases. The longest read and renewal took {longest:.1f} s",
)
