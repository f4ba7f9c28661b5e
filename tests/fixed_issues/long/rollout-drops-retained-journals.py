#!/usr/bin/python3
"""A fleet's file limits journals. `perdure retain` lifts that limit for one process, whose journal
then grows past it. A later revision changes only a variable. Right: the confirmed limit survives
the upgrade, and the journal is whole. A `retain` that is refused would be right too. CONTROL=1 has
no new revision: it kills the process, which the fleet replaces."""


from ops_fleet import (
    CONTROL,
    begin,
    enqueue,
    fleet_file,
    logs,
    main,
    need,
    perdure,
    said,
    until,
    verdict,
)


def body():
    begin()
    limit = 'keep_journals = "4KiB"\n'
    perdure("apply", fleet_file("one", 1, top=limit), "--wait")
    retained = perdure("retain", "worker-0", "--keep-journals", "all", check=False)
    if retained.returncode:
        verdict(True, "retain is refused: " + said(retained))
    jobs = [f"job-{n}-" + "x" * 500 for n in range(100)]
    enqueue(*jobs)

    def journal():
        return perdure("journal", "worker-0", "paid", check=False).stdout.split()

    need(until(lambda: journal() == jobs), "the journal was never whole")
    if CONTROL:
        changes = said(perdure("kill", "worker-0")) or "a kill"
    else:
        changes = said(perdure("apply", fleet_file("two", 1, top=limit), "--wait"))
    need(until(lambda: logs("worker-0").count("starts") == 2), "it did not start again")
    until(lambda: journal() != jobs, 8)
    left = journal()
    verdict(
        left == jobs,
        f"after '{changes}' the journal has {len(left)} of its {len(jobs)} confirmed writes",
    )


main(body)
