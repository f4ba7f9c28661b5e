#!/usr/bin/python3
"""Right: a slow link costs time, and calls go on over it. A call to a server that runs does not
time out. A queue server runs alone on a machine whose link carries 1.5 Mbit/s. A program starts 8
enqueues of 1 MB together, which that link carries in 45 s. A neighbour on its node asks for the
queue's length, with a timeout of 20 s. After 110 s all 8 must be done, with no timeout. With
CONTROL=1 the same enqueues are made one at a time, over the same link. With READS=1 it peeks at
such messages instead. Needs root."""

import json
import os
import time

from limits_world import (
    CONTROL,
    build,
    four,
    lay_out,
    lines,
    machines,
    names_by_machine,
    sh,
    slow_link,
    start,
    state,
    unable,
    until,
    verdict,
)

READS, program = os.environ.get("READS") == "1", []
lay_out(
    [*four(), ["queue-0"]],
    "pinned = true",
    lambda: program.append(
        build(
            r"""
int main(int, char** words) {
  auto queue = perdure::Queue::open("queue-0", "jobs").value();
  const std::string role = words[1], body(1000000, 'm');
  const std::int64_t first = role == "reads" ? queue.enqueue(body).value() : 0;
  nap(atof(words[2]) - now());
  for (; role == "small"; nap(0.5)) {
    auto call = queue.handle().start({PERDURE_OP_QUEUE_LENGTH});
    if (!call.wait(20s)) { SAY("timeout %f", now()); call.wait().value(); }
    SAY("done %f", now());
  }
  const int together = atoi(words[3]), handle = queue.handle().descriptor();
  const std::vector requests(together, first ? perdure_request{handle, PERDURE_OP_PEEK, 1, 0, {first}}
                                             : perdure_request{handle, PERDURE_OP_ENQUEUE, 0, 1, {}, {{body.data(), body.size()}}});
  std::vector<std::int64_t> calls(together);
  std::string buffer(2 << 20, 0);
  for (int round = 0; round < 8 / together; ++round) {
    if (perdure_start(requests.data(), together, calls.data()) != 0) return 1;
    for (const std::int64_t call : calls) {
      perdure_result result{};
      if (perdure_finish(call, 0, &result, buffer.data(), buffer.size()) != 0 || result.error != 0) return 1;
      SAY("done %f", now());
    }
  }
}"""
        )
    ),
)
box = machines[4]
large, small = next(names for names in names_by_machine(16).values() if len(names) > 1)[:2]
begin = time.time() + 6
start(large, program[0], "reads" if READS else "writes", begin, 1 if CONTROL else 8), start(
    small, program[0], "small", begin + 1
)
time.time() < begin - 1 or unable("the programs started too slowly")
time.sleep(begin - 0.5 - time.time())
slow_link(box, 1.5, 1.5)


def has_ended():
    return state(large).get("state") == "exited"


until(has_ended, 110, 2)
state(large).get("exit_status") and unable("a call failed")
carried = (
    json.loads(
        sh(
            *box.enter() * READS,
            "tc",
            "-s",
            "-j",
            "qdisc",
            "show",
            "dev",
            "eth0" if READS else box.name,
        )
    )[0]["bytes"]
    / 1e6
)
done, timeouts = len(lines(large, "done")), len(lines(small, "timeout"))
report = (
    f"{done} of 8 calls of 1 MB were done when the link had carried {carried:.1f} MB. The neighbour finished {len(lines(small, 'done'))} calls, "
    f"and had {timeouts} timeouts. {(state(large).get('stuck') or {}).get('why', '')}"
)
slow_link(box)
until(has_ended, 40) or verdict(False, "they did not finish over a quick link either. " + report)
verdict(done == 8 and not timeouts, report)
