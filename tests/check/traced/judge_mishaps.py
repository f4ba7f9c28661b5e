"""The promises of keys, failed jobs, input, identity, children, deadlines, purges and health."""

import zlib
from collections import Counter, defaultdict

from . import inputs
from .judge import DELIVERIES_MAX, Judge

# How far the wall clock may have moved against running time before the node must notice.
WALL_SLACK_NS = 100 * 10**6
# Less than the 30 s after which a node goes on even if nothing has told it to.
AFTER_DOWN_S = 20


class MishapsJudge(Judge):
    def answered(self, op):
        """Each ask with a value that it got, in any life."""
        return [(self.events[stamp], answer["value"]) for stamp, answers in self.answers.items()
                if self.events[stamp]["op"] == op for answer in answers if "value" in answer]

    def check_transfer_keys(self):
        paid = {}
        for entry in self.record["entries"]:
            key = self.events.get(entry["memo"], {}).get("key")
            if entry["memo"].startswith("outside "):
                key = entry["memo"].split()[1]
            if key and paid.setdefault(key, entry) is not entry:
                yield "payments", f"the key {key} was paid again: {entry}"
        for key in set(self.record["paid_outside"]) - paid.keys():
            yield "payments", f"a command's payment of {key} is missing"
        for ask, answer in self.asks("transfer"):
            error, entry = (answer or {}).get("error"), paid.get(ask.get("key"))
            if error in ("EALREADY", "EEXIST") and (
                    not entry or (entry["cents"] == ask["cents"]) != (error == "EALREADY")):
                yield "payments", f"{error} for {ask}, though its key has {entry}"
        for event in self.events.values():
            if "repeats" in event and event["repeats"] != paid.get(event["key"], {}).get("id"):
                yield "payments", f"a repeat named another entry: {event}"

    def check_failed_jobs(self):
        takes = defaultdict(dict)
        for ask, (body, deliveries) in self.answered("borrow"):
            takes[body][ask["stamp"]] = deliveries
        for batch in self.record["chores"]:
            for body in batch["bodies"]:
                count = DELIVERIES_MAX if " nothing " in body else 1
                found = sorted(takes[body].values()), batch["set_aside"].get(body)
                if found != (list(range(1, count + 1)), None if body.endswith("ack") else count):
                    yield "poison-job", f"{body!r} was delivered, and set aside, at: {found}"
        paid = Counter(self.events.get(stamp, {}).get("job") for stamp in self.places["transfer"])
        for job, count in paid.items():
            if job and count > 1:
                yield "poison-job", f"the job {job} was paid {count} times"

    def check_children(self):
        for ask, answer in self.asks("orphan"):
            if answer and not self.effects[ask["stamp"]]:
                yield "children", f"a child did not outlive the first process: {ask}"

    def check_input(self):
        whole = inputs.content()
        for run in self.histories:
            offset = 0
            for size, digest in [answer["value"] for _, answer in self.asks("read", run=run)
                                 if answer and "value" in answer]:
                if digest != zlib.crc32(whole[offset:offset + size]) or (
                        size == 0 and offset != len(whole)):
                    yield "input", f"{run} got {size} bytes that are not those at {offset}"
                    break
                offset += size
            if run in self.record["exits"] and offset != len(whole):
                yield "input", f"{run} got {offset} bytes of {len(whole)}"
        if any(status != 1 for status in self.record["wrong_feeds"]):
            yield "input", f"another input was not refused: {self.record['wrong_feeds']}"

    def check_identities(self):
        """Pids are promised to differ only between names that differ only in their number."""
        seen, owners = {}, {}
        for ask, value in self.answered("identity"):
            run, (host, machine, pid) = ask["run"], value
            if seen.setdefault(run, value) != value:
                yield "identity", f"{run} was {seen[run]}, and then {value}"
            name = run.split(".")[0]
            for mark, owner in ((host, run), (machine, run), ((name[0], pid), name)):
                if owners.setdefault(mark, owner) != owner:
                    yield "identity", f"{owner} and {owners[mark]} share {mark}"

    def check_deadlines(self):
        for ask, (before, has_expired, after) in self.answered("deadline"):
            if after < ask["due_ns"] if has_expired else before > ask["due_ns"] + WALL_SLACK_NS:
                yield "wall-clock", f"another clock kept {ask}: {before, has_expired, after}"

    def check_working_folders(self):
        for ask, owner in self.answered("move"):
            if owner != ask["run"]:
                yield "working-folder", f"the working folder became another one: {ask}"

    def check_interrupted_downs(self):
        for down in self.record["downs"]:
            moved = {event["run"] for event in self.events.values()
                     if down["end"] < event["at"] < down["end"] + AFTER_DOWN_S}
            if frozen := set(down["runs"]) - moved:
                yield "down-interrupted", f"{frozen} stayed frozen after {down}"

    def check_purges(self):
        for path in self.record["remains"]:
            yield "purges", f"{path} holds something of a purged process"

    def check_health(self):
        for look in self.record["health"]:
            if missed := set(look["dead"]) - set(look["named"]):
                yield "status-true", f"status named no problem of {missed}: {look}"

    def exercised(self):
        return super().exercised() + Counter({
            "payments": sum("key" in ask for ask, _ in self.asks("transfer")),
            "purges": len(self.record["chores"]), "status-true": len(self.record["health"]),
            "down-interrupted": sum(down["status"] != 0 for down in self.record["downs"])})
