"""Checks the record of the customers' load against promises.md."""

import bisect
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from .client import heap

Json = dict[str, Any]
PROMISE_OF = {"enqueue": "orders", "transfer": "gateway-transfers", "job": "job-results",
              "balance": "gateway-reads", "plan": "gateway-reads"}
DELIVERIES_MAX = 3
# How many revisions each kind of change stores.
REVISIONS = {"scale": 0, "release": 1, "bad release": 1, "undo": 1, "automatic undo": 2}
# A queue's ages are whole milliseconds of another clock.
CLOCK_ERROR_S = 0.1


def grouped(items: Iterable[Json], key: Callable[[Json], Any]) -> dict[Any, list[Json]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def is_served(exchange: Json) -> bool:
    return exchange["status"] is not None and exchange["status"] < 300


def key_of(exchange: Json) -> tuple[str, str | None, str]:
    return exchange["client"], exchange.get("queue"), exchange["key"]


def sums_by_time(amounts: Iterable[tuple[float, int]]) -> Callable[[float], int]:
    """Gives the sum of those from before any time."""
    ordered = sorted(amounts)
    sums = [0, *itertools.accumulate(cents for _, cents in ordered)]
    return lambda time: sums[bisect.bisect(ordered, (time,))]


class OrdersJudge:
    """`checks` counts the events that tested each promise, and `broken` has the violations."""

    def __init__(self, record: Json) -> None:
        self.record = record
        self.checks: Counter[str] = Counter()
        self.broken: list[tuple[str, str]] = []
        self.asked = grouped((one for one in record["exchanges"] if not one["due"]),
                             lambda one: one["op"])
        self.entries = grouped(record["entries"], lambda entry: entry["memo"].split("|")[0])
        # Each job by its body, with its ID, when it was first sent, and what was read of it.
        self.jobs: dict[str, Json] = {}
        reads = grouped(filter(is_served, self.asked["job"]),
                        lambda one: (key_of(one), one["index"]))
        for key, posts in grouped(self.asked["enqueue"], key_of).items():
            for first in itertools.islice(filter(is_served, posts), 1):
                for index, body in enumerate(first["bodies"]):
                    self.jobs[body] = dict(
                        id=first["answer"]["id"] + index, queue=first["queue"], key=first["key"],
                        sent=posts[0]["sent"], confirmed=first["got"], reads=reads[key, index],
                        done=min((read["got"] for read in reads[key, index]
                                  if read["answer"]["state"] == "done"), default=math.inf))
        self.plans = set(record["plans"])
        # The releases that took each job, once for each delivery.
        self.takers = defaultdict(list)
        for line in itertools.chain(*record["logs"].values()):
            if line.startswith("took "):
                _, release, body = line.split(" ", 2)
                self.takers[body].append(release)

    def run(self) -> "OrdersJudge":
        for step in (self.statuses, self.repeats, self.payments, self.results, self.transfers,
                     self.reads, self.set_aside, self.changes, self.releases, self.sleepers,
                     self.monitoring):
            step()
        return self

    def need(self, promise: str, holds: object, *what: object, counts: bool = True) -> bool:
        self.checks[promise] += counts
        if not holds:
            self.broken.append((promise, " ".join(map(str, what))))
        return bool(holds)

    def bad_takers(self, body: str) -> list[str]:
        return [release for release in self.takers[body] if self.record["flaws"].get(release)]

    def was_paid_in_vain(self, body: str) -> bool:
        """By a bad release, which never acknowledges a job."""
        return any(self.record["flaws"].get(entry["memo"].split("|")[1])
                   for entry in self.entries[body])

    def was_planned_in_vain(self, body: str) -> bool:
        return any(f"{body}@{release}".replace(" ", "_") in self.plans
                   for release in self.bad_takers(body))

    def statuses(self) -> None:
        """A fault may cost a request its answer, or give 503. No rate here earns a 429."""
        for one in self.record["exchanges"]:
            if one["status"] in (None, 503) or one["op"] == "revoked":
                continue
            promise = ("tokens" if one["due"] in (401, 403, 404) or one["status"] in (401, 403)
                       else PROMISE_OF[one["op"]])
            self.need(promise, one["status"] == one["due"] if one["due"] else is_served(one),
                      "a wrong status:", one, counts=bool(one["due"]))

    def repeats(self) -> None:
        for op in ("enqueue", "transfer"):
            for posts in grouped(filter(is_served, self.asked[op]), key_of).values():
                first = min(posts, key=lambda one: one["got"])
                self.need(PROMISE_OF[op], sum(not one["replayed"] for one in posts) <= 1,
                          "two answers were each the first:", posts)
                for one in posts:
                    self.need(PROMISE_OF[op], one["answer"] == first["answer"]
                              and (one["replayed"] or one["sent"] <= first["got"]),
                              "a repeat got", one, "after", first, counts=one is not first)

    def payments(self) -> None:
        """Each job is added, done and paid once, and nothing else is."""
        ids = Counter(job["id"] for job in self.jobs.values())
        for body, job in self.jobs.items():
            self.need("orders", ids[job["id"]] == 1, body, "shares its ID", counts=False)
            paid = [(entry["from"], entry["to"], entry["cents"]) for entry in self.entries[body]]
            self.need("orders", paid == [("bank", "carrier", int(body.split()[-1]))], body,
                      "was paid as", self.entries[body])
            self.need("orders", len(self.takers[body]) - len(self.bad_takers(body)) <= 1, body,
                      "was taken by", self.takers[body], counts=False)
        tips = {one["memo"] for one in self.asked["transfer"]}
        for memo in {*self.entries, *self.takers} - self.jobs.keys() - tips:
            self.need("tokens" if "-refused" in memo else "orders", False, memo,
                      "was refused or never sent, but has had an effect")
        for row in self.record["left"]:
            self.need("orders", not (row["waiting"] or row["taken"] or row["set_aside"]),
                      "jobs are left:", row, counts=False)
        money, balances = self.record["money"], self.record["balances"]
        for payer, payee in (("bank", "carrier"), ("till", "tips")):
            cents = sum(entry["cents"] for entry in self.record["entries"] if entry["to"] == payee)
            self.need("once-transfers", money - balances[payer] == balances[payee] == cents,
                      "the entries do not give", balances, counts=False)

    def results(self) -> None:
        for body, job in self.jobs.items():
            entries, results = [entry["id"] for entry in self.entries[body]], set()
            for read in job["reads"]:
                answer = read["answer"]
                self.need("job-results", answer["id"] == job["id"], "another job than", job["id"],
                          read, counts=False)
                if answer["state"] == "done":
                    results.add(answer["result"])
                else:
                    self.need("job-results", read["sent"] <= job["done"], "it had been done:", read,
                              counts=False)
            for result in results:
                self.need("job-results", len(results) == 1
                          and [json.loads(result or "{}").get("entry")] == entries,
                          body, "has the results", results, "and the entries", entries)
            last = [read["answer"]["state"] for read in job["reads"] if read.get("is_final")]
            end = "discarded" if self.was_paid_in_vain(body) else "done"
            self.need("job-results", last == [end], body, "ended as", last, counts=False)

    def transfers(self) -> None:
        for posts in grouped(self.asked["transfer"], key_of).values():
            entries = self.entries[posts[0]["memo"]]
            for one in filter(is_served, posts):
                self.need("gateway-transfers",
                          [(entry["id"], entry["from"], entry["cents"]) for entry in entries]
                          == [(one["answer"]["entry"], "till", one["cents"])], one, "has", entries)

    def reads(self) -> None:
        """A balance has every tip that was confirmed before, and none that was not yet sent."""
        tips = grouped(self.asked["transfer"], key_of).values()
        most = sums_by_time((posts[0]["sent"], posts[0]["cents"]) for posts in tips)
        least = sums_by_time(
            (min((one["got"] for one in posts if is_served(one)), default=math.inf),
             posts[0]["cents"]) for posts in tips)
        for one in filter(is_served, self.asked["balance"]):
            bounds = least(one["sent"]), most(one["got"])
            self.need("gateway-reads", bounds[0] <= one["answer"]["cents"] <= bounds[1], one,
                      "is outside", bounds)
        for one in filter(is_served, self.asked["plan"]):
            self.need("gateway-reads", one["answer"] == f"plan for {one['body']}", "a wrong file:",
                      one)

    def set_aside(self) -> None:
        """Only a bad release sets a job aside: at once after any effect, or else at the limit."""
        aside = self.record["set_aside"]
        for body, job in self.jobs.items():
            bad = self.bad_takers(body)
            is_due = (len(bad) >= DELIVERIES_MAX or self.was_planned_in_vain(body)
                      or self.was_paid_in_vain(body))
            was_seen = any(read["answer"]["state"] == "set_aside" for read in job["reads"])
            self.need("failed-orders", (body in aside) == is_due and (is_due or not was_seen)
                      and len(bad) <= DELIVERIES_MAX, body, "was taken by", self.takers[body],
                      "and is set aside after", aside.get(body), "deliveries", counts=bool(bad))

    def changes(self) -> None:
        """Once `fleet status` shows an end, the fleet is as was asked, until the next change."""
        changes = self.record["changes"]
        for change, later in zip(changes, [*changes[1:], {"start": math.inf}]):
            what, status = change["what"], change["status"]
            promise = "scaling" if what == "scale" else "rollouts"
            end = "failed" if what == "bad release" else "converged"
            self.need(promise, status["state"] == end
                      and status["revision"] == change["before"] + REVISIONS[what],
                      "a wrong end:", change)
            if what == "bad release":
                continue
            names = sorted(f"worker-{index}" for index in range(change["count"]))
            self.need(promise, change["running"] == names, "other processes run:", change)
            for body, job in self.jobs.items():
                if job["queue"] == "jobs" and change["end"] < job["sent"] and (
                        job["done"] < later["start"]):
                    for entry in self.entries[body]:
                        _, release, index = entry["memo"].split("|")
                        self.need(promise, release == change["release"]
                                  and int(index) < change["count"], entry, "came after", change)

    def releases(self) -> None:
        for release in filter(self.record["flaws"].get, self.record["flaws"]):
            ran = [name for name, lines in self.record["logs"].items()
                   if f"started {release}" in lines]
            self.need("rollouts", 1 <= len(ran) <= self.record["first"], "the bad", release,
                      "ran in", ran)

    def sleepers(self) -> None:
        """Each answer shows the memory that the sleeper's earlier jobs left."""
        asleep = {wake["key"] for wake in self.record["wakes"] if wake["was_asleep"]}
        jobs = [job | {"body": body} for body, job in self.jobs.items() if job["queue"] != "jobs"]
        for queue in grouped(jobs, lambda job: job["queue"]).values():
            versions: Counter[int] = Counter()
            for job in sorted(queue, key=lambda job: job["id"]):
                pages = heap.pages_of(job["body"])
                right = heap.digest(heap.content(page, versions[page]) for page in pages)
                versions.update(pages)
                found = {json.loads(read["answer"]["result"] or "{}").get("memory")
                         for read in job["reads"] if read["answer"]["state"] == "done"}
                self.need("sleepers", found == {right}, job["body"], "found", found, "and not",
                          right, counts=job["key"] in asleep)
        for name, lines in self.record["logs"].items():
            if name.startswith("sleeper-"):
                self.need("sleepers", lines.count("started night") == 1, name, "began afresh",
                          counts=False)

    def monitoring(self) -> None:
        for look in self.record["health"]:
            self.need("status-true", set(look["dead"]) <= set(look["named"]), "`status` missed",
                      look, counts=False)
        for change in self.record["changes"]:
            has_failed = change["status"]["state"] == "failed"
            self.need("work-seen", ("rollout-failed" in change["problems"]) == has_failed,
                      "`status` differs from `fleet status`:", change, counts=has_failed)
        for look in self.record["backlogs"]:
            row = look["row"]
            unfinished = [job for job in self.jobs.values() if job["queue"] == "jobs"
                          and job["sent"] < look["end"] and look["start"] < job["done"]]
            youngest = look["start"] - self.jobs[look["bodies"][0]]["confirmed"]
            oldest = look["end"] - min(job["sent"] for job in unfinished)
            age = row["oldest_waiting_s"] or 0
            self.need("work-seen", not row["taken"]
                      and len(look["bodies"]) <= row["waiting"] <= len(unfinished)
                      and youngest - CLOCK_ERROR_S <= age <= oldest + CLOCK_ERROR_S,
                      "with", len(unfinished), "unfinished jobs, `queue ls` said", look)
