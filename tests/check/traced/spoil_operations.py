"""Spoiled records of the relays and of maintenance."""

from .judge_operations import OperationsJudge
from .spoil import change, events


def handover(record, name="r0"):
    return OperationsJudge(record).lineages[name][:2]


def good_upgrade(record):
    return next(entry for entry in record["operations"]
                if entry.get("fails") == "never" and "r0" in entry["names"])


def last_sample(record, name):
    return [sample for sample in record["kept"] if sample["name"] == name][-1]


def go_on_past_the_point(record):
    old, _ = handover(record)
    ask = {**old[-1], "after": old[-1]["stamp"], "stamp": "f" * 16, "op": "append", "size": 16}
    record["lives"].append([ask])
    record["final"]["append"] += ask["stamp"] + "\n"


def lose_the_transfer_in_flight(record):
    paying = [event for event in handover(record)[0] if event.get("cents") == 3][-1]["stamp"]
    record["entries"] = [entry for entry in record["entries"] if entry["memo"] != paying]


def let_an_old_thread_pay_late(record):
    old = handover(record)[0][0]["run"]
    stamps = {event["stamp"] for event in events(record)
              if event["run"] == old and event["thread"] == "side"}
    record["entries"].sort(key=lambda entry: entry["memo"] in stamps)


def hide_the_journals_end(record):
    start = handover(record)[1][0]
    change(record, start["stamp"], found=[*start["found"][:2], start["found"][2] - 17])


def keep_tmp(record):
    change(record, handover(record)[1][0]["stamp"], has_tmp=True)


def upgrade_a_paused_process(record):
    good_upgrade(record).update(paused="r0", tries=[[1, "", ""]])


def return_before_the_upgrade(record):
    good_upgrade(record)["end"] = 0


def pass_a_failed_upgrade(record):
    next(entry for entry in record["operations"] if entry.get("fails") == "early")["tries"] = [
        [0, "", ""]]


def upgrade_amid_a_job(record):
    next(entry for entry in record["operations"] if entry.get("is_amid_a_job"))["tries"] = [
        [0, "", ""]]


def set_the_clock_back(record):
    change(record, handover(record)[1][0]["stamp"], clock=0)


def give_the_new_program_another_parcel(record):
    ask = next(event for event in handover(record)[1] if event.get("op") == "inherit")
    change(record, OperationsJudge(record).outcomes[ask["stamp"]]["stamp"], value="")


def stop_following(record):
    relay = next(relay for relay in record["relays"] if relay["name"] == "r0")
    relay["output"] = "".join(relay["output"].splitlines(keepends=True)[:-1])


def cut_without_limits(record):
    sample = last_sample(record, "r0")
    first, sample["journal"] = sample["journal"].split("\n", 1)
    sample["offset"] = len(first) + 1


def shift_the_offsets(record):
    last_sample(record, "r2")["offset"] += 1


def cut_too_much(record):
    for entry in record["limits"]:
        entry["limits"].update(keep_journal_bytes=1 << 30, keep_journal_s=None)
    for sample in record["kept"]:
        sample["shown"].update(keep_journal_bytes=1 << 30, keep_journal_s=None)
    sample = last_sample(record, "r2")
    sample.update(offset=sample["offset"] + len(sample["journal"]), journal="")


def forget_the_limits(record):
    last_sample(record, "r3")["shown"]["keep_output_bytes"] = None


def run_on_the_drained_node(record):
    for event in events(record):
        event["node"] = record["vacancies"][0]["node"]


def forget_the_drain(record):
    record["vacancies"][0]["shown"] = []


def lose_work_in_a_move(record):
    last = record["lives"][0][-1]
    record["lives"].append([{**last, "after": last["stamp"], "stamp": "e" * 16, "at": 1e12}])
    record["operations"].append({"command": "drain", "calm": last["node"], "start": 1e12 - 1,
                                 "end": 1e12 + 1})


def accept_the_old_key(record):
    record["rotations"].append({"before": [0, 0], "after": [1, 0], "held": [["a", None, None]]})


def keep_the_old_key(record):
    record["rotations"].append({"before": [0, 0], "after": [1, 1], "held": [["b", None, "a"]]})


def keep_the_old_release(record):
    record["replacements"].append({"installed": "2", "running": ["2", "1"]})


SPOILERS = {
    "upgrades": [go_on_past_the_point, lose_the_transfer_in_flight, let_an_old_thread_pay_late,
                 hide_the_journals_end, keep_tmp, upgrade_a_paused_process,
                 return_before_the_upgrade, pass_a_failed_upgrade, upgrade_amid_a_job],
    "clock": [set_the_clock_back],
    "queues": [give_the_new_program_another_parcel],
    "output": [stop_following],
    "journals": [cut_without_limits],
    "retention": [shift_the_offsets, cut_too_much, forget_the_limits],
    "drains": [run_on_the_drained_node, forget_the_drain, lose_work_in_a_move],
    "keys": [accept_the_old_key, keep_the_old_key],
    "releases": [keep_the_old_release],
}
