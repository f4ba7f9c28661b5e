#!/usr/bin/python3
"""A fleet keeps 1 KiB of its journals. The operator has worker-0 keep all, with `perdure retain`. A
later revision keeps all for every worker, and is undone. Right: "a limit that you have set on one
process stays in force under every revision", so worker-0's journal is whole. CONTROL=1 has that
revision keep 1 GiB, which differs from the limit that `retain` set. HOW=replace shows the reverse:
a limit that `run --replace` only inherited passes for a command's, and overrules the file's
"all"."""

import json
import os
import time

from ops_fleet import (
    CONTROL,
    TMP,
    begin,
    enqueue,
    fleet_file,
    main,
    memos,
    need,
    perdure,
    release_of,
    start,
    until,
    verdict,
)


def adopt_a_replaced_process():
    options, limit = ["--count", 1, "--grant", "*-0"], ["--keep-journals", "1KiB"]
    start("worker", [TMP + "/worker"], *options, *limit)
    start("worker", [TMP + "/worker"], *options, "-e", "RELEASE=b", "--replace", *limit * CONTROL)
    perdure("apply", fleet_file("one", 1, top='keep_journals = "all"'), "--wait")
    enqueue(*[f"job-{n}-" + "x" * 500 for n in range(100)])
    need(until(lambda: len(memos()) == 100), "the jobs were not done")
    time.sleep(3)
    kept = len(perdure("journal", "worker-0", "paid", check=False).stdout.split())
    verdict(kept == 100, f"the file says to keep all, and the journal has {kept} of 100 writes")


def body():
    begin()
    if os.environ.get("HOW") == "replace":
        adopt_a_replaced_process()
    perdure("apply", fleet_file("one", 1, top='keep_journals = "1KiB"'), "--wait")
    perdure("retain", "worker-0", "--keep-journals", "all")
    jobs = [f"job-{n}-" + "x" * 500 for n in range(100)]
    enqueue(*jobs)

    def journal():
        return perdure("journal", "worker-0", "paid", check=False).stdout.split()

    need(until(lambda: journal() == jobs), "the journal was never whole")
    perdure(
        "apply",
        fleet_file("two", 1, top=f'keep_journals = "{"1GiB" if CONTROL else "all"}"'),
        "--wait",
    )
    need(journal() == jobs and release_of("worker-0") == "two", "the second revision did not run")
    perdure("fleet", "undo", "worker", "--wait")
    until(lambda: journal() != jobs, 4)
    limit = json.loads(perdure("retain", "worker-0", "--json").stdout)["processes"][0][
        "keep_journal_bytes"
    ]
    verdict(
        journal() == jobs,
        f"`retain` said to keep all; the journal has {len(journal())} of its {len(jobs)} confirmed writes, and the limit is {limit}",
    )


main(body)
