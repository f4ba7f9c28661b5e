"""On top of operator_case.py: a small worker, and fleet files for it."""
import glob
import json
import os
import subprocess
import time

import case
from operator_case import (
    launch,
    parts,
    ours,
    PERDURE,
    state,
    kill,
    start,
    verdict,
    until,
    said,
    need,
    main,
    CONTROL,
    PREFIX,
    TMP,
    logs,
    open_accounts,
    perdure,
)

WORKER = r"""
// For each job it pays a cent, with the job and $RELEASE as the memo, and notes the job in its journal.
#include <iostream>
#include <perdure/perdure.hpp>
#include <thread>
using namespace std::chrono_literals;
std::string env(const char* name) { return getenv(name) ? getenv(name) : ""; }
int main() {
  const std::string release = env("RELEASE"), manner = env("MANNER");
  std::cout << release << " starts" << std::endl;
  if (manner == "exits-with-0") return 0;
  if (manner == "exits-with-4") return 4;
  const auto jobs = perdure::Queue::open("queue-0", "jobs").value();
  const auto ledger = perdure::Ledger::open("ledger-0").value();
  for (;;) {
    perdure::upgrade_point();
    const auto job = jobs.take().value();
    const std::string body(job.body());
    if (manner == "fails-on-a-job") return 3;
    if (manner == "sets-aside") { job.set_aside("cannot parse it").value(); continue; }
    if (manner == "releases") { job.release().value(); continue; }
    ledger.transfer("customer", "carrier", 1, body.substr(0, 40) + " " + release).value();
    perdure::journal("paid").append(body + "\n").value();
    while (body.starts_with("long") && !ledger.balance("go")) std::this_thread::sleep_for(50ms);
    job.ack().value();
  }
}
"""


def build_worker(source=WORKER, name="worker"):
    library = glob.glob(PREFIX + "/lib*/**/libperdure.a", recursive=True)[0]
    subprocess.run(
        [
            "g++",
            "-std=c++23",
            "-w",
            f"-I{PREFIX}/include",
            "-xc++",
            "-",
            "-xnone",
            library,
            "-o",
            f"{TMP}/{name}",
        ],
        input=source,
        text=True,
        check=True,
    )
    return f"{TMP}/{name}"


def fleet_file(release, count=2, manner="", top="", rollout="", name="worker"):
    path = f"{TMP}/{name}-{release}.toml"
    with open(path, "w") as file:
        file.write(
            f'name = "{name}"\ncommand = ["./worker"]\ngrant = ["queue-0", "ledger-0"]\nenv = ["RELEASE={release}", "MANNER={manner}"]\n'
            + (f"count = {count}\n" if count is not None else "")
            + f"{top}\n[rollout]\n{rollout}\n"
        )
    return path


def fleet(name="worker"):
    return next(
        iter(
            json.loads(perdure("fleet", "status", name, "--json", check=False).stdout or "{}").get(
                "fleets", []
            )
        ),
        {},
    )


def history(name="worker"):
    return json.loads(perdure("fleet", "history", name, "--json").stdout)["revisions"]


def processes(pattern="worker-*"):
    return {
        p["name"]: p
        for p in json.loads(perdure("ps", "--json", pattern, check=False).stdout or "{}").get(
            "processes", []
        )
    }


def release_of(name):
    """The last that has started under this name."""
    return (
        [line.split()[0] for line in logs(name).splitlines() if line.endswith(" starts")] or [None]
    )[-1]


def enqueue(*bodies):
    subprocess.run(
        [case.PERDURE, "queue", "enqueue", "jobs", "--lines", "-"],
        env={**os.environ, "PERDURE_DIR": case.SITE},
        input="".join(b + "\n" for b in bodies),
        text=True,
        check=True,
        capture_output=True,
        timeout=60,
    )


def memos():
    """Of the ledger's transfers, in order."""
    return [
        line.split('"')[1]
        for line in perdure("ledger", "entries").stdout.splitlines()
        if '"' in line and "carrier" in line and line.split('"')[1]
    ]


def begin(*options):
    build_worker()
    perdure("up", *options, timeout=120)
    open_accounts()
