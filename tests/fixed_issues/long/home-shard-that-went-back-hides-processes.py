#!/usr/bin/python3
"""The home shard goes back to before a scaling: three of its disks are lost, and the fourth node
was down meanwhile. Right: once the fleet is converged, just the processes below its count run.
CONTROL=1 keeps the disks."""

import json
import shutil

from ops_fleet import (
    CONTROL,
    begin,
    case,
    fleet,
    fleet_file,
    kill,
    main,
    need,
    perdure,
    processes,
    start,
    state,
    until,
    verdict,
)


def body():
    begin("--nodes", 8, "--racks", 4, "--pinned")
    perdure("apply", fleet_file("one", None), "--wait")
    start("fleets", ["true"])  # That name's shard is the home shard.
    home = json.loads(perdure("shard", "list", "--json").stdout)["shards"][state("fleets")["shard"]]
    behind, *others = home["members"]
    kill(behind)
    perdure("fleet", "scale", "worker", 12, "--wait")
    kill(*others)
    if not CONTROL:
        for node in others:
            shutil.rmtree(f"{case.SITE}/{node}")
    perdure("up", "--only", "node-*", "--timeout", 10, check=False)
    if not CONTROL:
        need(
            until(
                lambda: perdure("shard", "accept-loss", "--yes", check=False).returncode == 0, 60
            ),
            "the loss was not accepted",
        )
    need(until(lambda: fleet().get("state") == "converged", 60), f"it did not converge: {fleet()}")
    count = fleet()["count"]
    need(CONTROL or count == 1, "the home shard did not go back")
    running = sorted(name for name, p in processes().items() if p["state"] != "exited")
    verdict(
        len(running) == count,
        f"the fleet is converged at {count}, and {len(running)} processes run",
    )


main(body)
