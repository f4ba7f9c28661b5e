#!/usr/bin/python3
"""A revision adds a small keep_journals, and its program exits with 4 before it has changed
anything. The rollout fails, and "the old one carries on". Right: the old program, which keeps all,
still has its whole journal. CONTROL=1 leaves the limit out of the bad revision."""

import json

from ops_fleet import CONTROL, begin, enqueue, fleet_file, main, need, perdure, said, until, verdict


def body():
    begin()
    perdure("apply", fleet_file("one", 1), "--wait")
    jobs = [f"job-{n}-" + "x" * 500 for n in range(100)]
    enqueue(*jobs)

    def journal():
        return perdure("journal", "worker-0", "paid", check=False).stdout.split()

    need(until(lambda: journal() == jobs), "the journal was never whole")
    applied = perdure(
        "apply",
        fleet_file("two", 1, "exits-with-4", top="" if CONTROL else 'keep_journals = "1KiB"'),
        "--wait",
        check=False,
    )
    need("old one carries on" in said(applied), "the upgrade was not undone: " + said(applied))
    until(lambda: journal() != jobs, 4)
    limit = json.loads(perdure("retain", "worker-0", "--json").stdout)["processes"][0][
        "keep_journal_bytes"
    ]
    verdict(
        journal() == jobs,
        f"the upgrade was undone, and the journal has {len(journal())} of its {len(jobs)} confirmed writes, under the limit {limit}",
    )


main(body)
