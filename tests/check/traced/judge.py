"""Checks the record of a traced load against promises.md.

A run is one `perdure run`. Its *history* is the chain of events that ends with its last one. For a
run that was killed, the chain ends with the last event that the outside has seen.
"""

import re
from collections import Counter, defaultdict

import lapsers

# The promise that each kind of effect falls under.
PROMISES = {"print": "output", "print_error": "output", "journal": "journals",
            "journal_file": "journals", "append": "once-files", "child": "once-files",
            "create": "once-names", "transfer": "once-transfers", "flock": "locks",
            "lockf": "locks", "send": "sockets", "orphan": "children"}
# The promise that each other kind of request tests.
TESTED_BY = {"held": "handles", "overwrite": "order", "enqueue": "queues", "acquire": "leases",
             "sleep": "sleeps", "borrow": "poison-job", "read": "input", "identity": "identity",
             "deadline": "wall-clock", "move": "working-folder"}
# The only errors that are right answers. The site's disks are never lost or full.
ALLOWED = {"transfer": {"ECANCELED", "ENOLCK", "EALREADY", "EEXIST"},
           "take": {"ETIMEDOUT"}, "dequeue": {"ETIMEDOUT"},
           "acquire": {"EAGAIN"}, "send": {"ECONNRESET"},
           "claim": {"EAGAIN"}, "idle": {"ETIMEDOUT"}}
# What a request must have had for that error. EALREADY is the workers' word for a repeated key.
CAUSES = {"ECANCELED": "cancel", "ENOLCK": "token", "EALREADY": "key", "EEXIST": "key"}
# Their errors leave the effect unknown, as they leave the site.
UNKNOWN = {"send"}
# The recorder's clock may be slewed against the site's.
CLOCK_ERROR_S = 0.005
# What a program outside the site appends to the workers' files.
OUTSIDE_LINE = re.compile(r"^outside \d+\n", re.MULTILINE)
OUTSIDE_CENTS = 5
DELIVERIES_MAX = 3


def is_confirmed(ask, answer):
    """Whether the program was told that the effect is there to stay."""
    return "error" not in answer and ask.get("synced", True) and ask["op"] in PROMISES


def first_sightings(lives):
    """Each event as it was first traced, after the one that it follows."""
    events = {}
    for life in lives:
        for event, following in zip(life[-2::-1], life[::-1]):
            event["at"] = min(event["at"], following["at"])
    for event in sorted((event for life in lives for event in life), key=lambda event: event["at"]):
        events.setdefault(event["stamp"], event)
    return events


class Judge:
    """Each `check_` method yields a (promise, what happened) for each violation."""

    def __init__(self, record):
        self.record = record
        self.events = first_sightings(record["lives"])
        self.answers = defaultdict(list)
        self.depth = {}
        for stamp, event in self.events.items():
            self.depth[stamp] = self.depth.get(event["after"], 0) + 1
            if "answers" in event:
                self.answers[event["answers"]].append(event)
        self.places = {place: [line[:16] for line in text.splitlines()]
                       for place, text in self.texts().items()}
        self.places["transfer"] = [entry["memo"] for entry in record.get("entries", [])
                                   if not entry["memo"].startswith("outside ")]
        self.effects = Counter(stamp for stamps in self.places.values() for stamp in stamps)
        self.histories = self.find_histories()
        self.kept = {event["stamp"] for history in self.histories.values() for event in history}
        self.outcomes = {event["answers"]: event for history in self.histories.values()
                         for event in history if "answers" in event}

    def texts(self):
        """The final bytes of each place. Of a replaced run's output, only samples are left."""
        texts = {place: text[:text.rfind("\n") + 1] for place, text in self.record["samples"]}
        texts |= self.record["final"]
        return {place: OUTSIDE_LINE.sub("", text) for place, text in texts.items()}

    def exposed(self):
        queued = self.record.get("queued", [])
        passed_on = [event["value"] for event in self.events.values() if event.get("value")
                     and self.events.get(event["answers"], {}).get("op") in ("take", "dequeue")]
        return [self.events[stamp] for stamp in [*self.effects, *queued, *passed_on]
                if stamp in self.events]

    def find_histories(self):
        last = {event["run"]: event
                for event in sorted(self.exposed(), key=lambda event: self.depth[event["stamp"]])}
        last |= {event["run"]: event for event in self.events.values()
                 if event.get("mark") == "end"}
        return {run: self.chain_to(event) for run, event in last.items()}

    def chain_to(self, event):
        chain = [event]
        while chain[-1]["after"] in self.events:
            chain.append(self.events[chain[-1]["after"]])
        return chain[::-1]

    def asks(self, *ops, run=None):
        """The (ask, answer or None) pairs that survived."""
        return [(event, self.outcomes.get(event["stamp"]))
                for name, history in self.histories.items() if run in (None, name)
                for event in history if event.get("op") in ops]

    def check_progress(self):
        for event in self.events.values():
            if "failure" in event:
                yield "progress", f"{event['run']} failed: {event['failure']}"
        for run, status in self.record["exits"].items():
            history = self.histories.get(run, [{}])
            if status != 0 or history[-1].get("mark") != "end":
                yield "progress", f"{run} did not finish: status {status}"
            for event in history:
                if "op" in event and event["stamp"] not in self.outcomes:
                    yield "progress", f"no outcome: {event}"
        for stamp, answer in self.outcomes.items():
            ask, error = self.events[stamp], answer.get("error")
            has_cause = ask.get(CAUSES.get(error, "op"))
            if error and not (has_cause and error in ALLOWED.get(ask["op"], ())):
                yield "refusals", f"{error} for {ask}"

    def check_one_history(self):
        for event in self.exposed():
            if event["stamp"] not in self.kept:
                yield "history", f"the outside saw work that was then lost: {event}"
        for life in self.record["lives"]:
            if life[0]["after"] not in self.events and life[0].get("mark") != "start":
                yield "instant", f"a life began in a state that never was: {life[0]}"
            for before, event in zip(life, life[1:]):
                if event["after"] != before["stamp"]:
                    yield "instant", f"a life jumped: {event}"

    def check_effects(self):
        for place, stamps in self.places.items():
            op, latest = place.split("/")[0], {}
            for stamp in stamps:
                ask = self.events.get(stamp, {})
                if ask.get("op") != op or self.effects[stamp] > 1:
                    yield PROMISES[op], f"{place} has {stamp!r} twice, or unasked: {ask}"
                    continue
                if "error" in self.outcomes.get(stamp, {}) and op not in UNKNOWN:
                    yield PROMISES[op], f"a refused call had its effect: {ask}"
                writer = ask["run"], ask["thread"]
                if op not in ("create", "send") and latest.get(writer, 0) > self.depth[stamp]:
                    yield "order", f"{place} is out of order at {ask}"
                latest[writer] = self.depth[stamp]
        for stamp, answers in self.answers.items():
            ask = self.events[stamp]
            if self.effects[stamp] == 0 and self.must_have_effect(ask, answers):
                yield PROMISES[ask["op"]], f"its effect is missing: {ask}"

    def must_have_effect(self, ask, answers):
        if any(is_confirmed(ask, answer) for answer in answers):
            return True
        finished = ask["run"] in self.record["exits"] and ask["stamp"] in self.kept
        return finished and ask["op"] in PROMISES.keys() - UNKNOWN and (
            "value" in self.outcomes.get(ask["stamp"], {}))

    def check_bytes(self):
        for place, text in self.texts().items():
            for line in text.splitlines(keepends=True):
                size = self.events.get(line[:16], {}).get("size")
                if size and line != (line[:16] * size)[:size] + "\n":
                    yield PROMISES[place.split("/")[0]], f"{place} has a torn line: {line[:60]!r}"
        seen = {}
        for place, text in [*self.record["samples"], *self.record["final"].items()]:
            if not text.startswith(seen.get(place, "")):
                yield PROMISES[place.split("/")[0]], f"{place} lost bytes that had been read"
            seen[place] = text
        if OUTSIDE_LINE.findall(self.record["final"]["append"]) != self.record["outside"]:
            yield "host-appends", "another program's appends were overwritten"
        for stamp in self.record["drafts"]:
            if self.events.get(stamp, {}).get("run") in [None, *self.record["exits"]]:
                yield "once-names", f"the draft {stamp} was left"

    def check_results(self):
        """In every life, a result is what the final data says that it was."""
        truth, moved = {}, 0
        for entry in self.record["entries"]:
            moved += self.events.get(entry["memo"], {}).get("cents", OUTSIDE_CENTS)
            truth[entry["memo"]] = [entry["id"], self.record["money"] - moved, moved]
        if self.record["balances"] != [self.record["money"] - moved, moved]:
            yield "once-transfers", f"no transfers explain the balances {self.record['balances']}"
        if self.record["openings"] != [["bank", self.record["money"]]]:
            yield "once-transfers", f"the opening balances are {self.record['openings']}"
        for place, text in self.record["final"].items():
            end = 0
            for line in text.splitlines(keepends=True) if place.startswith("journal/") else []:
                truth[line[:16]] = (end := end + len(line))
        truth |= {stamp: stamp[::-1] + "\n" for stamp in self.places["child"]}
        for stamp, value in truth.items():
            for answer in self.answers.get(stamp, []):
                if answer.get("value", value) != value:
                    yield "results", f"{answer} should have been {value}"

    def check_state(self):
        for run in self.histories:
            pages, held = {}, ""
            for ask, answer in self.asks("memory", "hold", "held", run=run):
                if ask["op"] == "memory":
                    if answer and answer.get("value") != [pages.get(ask["page"], "")] * 2:
                        yield "instant", f"the heap or /tmp is from another time: {answer}"
                    pages[ask["page"]] = ask["stamp"]
                    continue
                held = held + ask["stamp"] if ask["op"] == "held" else ""
                if held and answer and answer.get("value") != held:
                    yield "handles", f"a handle lost its file or its cursor: {answer}"

    def check_overwrites(self):
        for run in self.histories:
            slots = {}
            for ask, answer in self.asks("overwrite", run=run):
                if answer and answer.get("value") != slots.get(ask["page"], ""):
                    yield "order", f"a read missed the last write of {ask['page']}: {answer}"
                slots[ask["page"]] = ask["stamp"]

    def check_queue(self):
        removed = Counter(self.record["queued"])
        removed.update(ask["job"] for ask, answer in self.asks("ack") if answer)
        removed.update(answer["value"] for _, answer in self.asks("dequeue")
                       if answer and "value" in answer)
        for job, count in removed.items():
            if count > 1 or self.events.get(job, {}).get("op") != "enqueue":
                yield "queues", f"the message {job} left the queue {count} times, or never came"
        yield from self.lost_messages(removed)
        yield from self.wrongly_set_aside()
        takes = Counter(answer["value"] for _, answer in self.asks("take", "dequeue")
                        if answer and "value" in answer)
        takes.subtract(ask["job"] for ask, _ in self.asks("give_back"))
        for run in self.histories.keys() - self.record["exits"].keys():
            takes.subtract({answer["value"] for _, answer in self.asks("take", run=run)[-2:]
                            if answer and "value" in answer})
        for job, count in takes.items():
            if count > 1:
                yield "queues", f"the message {job} was lent while another process held it"

    def wrongly_set_aside(self):
        """A message may be if its last taker closed the queue, or released it at its limit. So may
        one for each run that was killed."""
        left = {(ask["job"], ask["deliveries"]) for ask, _ in self.asks("give_back")
                if not ask["releases"] or ask["deliveries"] == DELIVERIES_MAX}
        others = sorted(self.record["set_aside"].items() - left)
        killed = {event["run"] for event in self.events.values()
                  if event.get("op") == "take"} - self.record["exits"].keys()
        if len(others) > len(killed):
            yield "queues", f"messages are set aside though no taker left them: {others}"

    def lost_messages(self, removed):
        """A killed run's consumer may have removed a message without living to see that."""
        confirmed = {stamp for stamp, answers in self.answers.items()
                     if self.events[stamp]["op"] == "enqueue" and "value" in answers[0]}
        unseen = [event for stamp, event in self.events.items()
                  if event["run"] not in self.record["exits"] and stamp not in self.outcomes]
        excused = {event.get("job") for event in unseen if event.get("op") == "ack"}
        dequeues = [event["stamp"] for event in unseen if event.get("op") == "dequeue"]
        excused |= {answer.get("value") for stamp in dequeues
                    for answer in self.answers.get(stamp, [])}
        silent = {self.events[stamp]["run"] for stamp in dequeues if not self.answers.get(stamp)}
        if len(lost := confirmed - removed.keys() - excused) > len(silent):
            yield "queues", f"messages are lost: {sorted(lost)}"

    def check_locks_and_leases(self):
        for place in ("flock", "lockf"):
            for number, line in enumerate(self.record["final"][place].splitlines()):
                if line[16:] != f"{number:15}":
                    yield "locks", f"two held {place} at once: line {number} is {line!r}"
        yield from lapsers.violations(self.record["lapsers"])
        tokens = [token for stamp in self.places["transfer"]
                  if (token := self.events.get(stamp, {}).get("token"))]
        if tokens != sorted(tokens):
            yield "leases", "a transfer was accepted under a lease after its successor's"
        granted = Counter(answer["value"] for _, answer in self.asks("acquire")
                          if answer and "value" in answer)
        if max(granted.values(), default=1) > 1:
            yield "leases", "one token was granted twice"

    def check_time(self):
        for run, history in self.histories.items():
            for before, event in zip(history, history[1:]):
                if event["clock"] < before["clock"]:
                    yield "clock", f"the clock went back: {event}"
        for ask, answer in self.asks("sleep", "take", "dequeue"):
            if answer and (ask["op"] == "sleep" or answer.get("error") == "ETIMEDOUT"):
                lengths = (answer["clock"] - ask["clock"]) / 1e9, answer["at"] - ask["at"]
                is_short = lengths[1] < ask["seconds"] - CLOCK_ERROR_S and not ask.get("late")
                if lengths[0] < ask["seconds"] or is_short:
                    yield "sleeps", f"it ended after only {lengths}: {ask}"
        for fault in self.record["faults"]:
            yield from self.charged_outages(*fault["dark"]) if "dark" in fault else ()

    def charged_outages(self, start, end):
        """Across a time with no node up, the clock gains no more than the rest of the real time."""
        for history in self.histories.values():
            before = [event for event in history if event["at"] < start
                      and not event.get("late")][-2:]
            after = [event for event in history if event["at"] > end][:1]
            if len(before) == 2 and after:
                # The second's clock was read after the first was traced.
                up_s = after[0]["at"] - before[0]["at"] - (end - start)
                if (after[0]["clock"] - before[1]["clock"]) / 1e9 > up_s + CLOCK_ERROR_S:
                    yield "outage", f"an outage was charged to the clock: {after[0]}"

    def check_commands(self):
        commands = self.record["commands"]
        for number, command in enumerate(commands):
            for run in command["runs"]:
                if command["command"] in ("checkpoint", "pause", "down"):
                    yield from self.stale_restores(command, run)
                if promise := {"kill": "ended", "pause": "paused"}.get(command["command"]):
                    ends = [later["start"] for later in commands[number:]
                            if later["command"] == "resume" and run in later["runs"]]
                    for event in self.histories.get(run, []):
                        if command["end"] < event["at"] < min(ends, default=float("inf")):
                            yield promise, f"it went on after {command}: {event}"
                            break

    def check_signals(self):
        for run, history in self.histories.items():
            statuses = [status for target, status in self.record["signals"] if target == run]
            least = statuses.count(0) if run in self.record["exits"] else 0
            count = sum(event.get("mark") == "signal" for event in history)
            if not least <= count <= len(statuses):
                yield "signals", f"{run} got {count} signals, from commands that gave {statuses}"

    def stale_restores(self, command, run):
        floor = max((self.depth[event["stamp"]] for event in self.histories.get(run, [])
                     if event["at"] < command["start"]), default=0)
        for life in self.record["lives"]:
            if life[0]["run"] == run and life[0]["at"] > command["end"]:
                if self.depth[life[0]["stamp"]] < floor:
                    yield "checkpoints", f"a life began before {command}: {life[0]}"

    def violations(self):
        return [violation for name in dir(self) if name.startswith("check_")
                for violation in getattr(self, name)()]

    def exercised(self):
        """How many events put each promise to the test."""
        ops = Counter(event.get("op") for event in self.events.values())
        commands = Counter(entry["command"] for entry in self.record["commands"])
        counts = Counter({
            "instant": len(self.record["lives"]), "history": len(self.effects),
            "results": len(self.places["transfer"]), "clock": len(self.kept),
            "checkpoints": commands["checkpoint"], "ended": commands["kill"],
            "paused": commands["pause"], "signals": len(self.record["signals"]),
            "host-appends": len(self.record["outside"]),
            "refusals": sum("error" in answer for answer in self.outcomes.values()),
            "outage": sum("dark" in fault for fault in self.record["faults"])})
        for op, promise in (PROMISES | TESTED_BY).items():
            counts[promise] += ops[op]
        return counts
