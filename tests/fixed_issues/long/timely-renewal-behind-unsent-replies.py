#!/usr/bin/python3
"""Right: a renewal that reaches the server within the term succeeds, however long it is queued
there. A node's link receives only 20 Mbit/s, and sends at full speed. A neighbour there reads 40
messages of 1 MB, once. A second later, the holder of a lease of 8 s renews it, with over 5 s left.
That must succeed. With CONTROL=1 the neighbour reads 3 messages, which leave no backlog. Needs
root."""

import time

from limits_world import (
    CONTROL,
    build,
    four,
    lay_out,
    lines,
    machines,
    names_by_machine,
    servers,
    slow_link,
    start,
    state,
    unable,
    until,
    verdict,
)

program = []
lay_out(
    [*four("queue-0"), ["node-4"]],
    "balance_after_s = 3600",  # Or else the slow link may make the node shed the holder's shard.
    lambda: program.append(
        build(
            r"""
int main(int, char** words) {
  auto queue = perdure::Queue::open("queue-0", "jobs").value();
  const double begin = atof(words[1]);
  if (const int count = atoi(words[2])) {
    const std::int64_t id = queue.enqueue(std::string(1000000, 'm')).value();
    nap(begin - now());
    std::vector<perdure::Call<perdure::Reply>> calls;
    while (calls.size() < count) calls.push_back(queue.handle().start({PERDURE_OP_PEEK, {id}}));
    for (auto& call : calls) call.wait().value();
    return 0;
  }
  nap(begin - 1 - now());
  auto lease = perdure::Lease::acquire(queue.handle(), "leader", 8s).value();
  nap(begin + 1 - now());
  const double sent = now(), left = lease.remaining().count() / 1e9;
  const bool is_renewed = lease.renew().has_value();
  SAY("renewal %d %f %f", is_renewed, left, now() - sent);
}"""
        )
    ),
)
members = [copy["node"] for copy in servers()["queue-0"]["replicated"]["copies"]]
caller = next(m for m in machines if m.node not in members)
reader, holder = names_by_machine(40)[caller][:2]
begin = time.time() + 8
start(reader, program[0], begin, 3 if CONTROL else 40), start(holder, program[0], begin, 0)
time.time() < begin - 3 or unable("the programs started too slowly")
time.sleep(begin - 2 - time.time())
slow_link(caller, receives=20)
is_renewed, left, took = (
    until(lambda: lines(holder, "renewal"), 90, 1) or verdict(False, "the renewal had no answer")
)[0]
left > 5 or unable(f"the holder renewed with only {left:.1f} s left")
state(holder)["resumes"] == 0 or unable("the holder was moved")
verdict(
    is_renewed,
    f"a renewal that was made with {left:.1f} s of its 8 s left "
    + ("succeeded" if is_renewed else "gave ENOLCK")
    + f" after {took:.1f} s",
)
