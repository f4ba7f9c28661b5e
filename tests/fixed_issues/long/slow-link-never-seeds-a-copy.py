#!/usr/bin/python3
"""Right: a copy that is lost is seeded again, over a slow link too. A replicated storage server
holds a file of 6 MiB. A standby's copy is lost with its disk, and its machine comes back with a
link that receives 2 Mbit/s, which carries the file in 26 s. The copy must be whole within 120 s.
With CONTROL=1 the link receives 6 Mbit/s. Needs root."""

import json
import os
import time

from limits_world import (
    CONTROL,
    TMP,
    four,
    lay_out,
    machines,
    perdure,
    primary,
    servers,
    sh,
    slow_link,
    unable,
    until,
    verdict,
)

lay_out(four("storage-0"))
with open(TMP + "/map", "wb") as file:
    file.write(os.urandom(6 << 20))
perdure("storage", "put", TMP + "/map", "/map", check=True)
time.sleep(8)
victim = machines[3] if primary("storage-0") != machines[3] else machines[2]
victim.power_off(), victim.wipe()
victim.held.add(victim.node), victim.power_on(), slow_link(
    victim, receives=6 if CONTROL else 2
), victim.release()
since = time.time()
time.sleep(3)


def copy():
    return next(
        (
            one
            for one in (servers().get("storage-0", {}).get("replicated") or {}).get("copies", [])
            if one["node"] == victim.node
        ),
        {},
    )


until(lambda: copy().get("state") == "seeding", 30, 0.5) or unable(f"no seeding began: {copy()}")
is_whole = until(lambda: copy().get("state") == "whole", 120, 1)
carried = json.loads(sh("tc", "-s", "-j", "qdisc", "show", "dev", victim.name))[0]["bytes"] / 1e6
verdict(
    is_whole,
    f"after {time.time() - since:.0f} s the link had carried {carried:.0f} MB, and the copy was {copy().get('state')}: {copy().get('trouble')}",
)
