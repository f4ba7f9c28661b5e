#!/usr/bin/python3
"""Right: what a process makes its node hold is bounded by its --memory, and by the node's size. It
may be refused, made to wait, or parked. A program with --memory 64MiB, on a node of 512 MiB, starts
500 reads of 1 MB, and collects them 20 s later. That is an eighth of the documented limit on calls.
The node must stay under its size. With CONTROL=1 the program collects each ten at once. Needs root,
and 4 GiB of memory."""

import time

from limits_world import CONTROL, build, lay_out, machines, rss, start, state, verdict

program = []
lay_out(
    [["node-0", "names-0", "coordinator-0", "etcd-0"], ["queue-0"]],
    "pinned = true",
    lambda: program.append(
        build(
            r"""
int main(int, char** words) {
  auto queue = perdure::Queue::open("queue-0", "jobs").value();
  const std::int64_t id = queue.enqueue(std::string(1000000, 'm')).value();
  std::deque<perdure::Call<perdure::Reply>> calls;
  int good = 0;
  const auto collect = [&] { for (; !calls.empty(); calls.pop_front()) good += calls.front().wait().has_value(); };
  for (int round = 0; round < 50; ++round, nap(0.1)) {
    for (int count = 0; count < 10; ++count) calls.push_back(queue.handle().start({PERDURE_OP_PEEK, {id}}));
    if (atoi(words[1])) collect();
  }
  for (int second = 0; second < 20; ++second) nap(1);
  collect();
  SAY("collected %d", good);
}"""
        )
    ),
    machine="memory_mib = 512",
)
node, most, shown = machines[0].running["node-0"].pid, 0, 0
before = rss(node)
start("reader", program[0], int(CONTROL), options=("--grant", "queue-0", "--memory", "64MiB"))
for _ in range(300):
    most, now = max(most, rss(node)), state("reader")
    shown = max(shown, (now.get("memory_bytes") or 0) / 2**20)
    if now.get("state") in ("exited", "parked"):
        break
    time.sleep(0.2)
verdict(
    most < 512,
    f"the node grew from {before:.0f} to {most:.0f} MiB, with a size of 512 MiB. `ps` showed at most {shown:.0f} MiB for the process, which is {now.get('state')}",
)
