"""Spoiled records of the workers, by the promise of which the judge must then find a violation."""

from . import judge


def events(record):
    return [event for life in record["lives"] for event in life]


def change(record, stamp, **fields):
    for event in events(record):
        if event["stamp"] == stamp:
            event.update(fields)


def answered(record, op):
    """The successful (ask, answer) pairs of the runs that finished."""
    return [(ask, answer) for ask, answer in judge.Judge(record).asks(op)
            if ask["run"] in record["exits"] and "value" in answer]


def edit_lines(record, prefix, edit):
    place = max((place for place in record["final"] if place.startswith(prefix)),
                key=lambda place: len(record["final"][place]))
    record["final"][place] = "".join(edit(record["final"][place].splitlines(keepends=True)))


def lose_a_journal_write(record):
    edit_lines(record, "journal/", lambda lines: lines[1:])


def tear_a_journal_write(record):
    edit_lines(record, "journal_file/", lambda lines: lines[:-1] + [lines[-1][:-1]])


def mix_in_an_old_page(record):
    change(record, answered(record, "memory")[0][1]["stamp"], value=["", "0123456789abcdef"])


def lose_an_overwrite(record):
    change(record, answered(record, "overwrite")[0][1]["stamp"], value="a mixture")


def restore_an_older_checkpoint(record):
    command = next(entry for entry in record["commands"] if entry["command"] == "checkpoint")
    first = next(event for event in events(record) if event["run"] == command["runs"][0])
    record["lives"].append([{**first, "at": command["end"] + 1}])
    command["start"] = command["end"]


def let_a_zombie_write(record):
    ask = {**answered(record, "child")[0][0], "stamp": "f" * 16}
    record["lives"].append([ask])
    record["final"]["child"] += ask["stamp"] + "\n"


def transfer_twice(record):
    record["entries"].append(record["entries"][0])


def apply_a_cancelled_transfer(record):
    stamp = answered(record, "transfer")[0][1]["stamp"]
    change(record, stamp, error="ECANCELED")


def overwrite_an_outside_append(record):
    record["outside"].append("outside 0\n")


def give_another_result(record):
    change(record, answered(record, "transfer")[0][1]["stamp"], value=[0, 0, 0])


def reach_the_new_file(record):
    change(record, answered(record, "held")[0][1]["stamp"], value="another file")


def reverse_the_appends(record):
    edit_lines(record, "append", reversed)


def drop_a_call(record):
    other = answered(record, "hold")[0][0]["stamp"]
    change(record, answered(record, "sleep")[0][1]["stamp"], answers=other)


def refuse_with_no_cause(record):
    change(record, answered(record, "hold")[0][1]["stamp"], error="EIO")


def end_a_sleep_early(record):
    change(record, answered(record, "sleep")[0][0]["stamp"], seconds=1000)


def run_the_clock_fast(record):
    """The sleeps are whole by the program's clock, and short only in real time."""
    for ask, answer in answered(record, "sleep"):
        change(record, answer["stamp"], at=ask["at"])
    record["faults"] = []


def charge_an_outage(record):
    end = next(fault["dark"][1] for fault in record["faults"] if "dark" in fault)
    for event in events(record):
        event["clock"] += 10**12 * (event["at"] > end)


def accept_an_expired_lease(record):
    change(record, record["entries"][0]["memo"], token=10**9)
    change(record, record["entries"][-1]["memo"], token=1)


def share_a_lock(record):
    edit_lines(record, "flock", lambda lines: lines[:-1] + [lines[-1][:16] + " -1\n"])


def report_after_a_loss(record):
    record["lapsers"]["files"]["lapse-flock-reports"] += "0\n"


def go_on_after_a_loss(record):
    name, length = record["lapsers"]["taken"][0]
    record["lapsers"]["lives"][name].insert(length, "went on")


def lose_a_lock_with_no_term(record):
    record["lapsers"]["lives"]["lapser-2"] += ["start"] * (1 + record["lapsers"]["gaps"])


def fail_under_a_lock_that_was_kept(record):
    record["lapsers"]["lives"]["lapser-0"].append("error: EIO")


def print_twice(record):
    edit_lines(record, "print/", lambda lines: lines + lines[-1:])


def take_back_output(record):
    place = next(place for place in record["final"] if place.startswith("print/"))
    record["samples"].append([place, record["final"][place] + "more"])


def deliver_twice(record):
    record["queued"] += [answered(record, "enqueue")[0][0]["stamp"]] * 2


def set_everything_aside(record):
    record["set_aside"] = {event["stamp"]: 1 for event in events(record)
                           if event.get("op") == "enqueue"}


def set_released_jobs_aside(record):
    jobs = {ask["stamp"] for ask, _ in answered(record, "journal")}
    for event in events(record):
        if event["stamp"] in jobs:
            event.update(op="give_back", job=event["stamp"], releases=True, deliveries=1)
    record["set_aside"] = dict.fromkeys(jobs, 1)


def misstate_an_opening_balance(record):
    record["openings"][0][1] += 1


def lose_the_messages(record):
    record["queued"] = []
    for event in events(record):
        if event.get("op") == "ack":
            event["job"] = event["stamp"]


def send_twice(record):
    edit_lines(record, "send", lambda lines: lines + lines[:1])


def run_while_paused(record):
    record["commands"] = [dict(command="pause", runs=list(record["exits"]), start=0, end=0)]


def run_while_killed(record):
    record["commands"] = [dict(command="kill", runs=list(record["exits"]), start=0, end=0)]


def signal_twice(record):
    change(record, answered(record, "sleep")[0][0]["stamp"], mark="signal")


def lose_a_signal(record):
    record["signals"].append([next(iter(record["exits"])), 0])


def pay_a_key_twice(record):
    for entry in record["entries"][:2]:
        change(record, entry["memo"], key="7")


def lose_a_commands_payment(record):
    record["paid_outside"].append("7")


def pay_a_job_twice(record):
    for entry in record["entries"][:2]:
        change(record, entry["memo"], job="7")


def deliver_a_failed_job_again(record):
    ask, answer = next(pair for pair in judge.Judge(record).asks("borrow")
                       if pair[1] and " orphan " in pair[1]["value"][0])
    record["lives"].append([{**ask, "stamp": "f" * 16},
                            {**answer, "stamp": "e" * 16, "after": "f" * 16, "answers": "f" * 16}])


def lose_a_failed_job(record):
    record["chores"][0]["set_aside"].popitem()


def end_a_child_with_its_parent(record):
    record["final"]["orphan"] = ""


def repeat_some_input(record):
    (_, first), (_, second) = answered(record, "read")[:2]
    change(record, second["stamp"], value=first["value"])


def end_the_input_early(record):
    for _, answer in answered(record, "read")[1:]:
        change(record, answer["stamp"], value=[0, 0])


def accept_another_input(record):
    record["wrong_feeds"][0] = 0


def change_a_pid(record):
    answer = answered(record, "identity")[-1][1]
    change(record, answer["stamp"], value=[*answer["value"][:2], 2])


def share_a_host_name(record):
    identities = {event["stamp"] for event in events(record) if event.get("op") == "identity"}
    for event in events(record):
        if event.get("answers") in identities:
            event["value"][0] = "perdure"


def sleep_through_a_deadline(record):
    ask, answer = answered(record, "deadline")[0]
    change(record, answer["stamp"], value=[ask["due_ns"] + 10**9, False, ask["due_ns"] + 10**9])


def follow_the_folders_name(record):
    change(record, answered(record, "move")[0][1]["stamp"], value="a decoy")


def stay_frozen_after_a_down(record):
    record["downs"][0]["end"] = max(event["at"] for event in events(record))


def leave_a_purged_secret(record):
    record["remains"] = ["node-0/store/blobs-1.data"]


def call_a_dead_part_healthy(record):
    record["health"][0]["named"] = []


SPOILERS = {
    "journals": [lose_a_journal_write, tear_a_journal_write],
    "instant": [mix_in_an_old_page],
    "checkpoints": [restore_an_older_checkpoint],
    "history": [let_a_zombie_write],
    "once-transfers": [misstate_an_opening_balance, transfer_twice, apply_a_cancelled_transfer],
    "host-appends": [overwrite_an_outside_append],
    "results": [give_another_result],
    "handles": [reach_the_new_file],
    "working-folder": [follow_the_folders_name],
    "order": [reverse_the_appends, lose_an_overwrite],
    "progress": [drop_a_call],
    "refusals": [fail_under_a_lock_that_was_kept, refuse_with_no_cause],
    "sleeps": [end_a_sleep_early, run_the_clock_fast],
    "outage": [charge_an_outage],
    "wall-clock": [sleep_through_a_deadline],
    "leases": [accept_an_expired_lease],
    "locks": [share_a_lock, report_after_a_loss, go_on_after_a_loss, lose_a_lock_with_no_term],
    "output": [print_twice, take_back_output],
    "queues": [deliver_twice, lose_the_messages, set_everything_aside, set_released_jobs_aside],
    "sockets": [send_twice],
    "paused": [run_while_paused],
    "ended": [run_while_killed],
    "signals": [lose_a_signal, signal_twice],
    "down-interrupted": [stay_frozen_after_a_down],
    "payments": [lose_a_commands_payment, pay_a_key_twice],
    "poison-job": [lose_a_failed_job, pay_a_job_twice, deliver_a_failed_job_again],
    "children": [end_a_child_with_its_parent],
    "input": [repeat_some_input, end_the_input_early, accept_another_input],
    "identity": [change_a_pid, share_a_host_name],
    "purges": [leave_a_purged_secret],
    "status-true": [call_a_dead_part_healthy],
}
