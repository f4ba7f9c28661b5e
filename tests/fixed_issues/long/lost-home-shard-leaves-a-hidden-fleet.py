#!/usr/bin/python3
"""The shard that keeps the fleets' revisions is lost with its four disks. The operator accepts the
loss and applies the file again, as fleets.md says. The file has no count, as fleets.md advises with
`fleet scale`. The fleet is then removed. Right: once `fleet rm --wait` has given 0, no process of
the fleet runs. CONTROL=1 kills the four nodes, and keeps their disks."""

import json
import shutil
import time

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
    release_of,
    said,
    start,
    state,
    until,
    verdict,
)


def body():
    begin("--nodes", 8, "--racks", 4, "--pinned")
    perdure("apply", fleet_file("one", None), "--wait")
    perdure("fleet", "scale", "worker", 12, "--wait")
    start("fleets", ["true"])  # That name's shard is the home shard.
    home = json.loads(perdure("shard", "list", "--json").stdout)["shards"][state("fleets")["shard"]]
    kill(*home["members"])
    if not CONTROL:
        for node in home["members"]:
            shutil.rmtree(f"{case.SITE}/{node}")
    perdure("up", "--only", "node-*", "--timeout", 10, check=False)
    if not CONTROL:
        need(
            until(
                lambda: perdure("shard", "accept-loss", "--yes", check=False).returncode == 0, 60
            ),
            "the loss was not accepted",
        )
    applied = perdure(
        "apply", fleet_file("two", None), "--wait", "--timeout", 60, check=False, timeout=90
    )
    need(applied.returncode == 0, said(applied))

    def running():
        return sorted(name for name, p in processes().items() if p["state"] != "exited")

    now, old = fleet(), [name for name in running() if release_of(name) == "one"]
    perdure("fleet", "rm", "worker", "--yes", "--wait", "--timeout", 40)
    left = running()
    if left:
        perdure("kill", "--yes", *left, check=False)
        time.sleep(3)
    verdict(
        not left and not old,
        f"the fleet was {now['state']} at {now['count']}, while {len(old)} processes ran the old release. After `fleet rm --wait` "
        f"{len(left)} ran, and after `kill` {len(running())} do; {said(perdure('fleet', 'status'))}",
    )


main(body)
