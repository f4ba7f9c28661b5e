#!/usr/bin/python3
"""Right: a lease that its live holder renews in time does not end, even while its server waits for
a disk. A holder does nothing but renew a lease of 8 s, every 3 s. Neighbours on its node make
transfers: one pipelines 300, and 40 make one at a time. The ledger's disk stalls for 12 s. The
holder must keep its lease. With CONTROL=1 the neighbours run on another node. Needs root."""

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
    start,
    unable,
    until,
    verdict,
)

program = []
lay_out(
    [*four(), ["ledger-0"]],
    "pinned = true",
    lambda: program.append(
        build(
            r"""
int main(int, char** words) {
  auto ledger = perdure::Ledger::open("ledger-0").value();
  const std::string name = words[1];
  const int depth = atoi(words[2]);
  if (depth == 0) {
    auto lease = perdure::Lease::acquire(ledger.handle(), name, 8s).value();
    for (;; nap(3)) {
      const double sent = now(), left = lease.remaining().count() / 1e9;
      const auto done = lease.renew();
      SAY("%s %f %f %f", done ? "renewed" : "lost", sent, left, now() - sent);
      if (!done) return 0;
    }
  }
  ledger.open_account(name, 1000000000).value(), ledger.open_account(name + "-out").value();
  SAY("ready");
  for (;; nap(0.5)) {
    std::vector<perdure::Call<perdure::Ledger::Transfer>> calls;
    while (calls.size() < depth) calls.push_back(ledger.start_transfer(name, name + "-out", 1));
    for (auto& call : calls) call.wait().value();
  }
}"""
        )
    ),
)
here, there = sorted(names_by_machine(200).values(), key=len)[-2:]
holder, neighbours = here.pop(), (there if CONTROL else here)[:41]
len(neighbours) == 41 or unable("too few names fell on one node")
in_parallel(
    lambda name: start(name, program[0], name, 300 if name == neighbours[0] else 1), neighbours
)
start(holder, program[0], holder, 0)
until(
    lambda: all(lines(name, "ready") for name in neighbours) and lines(holder, "renewed")
) or unable("the programs did not start")
count = len(lines(holder, "renewed"))
until(lambda: len(lines(holder, "renewed")) > count, step=0.1) or unable(
    "the holder does not renew"
)
machines[4].stall(True)
time.sleep(12)
machines[4].stall(False)
mended = time.time()
until(lambda: lines(holder, "lost") or lines(holder, "renewed")[-1][0] > mended) or verdict(
    False, "the renewal had no answer"
)
if lost := lines(holder, "lost"):
    verdict(
        False,
        f"a renewal that was made with {lost[0][1]:.1f} s of its 8 s left failed after {lost[0][2]:.1f} s, since the lease had ended",
    )
longest = max(line[2] for line in lines(holder, "renewed"))
longest > 6 or unable("the stall held no renewal up")
verdict(True, f"the holder kept its lease, though a renewal took {longest:.1f} s")
