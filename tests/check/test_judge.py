"""The judge, on records that are made up."""

import json
from types import SimpleNamespace

import pytest
from judge import Judge, Record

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


@pytest.mark.parametrize("kind, machine, breaks", [
    ("power_node", "n0", 1),
    ("power_all", "books", 0),
    ("freeze", None, 0),
    ("convert", None, 0),
    ("power_node@primary", "n0", 1),
    ("power_all@primary", "books", 1),
    ("freeze@standby", None, 1),
    ("quorum_away@primary", "n0", 0),
])
def test_a_timeout_is_false_if_the_ledger_could_serve(kind: str, machine: str | None,
                                                      breaks: int) -> None:
    waited = json.dumps(dict(k="waited", t=105, took=4, allowance=4, timed_out=True))
    judge = Judge(Record([
        dict(k="run", names=[]), dict(k="settled", t=1), dict(k="fault", t=100, name=kind),
        dict(k="off", t=100.1, machine=machine),
        dict(k="frame", t=105, who="timer-0.x", events=[[0, "", waited]])])).run(["timeouts"])

    assert not judge.failures
    assert len(judge.broken["timeouts-true"]) == breaks


def dequeue(who, asked, ended, message=None, why=None):
    return SimpleNamespace(op="dequeue", who=who, t=asked, end=ended, val=[message], why=why,
                           err=None if message else "ETIMEDOUT", took=ended - asked)


GIVEN_UP = "the removal was given up"


def overtaken(timeouts, dequeues):
    record = Record([dict(k="run", names=[])])
    record.by_op["dequeue"] = timeouts
    judge = Judge(record)
    judge.oldest_first({}, [
        dequeue(who, asked, asked + 1, number) for number, (who, asked) in enumerate(dequeues, 1)])
    return len(judge.broken["order"])


@pytest.mark.parametrize("timeouts, breaks", [
    pytest.param([], 2, id="no timeout"),
    pytest.param([(4, 7, "timed out")], 2, id="a timeout with no removal"),
    pytest.param([(4, 7, GIVEN_UP)], 1, id="one removal hides one message"),
    pytest.param([(4, 6, GIVEN_UP), (6, 8, GIVEN_UP)], 0, id="two hide two"),
    pytest.param([(12, 15, GIVEN_UP)], 2, id="it began too late"),
    pytest.param([(0, 2, GIVEN_UP)], 2, id="its message was back by then"),
    pytest.param([(4, 5.1, GIVEN_UP)], 2, id="its server answered the cancel"),
])
def test_only_a_removal_that_was_given_up_lets_a_message_be_overtaken(timeouts, breaks):
    timeouts = [dequeue("a", start, end, why=why) for start, end, why in timeouts]

    assert overtaken(timeouts, [("a", 2), ("a", 20), ("a", 22), ("b", 10)]) == breaks


@pytest.mark.parametrize("givers, dequeues, breaks", [
    pytest.param(dict(a=4), [("a", 20), ("b", 10), ("c", 12)], 0, id="by several others"),
    pytest.param(dict(a=4), [("a", 20), ("a", 10)], 1, id="by its own process"),
    pytest.param(dict(a=4), [("b", 30), ("b", 10), ("a", 20)], 1, id="by its own, later"),
    pytest.param(dict(a=4, b=4), [("a", 30), ("b", 20), ("c", 10)], 0, id="each of two hides one"),
    pytest.param(dict(a=4, b=14), [("c", 30), ("b", 10), ("a", 20)], 0, id="hidden twice"),
])
def test_every_overtaking_needs_a_removal_of_another_process(givers, dequeues, breaks):
    timeouts = [dequeue(who, at, at + 3, why=GIVEN_UP) for who, at in givers.items()]

    assert overtaken(timeouts, dequeues) == breaks
