#!/usr/bin/python3
"""Settings are added at the end of a fleet's file, which is below its [env] table. Below [rollout]
the same lines are refused with "belongs above". Right: `apply` names the line, or the settings take
effect. CONTROL=1 has [rollout] as the last table."""

import json

from operator_case import CONTROL, TMP, main, need, perdure, said, verdict


def body():
    perdure("up")
    table = "[rollout]\njobs = 5" if CONTROL else '[env]\nREGION = "north"'
    open(TMP + "/fleet.toml", "w").write(
        f'name = "worker"\ncommand = ["/bin/sleep", "1000"]\n\n{table}\n\ncount = 3\nkeep_output = "100MiB"\nclock = "paused"\n'
    )
    done = perdure("apply", "fleet.toml", "--wait", "--timeout", 30, check=False)
    if "fleet.toml:7" in done.stderr:
        verdict(True, said(done))
    need(done.returncode == 0, said(done))
    count = json.loads(perdure("fleet", "status", "worker", "--json").stdout)["fleets"][0]["count"]
    verdict(
        count == 3,
        f"the file says count = 3; apply gave 0 and said '{said(done)}', and the fleet has {count}",
    )


main(body)
