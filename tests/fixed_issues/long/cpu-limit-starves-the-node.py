#!/usr/bin/python3
"""Right: without faults, no running process's checkpoint is two intervals old, and a node's own
work goes ahead of its programs' computing. A node runs under a cgroup limit of two cores, as in a
container, on a host with at least 16. Sixty programs with heaps of 2 MiB compute there, and one
renews a lease of 10 s. For 45 s no checkpoint may be 10 s old. With CONTROL=1 the node and its
programs are also bound to two cores. Needs root."""

import os
import time

from limits_world import (
    CONTROL,
    Quota,
    ask,
    build,
    lay_out,
    lines,
    on_cores,
    perdure,
    start,
    unable,
    verdict,
)

len(os.sched_getaffinity(0)) >= 16 or unable("the host has too few cores")
program, limit = [], Quota([])
limit.set(2)
lay_out(
    [["node-0"], ["names-0", "coordinator-0", "etcd-0", "ledger-0"]],
    "pinned = true",
    lambda: program.append(
        build(
            r"""
int main(int, char** words) {
  if (words[1] == std::string("holder")) {
    auto ledger = perdure::Ledger::open("ledger-0").value();
    auto lease = perdure::Lease::acquire(ledger.handle(), "leader", 10s).value();
    for (;; nap(0.2)) {
      const double sent = now();
      const bool is_renewed = lease.renew().has_value();
      SAY("%s %f", is_renewed ? "renewed" : "lost", now() - sent);
      if (!is_renewed) return 0;
    }
  }
  std::vector<unsigned long> heap(1 << 18);
  while (now() < atof(words[1])) nap(0.5);
  for (unsigned long sum = 0;; now()) {
    for (long step = 0; step < 10000000; ++step) heap[(sum = sum * 6364136223846793005 + 1) >> 46] = sum;
  }
}"""
        )
    ),
    wrappers={0: limit.wrapper() + (on_cores(2) if CONTROL else [])},
)
start("holder", program[0], "holder")
begin, oldest, advice = time.time() + 8, 0, ""
perdure(
    "run",
    "--detach",
    "--name",
    "solver",
    "--count",
    60,
    "--",
    program[0],
    begin,
    check=True,
    timeout=100,
)
time.time() < begin or unable("the programs started too slowly")
while time.time() < begin + 45:
    time.sleep(2)
    oldest = max(
        [oldest]
        + [
            p["checkpoint_age_s"] or 0
            for p in ask("ps").get("processes", [])
            if p["state"] == "running"
        ]
    )
    advice = (
        advice
        or oldest > 10
        and "".join(
            line for line in perdure("status").stdout.splitlines() if "no checkpoint" in line
        )
    )
slowest, is_lost = max(
    line[0] for line in lines("holder", "renewed") + lines("holder", "lost")
), bool(lines("holder", "lost"))
verdict(
    oldest < 10 and not is_lost,
    f"the oldest checkpoint was {oldest:.1f} s old, and the slowest renewal took {slowest:.2f} s. {'The lease was lost. ' * is_lost}{advice or ''}",
)
