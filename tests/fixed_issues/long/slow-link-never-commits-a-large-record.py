#!/usr/bin/python3
"""Right: a slow link costs time, and the log goes on over it. A node that is sending is not taken
for dead again and again. Each machine of a default site sends at 4 Mbit/s. A program appends 1 MiB
to a journal, once, which takes 7 s to reach three replicas. It must be confirmed within 90 s. With
CONTROL=1 the same bytes are appended in pieces of 128 KiB. RATE and COUNT set the rate and the
number of such programs, which share a node. With ONE=1 only that node is slow. Needs root."""

import json
import os
import time

from limits_world import (
    CONTROL,
    LOGS,
    build,
    four,
    in_parallel,
    lay_out,
    machines,
    names_by_machine,
    perdure,
    sh,
    slow_link,
    start,
    state,
    unable,
    until,
    verdict,
)

RATE, COUNT, program = float(os.environ.get("RATE", 4)), int(os.environ.get("COUNT", 1)), []
lay_out(
    four(),
    "",
    lambda: program.append(
        build(
            r"""
int main(int, char** words) {
  nap(atof(words[1]) - now());
  const std::string piece((1 << 20) / atoi(words[2]), 'j');
  for (int count = atoi(words[2]); count > 0; --count) perdure::journal("plans").append(piece).value();
  SAY("confirmed %f", now());
  nap(1000);
}"""
        )
    ),
)
owner, names = max(names_by_machine(6 * COUNT).items(), key=lambda pair: len(pair[1]))
names, begin = names[:COUNT], time.time() + 10
in_parallel(lambda name: start(name, program[0], begin, 8 if CONTROL else 1), names)
time.time() < begin - 6 or unable("the programs started too slowly")
time.sleep(begin - 0.5 - time.time())
slow = [owner] if os.environ.get("ONE") == "1" else machines
[slow_link(machine, RATE) for machine in slow]


def sent():
    return (
        sum(
            json.loads(sh(*m.enter(), "tc", "-s", "-j", "qdisc", "show", "dev", "eth0"))[0]["bytes"]
            for m in slow
        )
        / 1e6
    )


def done():
    return sum("confirmed" in perdure("logs", name, timeout=2).stdout for name in names)


is_done, total = until(lambda: done() == COUNT, 90, 2), sent()
silences = sum(open(f"{LOGS}/{m.node}").read().count("has fallen silent") for m in machines)
report = f"The slow links had carried {total:.0f} MB, and nodes had given each other up {silences} times. {(state(names[0]).get('stuck') or {}).get('why', '')}"
if is_done:
    verdict(True, f"it was confirmed within {time.time() - begin:.0f} s. " + report)
[slow_link(machine) for machine in slow]
verdict(
    False,
    "it was not confirmed in 90 s"
    + (
        ", but at once over quick links. "
        if until(lambda: done() == COUNT, 20, 1)
        else ", nor over quick links. "
    )
    + report,
)
