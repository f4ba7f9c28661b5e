#!/usr/bin/python3
"""A worker starts each transfer, acknowledges its job and goes to its upgrade point. The ledger is
killed, so the worker waits there for its write. The fleet, which has kill_after, is then given a
new revision. HOW=scale scales it to 0 instead. The ledger comes back 8 s later. Right: the
acknowledged job is paid, since kill_after is only for a process "that has reached no upgrade
point". CONTROL=1 has no kill_after."""

import json
import os
import time

from ops_fleet import (
    CONTROL,
    build_worker,
    enqueue,
    fleet,
    fleet_file,
    kill,
    main,
    memos,
    need,
    open_accounts,
    perdure,
    until,
    verdict,
)

HOW = os.environ.get("HOW", "apply")
SOURCE = r"""
#include <iostream>
#include <optional>
#include <perdure/perdure.hpp>
int main() {
  std::cout << getenv("RELEASE") << " starts" << std::endl;
  const auto jobs = perdure::Queue::open("queue-0", "jobs").value();
  const auto ledger = perdure::Ledger::open("ledger-0").value();
  std::optional<perdure::Call<perdure::Ledger::Transfer>> last;
  for (;;) {
    perdure::upgrade_point();
    const auto job = jobs.take().value();
    if (last) last->wait().value();
    last.emplace(ledger.start_transfer("customer", "carrier", 1, job.body()));
    job.ack("paid").value();
  }
}
"""


def body():
    build_worker(SOURCE)
    perdure("up")
    open_accounts()
    policy = "" if CONTROL else "kill_after = 3"
    perdure("apply", fleet_file("one", 1, rollout=policy), "--wait")
    enqueue("first")
    need(until(lambda: memos() == ["first"]), "the worker does not work")
    kill("ledger-0")
    perdure("queue", "enqueue", "jobs", "second", "--key", "second")
    need(
        until(lambda: "paid" in perdure("queue", "result", "jobs", "second", check=False).stdout),
        "the job was not acknowledged",
    )
    perdure(
        *(
            ["apply", fleet_file("two", 1, rollout=policy)]
            if HOW == "apply"
            else ["fleet", "scale", "worker", 0]
        )
    )
    time.sleep(8)
    perdure("up")
    need(until(lambda: fleet()["state"] == "converged"), f"it did not converge: {fleet()}")
    until(lambda: "second" in memos(), 8)
    reports = [
        line.split(": ", 1)[1] for line in perdure("events", "--kind", "report").stdout.splitlines()
    ]
    aside = json.loads(perdure("queue", "ls", "--json").stdout)["queues"][0]["set_aside"]
    verdict(
        "second" in memos(),
        f"both jobs are acknowledged, {aside} are set aside, and the ledger has {memos()}; {reports}",
    )


main(body)
