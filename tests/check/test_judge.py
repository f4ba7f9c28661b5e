"""The judge, on records that are made up."""

import json
import runpy
from pathlib import Path
from types import SimpleNamespace

import pytest

# The audit has a module of the same name, so this one is not imported.
JUDGE = runpy.run_path(str(Path(__file__).with_name("judge.py")))
Judge, Record = JUDGE["Judge"], JUDGE["Record"]
DOWN = 100


def judged(last_ran, resumed, heard):
    """A silent client told of one resume, and a `down` that began at DOWN gave 0."""
    woke = json.dumps(dict(k="woke", t=resumed, last=last_ran))
    return Judge(Record([
        dict(k="run", names=[]),
        dict(k="frame", t=heard, who="silent-a-0.x", events=[[0, "", woke]]),
        dict(k="checkpointed", t=DOWN + 5, promise="down-saves", names=["silent-a-0"], since=DOWN,
             status=0)])).run(["steering"])


@pytest.mark.parametrize("last_ran, resumed, heard, checks, breaks", [
    pytest.param(DOWN + 0.1, DOWN + 6, DOWN + 6, 1, 0, id="saved"),
    pytest.param(DOWN - 1.5, DOWN - 0.96, DOWN - 0.95, 0, 0, id="moved before it"),
    pytest.param(DOWN - 1.5, DOWN + 6, DOWN + 6, 1, 1, id="not saved"),
    pytest.param(DOWN - 1.5, DOWN + 0.1, DOWN + 0.1, 1, 1, id="failed over during it"),
    pytest.param(DOWN - 1.5, DOWN - 1.4, DOWN + 6, 1, 1, id="not saved, and its clock is old"),
])
def test_down_answers_for_each_resume_after_it_began(last_ran, resumed, heard, checks, breaks):
    judge = judged(last_ran, resumed, heard)

    assert not judge.failures
    assert (judge.checks["down-saves"], len(judge.broken["down-saves"])) == (checks, breaks)


def dequeue(who, asked, ended, message=None, why=None):
    return SimpleNamespace(op="dequeue", who=who, t=asked, end=ended, val=[message], why=why,
                           err=None if message else "ETIMEDOUT")


GIVEN_UP = "the removal was given up"


@pytest.mark.parametrize("timeouts, breaks", [
    pytest.param([], 2, id="no timeout"),
    pytest.param([(4, 7, "timed out")], 2, id="a timeout with no removal"),
    pytest.param([(4, 7, GIVEN_UP)], 1, id="one removal hides one message"),
    pytest.param([(4, 6, GIVEN_UP), (6, 8, GIVEN_UP)], 0, id="two hide two"),
    pytest.param([(12, 15, GIVEN_UP)], 2, id="it began too late"),
    pytest.param([(0, 2, GIVEN_UP)], 2, id="its message was back by then"),
])
def test_only_a_removal_that_was_given_up_lets_a_message_be_overtaken(timeouts, breaks):
    record = Record([dict(k="run", names=[])])
    record.by_op["dequeue"] = [dequeue("a", start, end, why=why) for start, end, why in timeouts]
    judge = Judge(record)

    judge.oldest_first({}, [dequeue("a", 2, 3, 1), dequeue("a", 20, 21, 2),
                            dequeue("a", 22, 23, 3), dequeue("b", 10, 11, 4)])

    assert len(judge.broken["order"]) == breaks
