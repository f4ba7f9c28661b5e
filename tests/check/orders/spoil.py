"""Spoiled records of the customers, by the promise of which the judge must then find a violation.
One that finds nothing to spoil raises StopIteration."""

import json

from .judge import Json, OrdersJudge, is_served


def served(record: Json, op: str, **fields: object) -> list[Json]:
    return [one for one in record["exchanges"]
            if one["op"] == op and is_served(one) and fields.items() <= one.items()]


def first(items: list[Json]) -> Json:
    return next(iter(items))


def refusal(record: Json, status: int, op: str) -> Json:
    return next(one for one in record["exchanges"] if (one["status"], one["op"]) == (status, op)
                and one["due"])


def payment(record: Json, payee: str = "carrier") -> Json:
    return next(entry for entry in record["entries"] if entry["to"] == payee)


def change(record: Json, *kinds: str) -> Json:
    return next(one for one in record["changes"] if one["what"] in kinds)


def last_read(record: Json, queue: str = "jobs") -> Json:
    return next(one for one in served(record, "job", is_final=True)
                if one["queue"].startswith(queue) and one["answer"]["state"] == "done")


def pay_a_job_twice(record: Json) -> None:
    record["entries"].append(payment(record))


def lose_a_job(record: Json) -> None:
    record["entries"].remove(payment(record))


def add_a_repeat_as_a_new_job(record: Json) -> None:
    post = first(served(record, "enqueue"))
    record["exchanges"].append(post | {"replayed": True, "answer": post["answer"] | {"id": 0}})


def forget_a_key(record: Json) -> None:
    for one in served(record, "enqueue"):
        one["replayed"] = False


def accept_a_key_with_another_body(record: Json) -> None:
    refusal(record, 422, "enqueue")["status"] = 200


def leave_a_job_in_its_queue(record: Json) -> None:
    first(record["left"])["waiting"] = 1


def lose_a_result(record: Json) -> None:
    last_read(record)["answer"]["result"] = ""


def take_back_a_result(record: Json) -> None:
    read = last_read(record)
    record["exchanges"].append(
        read | {"is_final": False, "answer": read["answer"] | {"state": "taken"}})


def lose_a_confirmed_key(record: Json) -> None:
    first(served(record, "job"))["status"] = 404


def give_another_clients_job(record: Json) -> None:
    last_read(record)["answer"]["id"] += 1


def tip_twice(record: Json) -> None:
    record["entries"].append(payment(record, "tips"))


def lose_a_confirmed_tip(record: Json) -> None:
    record["entries"].remove(payment(record, "tips"))


def read_an_old_balance(record: Json) -> None:
    first(served(record, "balance")[::-1])["answer"]["cents"] = 0


def read_a_plan_before_its_write(record: Json) -> None:
    first(served(record, "plan"))["answer"] = ""


def serve_a_revoked_token(record: Json) -> None:
    next(one for one in record["exchanges"]
         if one["due"] == one["status"] == 401 and one["token"] != "forged")["status"] = 200


def refuse_a_good_token(record: Json) -> None:
    first(served(record, "balance"))["status"] = 401


def show_a_strangers_key(record: Json) -> None:
    refusal(record, 404, "job")["status"] = 200


def make_a_forbidden_transfer(record: Json) -> None:
    record["entries"].append(
        payment(record, "tips") | {"memo": refusal(record, 403, "transfer")["memo"]})


def set_a_sound_job_aside(record: Json) -> None:
    judge = OrdersJudge(record)
    record["set_aside"][next(body for body in judge.jobs if not judge.bad_takers(body))] = 1


def hand_on_a_paid_job(record: Json) -> None:
    del record["set_aside"][next(iter(record["set_aside"]))]


def hand_on_a_planned_job(record: Json) -> None:
    bad = change(record, "bad release")["release"]
    body = next(body for body in OrdersJudge(record).jobs if body not in record["set_aside"])
    record["logs"]["worker-0"].append(f"took {bad} {body}")
    record["plans"].append(f"{body}@{bad}".replace(" ", "_"))


def keep_a_surplus_process(record: Json) -> None:
    change(record, "scale")["running"].append("worker-99")


def let_a_stopped_process_pay(record: Json) -> None:
    change(record, "scale")
    for entry in record["entries"]:
        entry["memo"] += "99" * ("|" in entry["memo"])


def pass_a_bad_release(record: Json) -> None:
    change(record, "bad release")["status"]["state"] = "converged"


def spread_a_bad_release(record: Json) -> None:
    for lines in record["logs"].values():
        lines.append(f"started {change(record, 'bad release')['release']}")


def lose_a_confirmed_revision(record: Json) -> None:
    change(record, "release", "undo")["status"]["revision"] -= 1


def keep_the_old_release(record: Json) -> None:
    release = change(record, "release", "undo")["release"]
    for entry in record["entries"]:
        entry["memo"] = entry["memo"].replace(f"|{release}|", "|old|")


def wake_with_an_old_page(record: Json) -> None:
    answer = last_read(record, "night")["answer"]
    answer["result"] = json.dumps(json.loads(answer["result"]) | {"memory": "0" * 16})


def start_a_sleeper_afresh(record: Json) -> None:
    record["logs"]["sleeper-0"].append("started night")


def hide_a_failed_rollout(record: Json) -> None:
    change(record, "bad release")["problems"] = []


def hide_a_backlog(record: Json) -> None:
    first(record["backlogs"])["row"]["waiting"] = 0


SPOILERS = {
    "orders": [pay_a_job_twice, lose_a_job, add_a_repeat_as_a_new_job, forget_a_key,
               accept_a_key_with_another_body, leave_a_job_in_its_queue],
    "job-results": [lose_a_result, take_back_a_result, lose_a_confirmed_key,
                    give_another_clients_job],
    "gateway-transfers": [tip_twice, lose_a_confirmed_tip],
    "gateway-reads": [read_an_old_balance, read_a_plan_before_its_write],
    "tokens": [serve_a_revoked_token, refuse_a_good_token, show_a_strangers_key,
               make_a_forbidden_transfer],
    "failed-orders": [set_a_sound_job_aside, hand_on_a_paid_job, hand_on_a_planned_job],
    "scaling": [keep_a_surplus_process, let_a_stopped_process_pay],
    "rollouts": [pass_a_bad_release, spread_a_bad_release, lose_a_confirmed_revision,
                 keep_the_old_release],
    "sleepers": [wake_with_an_old_page, start_a_sleeper_afresh],
    "work-seen": [hide_a_failed_rollout, hide_a_backlog],
}
