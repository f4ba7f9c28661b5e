#!/usr/bin/python3
"""A node is killed whose shards no other can take. `fleet status` is asked once it is dead. Right:
the fleet is `unknown`, or its dead processes are not counted as running. CONTROL=1 asks 12 s later,
when the last reports have been dropped."""

import time

from ops_fleet import (
    CONTROL,
    begin,
    fleet,
    fleet_file,
    kill,
    main,
    need,
    perdure,
    processes,
    start,
    state,
    verdict,
)


def body():
    begin("--one-machine", "--nodes", 3)
    perdure("apply", fleet_file("one", 6), "--wait")
    start("fleets", ["true"])  # That name's shard is the home shard.
    victim = next(p["node"] for p in processes().values() if p["node"] != state("fleets")["node"])
    need(fleet()["state"] == "converged", "it did not converge")
    kill(victim)
    time.sleep(12 if CONTROL else 3)
    alive, now = len(processes()), fleet()
    need(alive < 6, "no process was lost")
    verdict(
        now["state"] != "converged",
        f"`ps` lists {alive} processes, and `fleet status` then says {now['state']}, with {now['running']} running and {now['shards_missing']} shards missing",
    )


main(body)
