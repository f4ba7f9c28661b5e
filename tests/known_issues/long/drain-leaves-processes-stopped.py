#!/usr/bin/python3
"""Right: `drain` gives 0 only once the processes that it moved run elsewhere. Otherwise it
refuses, or fails and says so. Four nodes have 400 MiB each, and their processes have grown to use
most of that. CONTROL=1 gives the nodes 1,000 MiB."""
import time
from store_fleet import CONTROL, Layout, build, flat, need, say, until, verdict

s = Layout(range(4), shards=4, extra=f"memory_mib = {1000 if CONTROL else 400}")
grower = build(
    "grower",
    r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main() {
  sleep(8); char* volatile p = (char*)malloc(170 << 20); memset(p, 7, 170 << 20);
  for (;;) { for (long i = 0; i < 170 << 20; i += 4096) if (p[i] != 7) return 1; puts("step"); fflush(stdout); usleep(300000); }
}""",
)
s.must("run", "-d", "--name", "plan", "--count", 8, "--", grower)
need(until(lambda: all("step" in s.p("logs", f"plan-{n}") for n in range(8)), 60), s.p("ps"))
s.p("checkpoint", "plan-*")
time.sleep(8)
need(s.count("state") == {"running": 8}, s.p("ps"))
say(flat(s.problems()))
said = flat(s.p("drain", "rack-3", "--timeout", 40))
status = s.rc
say(said)


def steps():
    return [s.p("logs", f"plan-{n}").count("step") for n in range(8)]


before = steps()
time.sleep(20)
still = [f"plan-{n}" for n, count in enumerate(steps()) if count == before[n]]
print(s.p("ps"))
verdict(
    status != 0 or not still,
    f"drain gave {status}, and these took no step in the next 20 s: {still}",
)
