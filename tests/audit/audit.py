#!/usr/bin/python3
"""Runs workers on a small site through seeded faults, and checks the record against each promise.

    tests/audit/audit.py --seed 1 --seconds 120 --out /tmp/audit-1

The last line is a JSON object with the counts. It exits 0 only if every promise held. The folder
keeps record.json, which --recheck judges again, and the site if a promise was broken.
"""

import argparse
import json
import random
import shutil
import sys
import time
from pathlib import Path

import faults as crashes
import mishaps
import operations
import relays
from bench import Bench, Stuck
from disk import Disk
from judge_operations import OperationsJudge

WEIGHTS = {"all": crashes.WEIGHTS | mishaps.WEIGHTS | operations.WEIGHTS,
           "faults": crashes.WEIGHTS, "cuts": crashes.POWER_CUTS, "mishaps": mishaps.WEIGHTS,
           "operations": operations.WEIGHTS, "upgrades": operations.UPGRADES}


def violations_of(record):
    if record["troubles"]:
        return [("progress", trouble) for trouble in record["troubles"]]
    return OperationsJudge(record).violations()


def make_record(folder, seed, seconds, workers, weights):
    """Goes on for `seconds`, and until each kind of fault has had its turn."""
    folder.mkdir(parents=True)
    disk = Disk(folder / "disk") if "cut_power" in weights else None
    bench, chance = Bench(folder, disk), random.Random(seed)
    try:
        bench.set_up()
        for number in range(workers):
            bench.launch(f"w{number}")
        for name in relays.NAMES if weights.keys() & operations.WEIGHTS.keys() else ():
            bench.relays.launch(name)
        bench.await_progress()
        faults, end = operations.Operations(bench, chance, weights), time.monotonic() + seconds
        while time.monotonic() < end or len(bench.record["faults"]) < len(weights):
            faults.inject_one()
            bench.record["samples"] += bench.read_streams(faults.a_worker()).items()
            if bench.relays.runs:
                bench.relays.sample(faults.a_relay())
            # Half of the faults strike while the last recovery may still be going on.
            if chance.random() < 0.5:
                bench.await_progress()
                faults.linger(1)
        bench.await_progress()
        bench.drain()
    except Stuck as trouble:
        bench.record["troubles"].append(str(trouble))
    finally:
        bench.tear_down()
    (folder / "record.json").write_text(json.dumps(bench.record))
    return json.loads((folder / "record.json").read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--kinds", choices=WEIGHTS, default="all")
    # Its crashes then lose unsynced writes. What that finds beyond kills was not measured. It is
    # off because it needs root, so turn it on wherever you have that. See journal/runs/audit.md.
    parser.add_argument("--power-cuts", action="store_true",
                        help="also lose unsynced writes, which needs root")
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--recheck", action="store_true", help="only judge the folder's record")
    options = parser.parse_args()
    if options.recheck:
        record = json.loads((options.out / "record.json").read_text())
    else:
        weights = WEIGHTS[options.kinds] | (crashes.POWER_CUTS if options.power_cuts else {})
        record = make_record(options.out.resolve(), options.seed, options.seconds, options.workers,
                             weights)
    violations = violations_of(record)
    for promise, what in violations[:50]:
        print(f"{promise}: {what}")
    if not violations:
        shutil.rmtree(options.out / "site", ignore_errors=True)
        (options.out / "disk.img").unlink(missing_ok=True)
    print(json.dumps({**OperationsJudge(record).counts(), "violations": len(violations)}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
