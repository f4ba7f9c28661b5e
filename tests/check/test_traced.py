"""Two short runs of the traced load, which need no root, and the proof that its judge can fail."""

import json
import random
import shutil

from traced import spoil, spoil_operations
from traced.judge_operations import OperationsJudge
from traced.load import TracedLoad
from traced.operations import Operations
from traced.sites import LoopbackSite


def record_of(folder, kinds, **cast):
    folder.mkdir()
    load, rng = TracedLoad(site := LoopbackSite(folder)), random.Random(1)
    try:
        load.begin(**cast)
        faults = Operations(site, load, rng)
        for kind in reversed(faults.shuffled(kinds.split())):
            faults.strike(kind)
            if rng.random() < 0.5:  # Or else the next one hits the recovery.
                load.settle()
                faults.wait(0, 1)
        load.settle()
        load.finish(lambda: site.kill(load.parts))
    finally:
        load.close()
        (folder / "record.json").write_text(text := json.dumps(load.record))
    return text


def holds_and_fails_when_spoiled(folder, kinds, spoilers_by_promise, **cast):
    """One test, so that a parallel pytest makes only one record."""
    text = record_of(folder, kinds, **cast)
    assert OperationsJudge(json.loads(text)).violations() == []
    shutil.rmtree(folder)
    for promise, spoilers in spoilers_by_promise.items():
        for spoiler in spoilers:
            spoiler(spoiled := json.loads(text))
            assert promise in dict(OperationsJudge(spoiled).violations()), spoiler.__name__


def test_each_promise_holds_through_faults_and_fails_on_a_spoiled_record(tmp_path):
    kinds = """kill_site kill_during_recovery freeze_node kill_program wipe_node_folder checkpoint
    pause_worker lose_lock replace kill_some_parts fail_takers lose_feeder interrupt_down"""
    holds_and_fails_when_spoiled(tmp_path / "run", kinds, spoil.SPOILERS, workers=3,
                                 has_relays=False)


def test_each_promise_holds_through_operations_and_fails_on_a_spoiled_record(tmp_path):
    kinds = "upgrade upgrade_fails_early upgrade_amid_a_job retain drain"
    holds_and_fails_when_spoiled(tmp_path / "run", kinds, spoil_operations.SPOILERS, workers=1)
