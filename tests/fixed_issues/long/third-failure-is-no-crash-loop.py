#!/usr/bin/python3
"""A process with --restart-limit 2 fails three times in a row, and has then used up its restarts.
Right: `status` has the problem `crash-loop`, as monitoring.md defines it. CONTROL=1 has the limit
3."""

import json

from ops_fleet import CONTROL, logs, main, need, perdure, start, state, until, verdict


def body():
    perdure("up")
    start(
        "job",
        ["sh", "-c", "echo failing; exit 1"],
        "--restart",
        "on-failure",
        "--restart-limit",
        3 if CONTROL else 2,
    )
    need(until(lambda: state("job")["state"] == "exited"), "it did not use up its restarts")

    def problems():
        return [
            one["problem"] for one in json.loads(perdure("status", "--json").stdout)["problems"]
        ]

    until(problems, 8)
    verdict(
        "crash-loop" in problems(),
        f"after {logs('job').count('failing')} failures in a row, `status` has the problems {problems()}",
    )


main(body)
