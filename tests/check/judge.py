"""Checks the records of a run against promises.md, one promise at a time: judge.py OUT. It needs no
site."""

import bisect
import gc
import hashlib
import itertools
import json
import math
import multiprocessing
import os
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from types import SimpleNamespace

import lapsers
from judge_features import FeatureSteps
from orders.judge import OrdersJudge
from spoil import ORDERS_SPOILERS, SPOILERS, TRACED_SPOILERS
from traced.judge_operations import OperationsJudge

PROMISES = dict(
    re.findall(r"^\| (\d+) \| `([\w-]+)` \|[^|]*\|[^|]*\| Judge",
               Path(__file__).resolve().with_name("promises.md").read_text(), re.M))
PROMISES = {name: int(number) for number, name in PROMISES.items()}
ONLY_TRACED = set(PROMISES) - {promise for promise, _ in SPOILERS.values()}
# These say what happens at a resume, so a site at which there was none has not tested them.
NEED_A_RESUME = """instant history results order handles clock sleeps input sockets signals identity
grants""".split()
# The refusals that each call may get. ENOSPC is judged apart.
REFUSALS = dict(transfer="EDQUOT ECANCELED ENOLCK", enqueue="ECANCELED", take="ETIMEDOUT EAGAIN",
                dequeue="ETIMEDOUT", acquire="EAGAIN", renew="ENOLCK", release="ENOLCK",
                claim="EEXIST", count="ESTALE", reopen="ESTALE",
                sql="EBUSY", overwrite="EIO ENOSPC", **{"pass": "ENOENT"})
# Under these ledger-0 is sound while its machine is on, and no link to it stays cut for a second.
SPARE_THE_LEDGER = """names_away flap_link power_node power_two power_all power_in_recovery
checkpoint_then_power kill_programs kill_parts pause nothing renamed_folder input_from_file upgrade
failed_upgrade drain rotate_key""".split()
# A replicated ledger-0 must also fail over from these, or ride them out.
SPARE_A_COPY = SPARE_THE_LEDGER + """freeze isolate stall disk_fails kill_servers rot_copies
old_after_repair seeding_loses_power""".split()
SERVERS = dict(books=["ledger-0", "queue-0"], pg=["ledger-1"], redis=["queue-1"], files=[])
NODES = 5
GIVEN_UP_AFTER = 2  # A removal waits a second for its server, and its cancel another.
LEASE_SLACK = 1.0  # How late a lease may be seen to end, while nothing is broken.
# Seconds. tests/check/promises.md explains each.
CALM_AGE, SLOW_AGE, NEIGHBOUR_PAUSE, STUCK_AFTER = 10, 30, 20, 9


def digest(text):
    return hashlib.sha1(text.encode("latin-1")).hexdigest()[:10]


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def pairs(items):
    return zip(items, items[1:])


def name_of(who):
    return who.split(".")[0]


def role_of(who):
    return re.match("[a-z]+", who)[0]


def spares_the_ledger(kind: str) -> bool:
    action, _, role = kind.partition("@")
    return action in (SPARE_A_COPY if role else SPARE_THE_LEDGER)


class Record:
    """The recorder's notes of one site, each client's chain of events, and the calls in those
    chains."""

    def __init__(self, notes):
        self.notes = grouped(notes, lambda note: note["k"])
        self.events, self.calls, self.names = defaultdict(list), [], self.notes["run"][0]["names"]
        chains = defaultdict(dict)
        for frame in self.notes["frame"]:
            for number, head, body in frame["events"]:
                chains[frame["who"]][number] = head, body
        for who, chain in chains.items():
            asked = {}
            for number, (head, body) in sorted(chain.items()):
                event = json.loads(body)
                self.events[who].append(event)
                if event["k"] == "ask":
                    asked[number] = SimpleNamespace(**event, who=who, n=number,
                                                    tag=f"{who}:{number}:{head}", ok=False,
                                                    err=None, open=True, end=math.inf,
                                                    took=math.inf)
                elif event["k"] == "got" and event["of"] in asked:
                    vars(asked[event["of"]]).update(ok="val" in event, val=event.get("val"),
                                                    err=event.get("err"), why=event.get("why"),
                                                    open=False, end=event["t"],
                                                    took=event["mono"] - asked[event["of"]].mono)
            self.calls += asked.values()
        self.by_op, self.by_tag = grouped(self.calls, lambda call: call.op), {
            call.tag: call
            for call in self.calls}
        self.marks = grouped([(who, event)
                              for who, events in self.events.items()
                              for event in events
                              if event["k"] not in ("ask", "got")], lambda mark: mark[1]["k"])
        self.times = {who: [event["t"] for event in events] for who, events in self.events.items()}
        # The calls of each client of a small site, of any history that it told.
        self.apart, asked = defaultdict(dict), {}
        for frame in self.notes["small-frame"]:
            for number, head, body in frame["events"]:
                who, event = frame["who"], json.loads(body)
                if event["k"] == "ask":
                    tag = f"{who}:{number}:{head}"
                    asked[who, number] = self.apart[name_of(who)].setdefault(
                        tag, SimpleNamespace(**event, tag=tag, ok=False))
                elif event["k"] == "got" and "val" in event and not asked[who, event["of"]].ok:
                    vars(asked[who, event["of"]]).update(ok=True, heard=frame["t"])
        self.faults, settled = [], [note["t"] for note in self.notes["settled"]] + [math.inf]
        for fault, mended in zip(self.notes["fault"], self.notes["mended"] + [{"t": 1e18}]):
            self.faults.append(
                (fault["name"], fault["t"], settled[bisect.bisect(settled, mended["t"])]))
        self.faults.append(("start", 0, settled[0] + CALM_AGE))
        self.unfinished = [
            name for name in self.names
            if not (lives := self.lives(name)) or self.events[lives[-1]][-1]["k"] != "done"]
        self.is_complete = self.notes["collected"] and not self.unfinished

    def of(self, *ops, **fields):
        calls = [
            call for op in ops for call in self.by_op[op] if fields.items() <= vars(call).items()]
        return sorted(calls, key=lambda call: (call.who, call.n)) if ops[1:] else calls

    @property
    def files(self):
        return self.notes["files"][0]["files"]

    def lives(self, name):
        """The chains of a name, oldest first. Only `run --replace` and an upgrade start another."""
        return sorted((who for who in self.events if name_of(who) == name),
                      key=lambda who: self.times[who][0])

    def had_told(self, who, kind, time):
        """Whether the recorder had such an event by then. No client's clock is trusted."""
        return any(json.loads(body)["k"] == kind
                   for frame in self.notes["frame"] if frame["who"] == who and frame["t"] < time
                   for _, _, body in frame["events"])

    def explains(self, *roles):
        """Whether the final data was read, and the clients of these roles have told all that they
        did."""
        return self.notes["collected"] and not any(
            role_of(name) in roles for name in self.unfinished)


class Judge(FeatureSteps):
    """Each method in STEPS checks some promises. A failed check never stops the others."""

    STEPS = """chains starts expectations outcomes clocks timeouts recoveries ages absences health
    copies failed_disks trials steering upgrades staleness small_sites restarts published_ports
    proxied mapped_files viewers clock_modes books""".split()
    # Each of these needs the final data, and all that the clients of these roles did.
    STEPS_ON_DATA = dict(ledgers="", queues="producer taker", leases="leaser", locks="", appends="",
                         names="filer", streams="", typing="", clerk="")

    def __init__(self, record):
        self.r, self.checks, self.broken = record, Counter(), defaultdict(list)
        self.step, self.steps, self.by_tag = None, defaultdict(set), record.by_tag
        self.failures = []

    def applicable_steps(self):
        if self.r.notes["traced"]:
            return ["recoveries"] + ["traces"] * bool(self.r.notes["collected"])
        if self.r.notes["orders"]:
            return ["recoveries"] + ["orders"] * bool(self.r.notes["collected"])
        return self.STEPS + [
            step for step, roles in self.STEPS_ON_DATA.items() if self.r.explains(*roles.split())]

    def run(self, steps=None):
        for self.step in steps or self.applicable_steps():
            try:
                getattr(self, self.step)()
            except (LookupError, ValueError, TypeError, AttributeError) as error:
                self.failures.append(f"`{self.step}` could not read the record: {error!r}")
        return self

    def need(self, promise, holds, *what, counts=True):
        """`counts` is false for a check that may show a fault, but that does not put the promise to
        the test."""
        self.checks[promise] += counts
        self.steps[promise].add(self.step)
        if not holds:
            self.broken[promise].append(" ".join(map(str, what))[:500])
        return bool(holds)

    def faults_during(self, begin, end, slack=0):
        """The kinds of fault that, with the recovery from them, overlap that time."""
        return {
            name
            for name, since, until in self.r.faults
            if since <= end and begin <= until + slack}

    def hiccup(self, begin, end):
        return any(note["since"] <= end and begin <= note["t"] for note in self.r.notes["hiccup"])

    def calm(self, begin, end):
        return self.faults_during(begin, end) <= {"nothing"} and not self.hiccup(begin, end)

    def within(self, who, begin, end):
        """The times of its events in that span."""
        times = self.r.times[who]
        return times[bisect.bisect(times, begin):bisect.bisect(times, end)]

    def effects(self, where, tags, calls, promise, sure=lambda call: call.ok,
                maybe=lambda call: call.open):
        """`tags` are the effects found. Each has a call that explains it, and each success has just
        one."""
        found, known = Counter(tags), {call.tag for call in calls}
        for tag in found:
            who, number, *_ = tag.split(":") + [""]
            if name_of(who) not in self.r.unfinished or number.isdigit() and int(number) < len(
                    self.r.times.get(who, ())):
                self.need("history", tag in known, where, "holds", repr(tag),
                          "which no surviving history asked for")
        for call in calls:
            allowed = (1, ) if sure(call) else (0, 1) if maybe(call) else (0, )
            self.need(promise, found[call.tag] in allowed, where, "has", found[call.tag],
                      "effects of", call)
            # Its process was down meanwhile.
            if not call.open and call.end - call.t - call.took > 0.1 and promise.startswith("once"):
                self.need("overlap", found[call.tag] in allowed, where, "has", found[call.tag],
                          "effects of", call)

    def in_order(self, where, tags, key=lambda call: call.who, promise="order"):
        for calls in grouped([self.by_tag[tag] for tag in tags if tag in self.by_tag],
                             key).values():
            for first, second in pairs(calls):
                self.need(promise, first.n < second.n, where, "has", first.tag, "before",
                          second.tag)

    def traces(self):
        judge = OperationsJudge(self.r.notes["traced"][0]["record"])
        for promise, count in judge.exercised().items():
            self.need(promise, True, counts=count)
        for promise, what in judge.violations():
            self.need(promise, False, what, counts=False)

    def orders(self):
        judge = OrdersJudge(self.r.notes["orders"][0]["record"]).run()
        for promise, count in judge.checks.items():
            self.need(promise, True, counts=count)
        for promise, what in judge.broken:
            self.need(promise, False, what, counts=False)

    def chains(self):
        seen = defaultdict(dict)
        for frame in self.r.notes["frame"]:
            for number, *event in frame["events"]:
                if seen[frame["who"]].setdefault(number, event) is not event:
                    self.need("history", seen[frame["who"]][number] == event, frame["who"],
                              "told two versions of event", number)
        for who, chain in seen.items():
            for number, (head, body) in chain.items():
                before = chain.get(number - 1, ["?"])[0] if number else ""
                self.need("instant",
                          digest(before + body) == head, who, "has a broken chain at", number)

    def starts(self):
        arrivals = Counter((frame["who"], frame["frame"]) for frame in self.r.notes["frame"])
        for frame, count in arrivals.items():
            self.need("sockets", count == 1, frame, "arrived", count, "times")
        for name, lives in grouped(self.r.events, name_of).items():
            if role_of(name) not in ("relay", "failer"):
                allowed = 1 + len(self.r.notes["replace"]) * (name == "victim")
                self.need("ended", len(lives) <= allowed, name, "started", len(lives), "times")
        started = [
            (who, event) for who, event in self.r.marks["start"] if name_of(who) in self.r.names]
        for identity, same in grouped(started, lambda mark: tuple(mark[1]["identity"])).items():
            names = sorted({name_of(who) for who, _ in same})
            self.need("identity",
                      len(names) == 1, len(names), "processes share the host name and ID", identity)

    def expectations(self):
        for who, event in self.r.marks["expect"]:
            self.need(event["promise"], event["want"] == event["got"],
                      f"{who}: {event['what']}: wanted {event['want']!r}, got {event['got']!r}")

    def met_full_disk(self, call):
        return any(kind.startswith("full") for kind in self.faults_during(call.t, call.end, 30))

    def outcomes(self):
        excused = {"victim"} | {note["name"] for note in self.r.notes["ended"]}
        for name in {name_of(who)
                     for who in self.r.events} - excused if self.r.notes["collected"] else ():
            self.need("progress", self.r.events[self.r.lives(name)[-1]][-1]["k"] == "done", name,
                      "did not finish")
        for call in self.r.calls:
            if call.err == "ENOSPC" and call.op != "overwrite":
                self.need("refusals", self.met_full_disk(call), "no disk was full for", call)
            elif call.err:
                self.need("refusals", call.err in REFUSALS.get(call.op, "").split(),
                          "an unexplained refusal:", call)
            elif call.open and self.r.notes["collected"] and name_of(
                    call.who) not in self.r.unfinished:
                self.need("progress",
                          name_of(call.who) in excused or getattr(call, "at_point", 0),
                          "no outcome for", call)

    def recoveries(self):
        for note in self.r.notes["recovered"]:
            self.need(note["promise"], True)
        for note in self.r.notes["stuck"]:
            kinds = [fault["name"] for fault in self.r.notes["fault"] if fault["t"] < note["t"]]
            self.need(note["promise"], False, "after", ", ".join(kinds[-2:]) + ":", note["what"])
        for note in self.r.notes["on"]:  # Only a part's supervisor learns how it ended.
            self.need("no-crash", True, counts=bool(self.r.names))
        for note in self.r.notes["part-exit"]:  # SIGILL, SIGABRT, SIGFPE and SIGSEGV
            self.need("no-crash", -note["status"] not in (4, 6, 8, 11)
                      or note["part"] in ("postgres", "redis"), note["part"], "died of signal",
                      -note["status"], "in", self.faults_during(note["t"], note["t"]))

    def clocks(self):
        for who, events in self.r.events.items():
            for first, second in pairs(events):
                ran, passed = second["mono"] - first["mono"], second["t"] - first["t"]
                self.need("clock", ran >= 0, who, "saw its clock go back", first, second)
                for dark in self.r.notes["dark"] if passed > 0.5 else ():
                    if first["t"] < dark["since"] and dark["t"] < second["t"]:
                        self.need("outage", ran <= passed - (dark["t"] - dark["since"]) + 0.1, who,
                                  "counted an outage as running time", first, second, dark,
                                  counts=dark["t"] - dark["since"] > 0.3)

    def timeouts(self):
        for call in self.r.of("sleep", ok=True):
            self.need("sleeps", call.took >= call.s, "a short sleep:", call)
        # From then on, ledger-0 does not need the machine that lists it.
        replicated_at = min((since for name, since, _ in self.r.faults if "@" in name),
                            default=math.inf)
        switched = sorted((note["t"], note["k"])
                          for note in self.r.notes["off"] + self.r.notes["on"]
                          if note["machine"] == "books")
        dark = [(first[0], second[0] + 1)
                for first, second in pairs(switched + [(math.inf, "")])
                if first[1] == "off" and first[0] < replicated_at]
        for who, wait in self.r.marks["waited"]:
            begin, end = wait["t"] - wait["took"], wait["t"]
            if wait["timed_out"]:
                self.need("sleeps", wait["took"] >= wait["allowance"], who, "timed out early:",
                          wait)
                begin = end - wait["allowance"]
            kinds = self.faults_during(begin, end)
            if all(map(spares_the_ledger, kinds)) and not self.hiccup(begin, end) and not any(
                    a <= end and begin <= b for a, b in dark):
                self.need("timeouts-true",
                          not wait["timed_out"], who, f"timed out after {wait['took']:.1f} s in",
                          *sorted(kinds), "with its server running",
                          counts=bool(kinds - {"nothing"}))

    def absences(self):
        for away in self.r.notes["away"]:
            if self.hiccup(away["since"], away["t"]):
                continue
            for who in self.r.events:
                if name_of(who) in self.r.names and role_of(who) in ("filer", "locker", "banker",
                                                                     "family"):
                    self.need("absent-server", self.within(who, away["since"] + 3, away["t"]), who,
                              "stood still while a server that it does not use was away")
            for who, wait in self.r.marks["waited"]:
                if wait["t"] - wait["took"] < away["since"] + 1.5 < wait["t"] and not wait[
                        "resumed"]:
                    self.need("timeouts-fire", wait["timed_out"]
                              and wait["took"] < wait["allowance"] + 5, who,
                              "waited for a dead server:", wait)
        for note in self.r.notes["neighbour"]:
            for who in self.r.events if not self.hiccup(note["since"], note["t"]) else ():
                if name_of(who) in self.r.names and role_of(who) != "relay":
                    pause = max(b - a for a, b in pairs([
                        note["since"], *self.within(who, note["since"], note["t"]), note["t"]]))
                    self.need("neighbours", pause < NEIGHBOUR_PAUSE, who,
                              f"stood still for {pause:.0f} s beside", note["name"])

    def ages(self):
        """The site's own word for an age is believed only when it admits a fault."""
        for note in self.r.notes["ages"]:
            slowed = any(slow["since"] + SLOW_AGE < note["t"] < slow["t"]
                         for slow in self.r.notes["slowed"])
            if slowed or self.calm(note["t"] - CALM_AGE, note["t"]):
                promise, limit = ("slow-disk", SLOW_AGE) if slowed else ("checkpoint-age", CALM_AGE)
                for name, age in note["ages"].items():
                    self.need(promise, age <= limit, f"{name} had a checkpoint {age:.0f} s old")
        for slow in self.r.notes["slowed"]:
            for call in self.r.of("transfer", "enqueue", "journal", "fsync"):
                if slow["since"] < call.t < slow["t"] and not call.open:
                    self.need("slow-disk", call.end - call.t <= SLOW_AGE,
                              f"a call took {call.end - call.t:.0f} s:", call)

    def health(self):
        """While a client is known to get no further, neither command may say what it said of the
        healthy site."""

        def shape(said):
            return (said[0], re.sub(r"[\d ]+", " ", said[1] + said[2]))

        for note in self.r.notes["health"]:
            waiting = [
                name_of(who)
                for who in self.r.events
                if role_of(who) in ("payer", "producer", "timer")
                and not name_of(who).endswith("-1") and self.r.times[who][-1] > note["t"]
                and not self.within(who, note["since"] - STUCK_AFTER, note["t"])]
            for healthy in self.r.notes["healthy"] if waiting and not self.hiccup(
                    note["since"] - STUCK_AFTER, note["t"]) else ():
                for promise, command in (("stuck-listed", "stuck"), ("status-true", "status")):
                    self.need(promise,
                              shape(note[command]) != shape(healthy[command]), "in",
                              *sorted(self.faults_during(note["since"], note["since"])), "it said",
                              repr("".join(note[command][1:]).strip().split("\n")[-1]),
                              "and no more than when all was well, while", *waiting,
                              f"had stood still for {STUCK_AFTER} s")

    def copies(self):
        for note in self.r.notes["wrong-disk"]:
            servers = [server for machine in note["machines"] for server in SERVERS[machine]]
            ops = ["transfer", "balance", "enqueue", "take"
                   ] + ["tail", "fsync", "list", "news"] * ("files" in note["machines"])
            served = [
                call for op in ops for call in self.r.by_op[op]
                if note["since"] < call.t and call.end < note["t"] and call.ok
                and getattr(call, "srv", None) in servers + [None] and call.op != "fsync"]
            self.need("old-copy", not served, "an old or empty disk of", note["machines"],
                      "answered", served[:1])
        for note in self.r.notes["no-quorum"]:
            served = [call for call in self.r.of("transfer", "balance", ok=True)
                      if call.srv == note["server"] and note["since"] < call.t
                      and call.end < note["t"]]
            self.need("failover", not served, "with no quorum,", note["server"], "answered",
                      served[:1])
        for note in self.r.notes["disk-back"]:
            self.need("old-copy", note["answers"] == note["right"],
                      "with their own folders back, the servers said", note["answers"])
        for note in self.r.notes["fresh-copy"]:
            for part, paid, right, answer in zip(note["parts"], note["paid"], note["right"],
                                                 note["answers"]):
                if paid:
                    self.need(
                        "fresh-copy", answer in (None, right),
                        f"a copy of {part} said {answer!r}, after {right!r} was "
                        f"confirmed (payer: {note['payer']})")

    def failed_disks(self):
        """A failed disk stores nothing, so no change that needs it may be confirmed."""
        for note in self.r.notes["failed-disks"]:
            failed = note["caught"]
            servers = [server for machine in failed for server in SERVERS.get(machine, ())]
            ops = ["append"] * ("files" in failed) + ["journal"] * (
                sum(machine not in SERVERS for machine in failed) == NODES)
            calls = self.r.of(*ops) + [
                call for call in self.r.of("transfer", "enqueue") if call.srv in servers]
            confirmed = [
                call for call in calls
                if call.ok and note["since"] < call.t and call.end < note["t"]]
            self.need("failing-disk", not confirmed, "the failed disks of", *failed, "confirmed",
                      confirmed[:1], counts=sum(failed.values()))

    def trials(self):
        for note in self.r.notes["failed-sync"]:
            for call in self.r.of("overwrite"):
                if name_of(call.who) == note["name"]:
                    self.need("failed-sync", note["holds"] == call.tag
                              or not call.ok, "fsync confirmed", call.tag, "but the file holds",
                              repr(note["holds"]), counts=note["failed"])
        for note in self.r.notes["host-edit"]:
            self.need("host-edits", note["holds"].startswith(note["edit"]), "after", note["how"],
                      "the file holds", repr(note["holds"]))
        for note in self.r.notes["outlived"]:
            self.need("journals", note["holds"] == note["wrote"], "the journal of the ended",
                      note["wrote"], "holds", repr(note["holds"]))
        for note in self.r.notes["lock-gap"]:
            self.need("lock-gaps", note["holds"] == "7", "the host's count became", note["holds"])
            self.need("lock-gaps", "lost a file lock" in note["reason"] and not note["output"],
                      "a holder that rests on an old read went on:", note)
        for note in self.r.notes["host-lock"]:
            self.need("host-locks", not note["got"], "a program of the host got a", note["how"],
                      "that a durable program held")
        for note in self.r.notes["host-appends"]:
            found = Counter(note["holds"].splitlines())
            made = note["lines"] + [
                call.tag
                for call in self.r.of("share", ok=True)
                if name_of(call.who) == note["name"]]
            for line in {*made, *found}:
                self.need("host-appends", found[line] == 1 and line in made, "the shared file has",
                          repr(line), found[line], "times")
        for note in self.r.notes["orphans"]:
            self.need("no-orphans", not note["left"], note["left"],
                      "programs outlived their node by 10 s", counts=note["programs"])
        for note in self.r.notes["input-resumed"]:
            self.need(
                "input-resumed", note["status"] != 0 or note["read"] == note["right"],
                f"`{note['how']}` gave status 0, but the program read other bytes than the file's:",
                note["read"])
        for note in self.r.notes["dequeue-interrupted"]:
            self.need("dequeue-interrupted", note["length"]["waiting"] == 1,
                      f"{note['t'] - note['since']:.0f} s later the queue has", note["length"])
        for note in self.r.notes["freed"]:
            self.need(note["promise"], note["said"][0] == 0, note["what"], "gave", note["said"][0],
                      note["said"][2].strip(), counts=note["tested"])

    def small_sites(self):
        for note in self.r.notes["scribes"]:
            promise, after = note["promise"], f"after {note['how']},"
            self.need(promise, not note["strangers"], after, "its processes were listed here:",
                      note["strangers"], counts=False)
            for name, (status, text, errors) in note["said"].items():
                confirmed = [
                    call.tag
                    for call in self.r.apart[name].values()
                    if call.ok and call.heard < note["since"]]
                counts, known = note["struck"] and bool(confirmed), set(confirmed)
                if status:
                    self.need(promise, note["refused"] and "no process" not in errors, after,
                              len(confirmed), "confirmed writes of", name, "cannot be read:",
                              errors, counts=counts)
                else:
                    kept = [tag for tag in text.split() if tag in known]
                    self.need(
                        promise, kept == confirmed, after, f"the journal of {name} has", len(kept),
                        "of its", len(confirmed),
                        "confirmed writes" + ", but not in order" * (len(kept) == len(confirmed)),
                        counts=counts)
        for note in self.r.notes["copied-folder"]:
            status, text, errors = note["said"]
            for call in self.r.apart[note["name"]].values():
                # The copy may give an error for the file, but may not say that there is none.
                if call.ok:
                    self.need(
                        "synced-files", text == call.tag if status == 0 else not note["refused"]
                        and "no such file" not in errors.lower(), "fsync confirmed", call.tag,
                        "but the", "original" if note["refused"] else "copied", "folder gave",
                        repr(text), errors, counts=note["struck"])
        for note in self.r.notes["saves"]:
            for call in self.r.apart[note["name"]].values():
                holds = {call.old: "old", call.new: "new"}.get(note["holds"].get(call.name),
                                                               "neither the old nor the new")
                self.need("failed-writes", holds == "new" or holds == "old" and not call.ok,
                          f"the save `{call.name}`", "succeeded," if call.ok else "failed,",
                          "and the file has", holds, "text", counts=note["free"] < call.size)

    def steering(self):
        for name, notes in grouped(
                self.r.notes["signalled"],
                lambda note: note["name"]).items() if self.r.explains("family") else ():
            sure, got = sum(note["status"] == 0 for note in notes), sum(
                name_of(who) == name for who, _ in self.r.marks["signal"])
            # One whose command failed may arrive late, and merge with the next.
            self.need("signals", 2 * sure - len(notes) <= got <= len(notes), name, "got", got, "of",
                      sure, "signals")
            self.checks["signals"] += sure - 1
        for note in self.r.notes["ps"] if self.r.is_complete else ():
            for name, state in note["states"].items():
                self.need("ended", state == "exited", "at the end", name, "is", state)
        for note in self.r.notes["checkpointed"]:
            for who, event in self.r.marks["woke"]:
                # It tells only of its first resume, which a move may have caused beforehand.
                if note["status"] == 0 and name_of(who) in note["names"] and not self.r.had_told(
                        who, "woke", note["since"]):
                    self.need(note["promise"], event["last"] >= note["since"] - 1, who,
                              "went back to", event["last"], "after", note)
        for note in self.r.notes["paused"]:
            for state in note["states"]:
                self.need("paused", state == "paused", "after a pause:", note["states"])
            for who in (who for who in self.r.events if name_of(who) in note["names"]):
                self.need("paused", not self.within(who, note["since"], note["t"]), who,
                          "ran while it was paused")
        for note in self.r.notes["drained"]:
            frames = [
                frame for frame in self.r.notes["frame"]
                if note["since"] + 1 < frame["t"] < note["t"]]
            for frame in frames:
                self.need("drains", frame["via"] != note["host"], frame["who"],
                          "ran on the drained", note["host"])
        for note in self.r.notes["old-key"]:
            self.need("keys", note["said"][0] != 0, "the retired key read a balance:",
                      note["said"][1])

    def upgrades(self):
        release = {who: event["release"] for who, event in self.r.marks["start"]}
        for name in (name for name in self.r.names if role_of(name) == "relay"):
            lives = self.r.lives(name)
            for old, new in pairs(lives):
                self.need("upgrades", release[old] < release[new], new, "runs release",
                          release[new], "after", release[old])
                self.need(
                    "upgrades", self.r.events[old][-1]["mono"] <= self.r.events[new][0]["mono"]
                    and self.r.times[old][-1] <= self.r.times[new][0], old, "ran on after", new,
                    "began, or the clock went back")
            for note in self.r.notes["upgraded"]:
                late = [
                    who for who in lives
                    if release[who] < note["release"] and self.r.times[who][-1] > note["t"]]
                self.need("upgrades", not late, late, "still ran after `upgrade` gave 0")
            for note in self.r.notes["upgrade-failed"]:
                self.need("upgrade-undone", note["said"][0] != 0,
                          "an upgrade to /bin/false gave 0:", note["said"][1])
                self.need(
                    "upgrade-undone",
                    any(self.r.times[who][0] < note["since"] and note["t"] -
                        3 < self.r.times[who][-1]
                        for who in lives), name, "did not carry on after a failed upgrade")

    def entries(self, note):
        """A ledger's entries, without any that opening the accounts made."""
        [opening] = [
            one["entries"]["entries"]
            for one in self.r.notes["opening"]
            if one["srv"] == note["srv"]]
        return note["entries"]["entries"][len(opening):]

    def ledgers(self):
        """Replays each ledger's entries, and compares every answer with the state at its entry."""
        typed = {note["tag"] for note in self.r.notes["clerk"]}
        for note in self.r.notes["entries"]:
            server, entries = note["srv"], self.entries(note)
            calls, memos = self.r.of("transfer", srv=server), [entry["memo"] for entry in entries]
            self.effects(server, [memo for memo in memos if memo not in typed], calls,
                         "once-transfers")
            for call in self.r.of("transfer", srv=server, at_point=True, open=True):
                self.need("upgrades", call.tag in memos, "the old program's last write was lost:",
                          call)
            self.in_order(server, memos, lambda call: (call.who, call.h))
            balances = defaultdict(lambda: 2000, bank=10**9)
            states, latest_ask = [dict(balances)], 0
            for entry in entries:
                balances[entry["from"]] -= entry["cents"]
                balances[entry["to"]] += entry["cents"]
                states.append(dict(balances))
                self.need("once-transfers", balances[entry["from"]] >= 0, server, "is overdrawn by",
                          entry, counts=False)
                if (call := self.by_tag.get(entry["memo"])) and call.ok:
                    # An outsider may pay into its payee's account, but not see the balance.
                    shown = -1 if call.who.startswith("outsider-") else balances[call.dst]
                    truth = [entry["id"], balances[call.src], shown]
                    self.need("results", call.val == truth and call.cents == entry["cents"], call,
                              "but", truth)
                    self.need("order", call.end >= latest_ask, call,
                              "returned before an earlier entry was asked for")
                if call:
                    latest_ask = max(latest_ask, call.t)
            self.reads(server, [self.by_tag.get(memo) for memo in memos], states)

    def reads(self, server, made, states):
        """A read or an overdraft must fit a state between its start and its end, in real time."""
        ends, starts = [call.end if call else math.inf
                        for call in made], [call.t if call else 0 for call in made]
        for i in range(len(made) - 2, -1, -1):
            ends[i] = min(ends[i], ends[i + 1])
        for i in range(1, len(made)):
            starts[i] = max(starts[i], starts[i - 1])
        for call in self.r.of("balance", srv=server, ok=True) + self.r.of(
                "transfer", srv=server, err="EDQUOT"):
            window = states[bisect.bisect(ends, call.t):bisect.bisect(starts, call.end) + 1]
            fits = (any(state.get(call.account, 2000) == call.val for state in window)
                    if call.ok else any(state.get(call.src, 2000) < call.cents for state in window))
            self.need("reads", fits, "no state of the ledger explains", call)

    def queues(self):
        replaced = [note["t"] for note in self.r.notes["replace"]] + [math.inf]
        later = {}  # What the same client did next with a message that it took.
        for calls in grouped(self.r.of("take", "ack", "drop"), lambda call: call.who).values():
            later.update(
                (first.tag, second) for first, second in pairs(calls) if second.op != "take")
        for note in self.r.notes["queue"]:
            where = dict(srv=note["srv"], q=note["q"])
            sent = {call.val: call for call in self.r.of("enqueue", ok=True, **where)}
            self.need("results",
                      len(sent) == len(self.r.of("enqueue", ok=True, **where)), where,
                      "gave an ID twice")
            self.in_order(where, [sent[number].tag for number in sorted(sent)])
            self.need("let-go", note["length"]["taken"] == 0, where,
                      "has messages on loan to nobody:", note["length"])
            aside = {message["id"]: message for message in note["aside"]}
            self.need("queues", len(aside) == note["length"].get("set_aside", 0), where, "lists",
                      len(aside), "messages as set aside, but counts", note["length"])
            takes = grouped(self.r.of("take", "dequeue", ok=True, **where),
                            lambda call: call.val[0])
            left = {message["id"]: message["body"] for message in note["left"]}
            for number, body in [call.val[:2]
                                 for calls in takes.values()
                                 for call in calls] + list(left.items()) + [
                                     (number, kept["body"]) for number, kept in aside.items()]:
                self.need("history", number in sent and sent[number].tag == body, where, "gave",
                          number, body, "which was not enqueued so")
            for number in sent:
                loans, removed, perhaps = [], 0, 0
                for take in takes[number]:
                    then, until = later.get(take.tag), math.inf
                    if take.op == "dequeue" or then and then.op == "ack" and then.ok:
                        removed += 1
                    elif len(take.val) == 3:  # A child that was killed.
                        until = take.val[2]
                    elif then and then.op == "drop":
                        until = then.t
                    elif take.who.startswith("victim"):
                        until, perhaps = take.end, perhaps + bool(then)
                        self.need("queues", replaced[0] < math.inf, "nothing ended", take)
                    loans.append((take.val[2] if len(take.val) == 3 else take.end, until, take.tag))
                for first, second in pairs(sorted(loans)):
                    self.need("queues", first[1] <= second[0], where, number,
                              "was with two at once:", first, second)
                removed += (number in left) + (number in aside)
                if number in aside:  # Only a victim can be ended before it tells what it took.
                    self.need("queues", loans or aside[number]["taker"] == "victim", where, number,
                              "was set aside, but nobody had taken it")
                self.need("queues", removed == 1 or removed == 0 and perhaps, where, number,
                          "was removed", removed, "times")
            if note["q"] == "fifo":
                self.oldest_first(where, [takes[number][0] for number in sorted(takes)
                                          if takes[number]])

    def removals_given_up(self, where, dequeues):
        """Each may hide one message from other processes, until its own next gets one."""
        return [
            SimpleNamespace(
                who=call.who, since=call.t,
                until=min((own.end for own in dequeues if own.who == call.who and own.t > call.t),
                          default=math.inf))
            for call in self.r.of("dequeue", err="ETIMEDOUT", **where)
            if "removal was given up" in call.why and call.took >= GIVEN_UP_AFTER]

    def oldest_first(self, where, dequeues):
        """`dequeues` are in the order of their messages. Whenever one was overtaken, a removal must
        have been hiding it."""
        removals, hidden = self.removals_given_up(where, dequeues), {}

        def assign(suspects, tried):
            """Finds a free removal among those, if need be by giving an earlier message another."""
            for number in suspects:
                if number not in tried:
                    tried.add(number)
                    if number not in hidden or assign(hidden[number], tried):
                        hidden[number] = suspects
                        return True
            return False

        newer = []
        for call in reversed(dequeues):
            spells = []  # For each time that it was hidden, the removals that may have done that.
            for other in itertools.takewhile(lambda other: other.end < call.t, newer):
                suspects = {
                    number
                    for number, removal in enumerate(removals)
                    if removal.who != other.who and removal.since <= other.end
                    and other.t <= removal.until}
                spells.append(spells.pop() & suspects if spells and spells[-1] & suspects
                              else suspects)
            self.need("order", all(assign(suspects, set()) for suspects in spells), where,
                      call.val[0], "was overtaken by a newer message")
            bisect.insort(newer, call, key=lambda other: other.end)

    def leases(self):
        for note in self.r.notes["entries"]:
            server = note["srv"]
            grants = sorted(self.r.of("acquire", srv=server, ok=True), key=lambda call: call.val)
            uses = grouped(self.r.of("transfer", "renew", "release", "held", srv=server),
                           lambda c: getattr(c, "token", 0))
            tokens = [
                call.token
                for entry in note["entries"]["entries"]
                if hasattr(call := self.by_tag.get(entry.get("memo")), "token")]
            for first, second in pairs(tokens):
                self.need("leases", first <= second, server, "accepted token", second, "after",
                          first)
            refused = sorted(self.r.of("acquire", srv=server, err="EAGAIN"),
                             key=lambda call: call.t)
            asked = [call.t for call in refused]
            for grant, successor in pairs(grants + [None]):
                calls = uses[grant.val]
                renewals = [grant] + [call for call in calls if call.op == "renew" and call.ok]
                release = next((call for call in calls if call.op == "release" and call.ok), None)
                exits = self.r.events[grant.who][-1]["t"]  # An exit releases it too.
                soonest = min(renewals[-1].t + grant.term, release.t if release else exits)
                latest = min(renewals[-1].end + grant.term + LEASE_SLACK,
                             release.end if release else math.inf)
                if successor:
                    self.need("leases", successor.val > grant.val and successor.end >= soonest,
                              f"granted {soonest - successor.end:.4f} s too soon:", successor,
                              "after", renewals[-1])
                    for call in refused[bisect.bisect(asked, latest):bisect.
                                        bisect(asked, successor.t)]:
                        if call.end < successor.t and self.calm(grant.t, call.end):
                            self.need("lease-term", False, "the lease outlived its term:",
                                      renewals[-1], call)
                ended = False
                for call in calls:
                    last = [renewal for renewal in renewals if renewal.n < call.n][-1]
                    if call.err == "ENOLCK":
                        ended = True
                        self.need("lease-term", call.end >= last.t + grant.term, "ended too soon:",
                                  last, call)
                    elif call.ok and call.val is not False:
                        self.need("leases", not ended
                                  and (not successor or call.t <= successor.end),
                                  "accepted or believed after its end:", call, "next holder:",
                                  successor)
                        if self.calm(last.t, call.t):
                            self.need("lease-term", call.t <= last.end + grant.term + LEASE_SLACK,
                                      "too long:", last, call)

    def locks(self):
        for name in ("flock", "lockf"):
            text, calls = self.r.files[name], self.r.of("locked", file=name)
            for call in calls:
                if call.ok:
                    self.need("locks", text.startswith(call.tag + "\n", call.val), name,
                              "lost the write of", call)
            self.effects(name, re.findall(r"locker-\d\.\w{6}:\d+:\w{10}(?=\n)", text), calls,
                         "locks", maybe=lambda _: True)
        for note in self.r.notes["bank"]:
            self.need("locks", note["state"] == "ok", "the SQLite file is damaged:", note["state"])
            self.need("locks", [n for n, _ in note["rows"]] == list(range(len(note["rows"]))),
                      "SQLite's rows are out of step")
            self.effects("bank.db", [tag for _, tag in note["rows"]], self.r.of("sql"), "locks")
        for note in self.r.notes["lapsers"]:
            self.need("refusals", True, counts=False)
            for promise, what in lapsers.violations(note):
                self.need(promise, False, what)

    def appends(self):
        for name in ("log0", "log1", "log2", "spawned"):
            text = self.r.files[name]
            lines = [line.partition(" ") for line in text.split("\n")[:-1]]
            self.need("once-files", text.endswith("\n") or not text, name, "ends in a torn write")
            for tag, _, pad in lines:
                if tag in self.by_tag:
                    self.need("once-files", pad == "x" * self.by_tag[tag].pad, name,
                              "has a torn write", tag)
            self.effects(name, [line[0] for line in lines], self.r.of("append", "spawn",
                                                                      file=name), "once-files",
                         sure=lambda call: call.ok and (call.op == "append" or call.val == 0),
                         maybe=lambda call: call.ok)
            self.in_order(name, [line[0] for line in lines])
            for call in self.r.of("tail", file=name, ok=True):
                start, size, seen = call.val
                self.need("history",
                          digest(text[start:start + size]) == seen, name,
                          "no longer holds what was read:", call)

    def names(self):
        files = self.r.files
        for name, calls in grouped(self.r.of("claim"), lambda call: call.name).items():
            winners = [call.tag for call in calls if call.ok]
            if winners or not any(call.err == "ENOSPC" for call in calls):
                self.need("once-names", winners == [files.get(f"claims/{name}")], "O_EXCL", name,
                          "was won by", winners)
        moves, name = grouped(self.r.of("pass", ok=True), lambda call: call.old), "first"
        while calls := moves.pop(name, None):
            self.need("once-names", len(calls) == 1, "the baton was renamed twice from", name)
            name = calls[0].tag
        self.need(
            "once-names", not moves
            and [path for path in files if path.startswith("baton/")] == [f"baton/{name}"],
            "the baton's renames form no single chain, which ends at", name)
        published = sorted(self.r.of("publish", ok=True), key=lambda call: call.end)
        ends = [call.end for call in published]
        for call in self.r.of("news", ok=True):
            tags, count = call.val
            source = self.by_tag.get(tags[0]) if tags else None
            if tags and self.need("history", source and source.ok and len(tags) == 1
                                  and count == 200, "read", call):
                newest = bisect.bisect(ends, call.t) - 1
                self.need("reads", newest < 0 or published[newest].t <= source.end, "a stale read:",
                          call)

    def staleness(self):
        for calls in grouped(self.r.of("count"), lambda call: (call.who, call.handle)).values():
            count, stale = 0, False
            for call in calls:
                if call.ok:
                    count += 1
                    self.need("stale-handles", not stale and call.val == count, "wanted",
                              "ESTALE" if stale else count, call, counts=False)
                elif not stale:
                    stale = True
                    self.need("stale-handles", "rebind" in self.faults_during(call.t, call.end, 5),
                              "stale with no cause:", call)

    def streams(self):
        written = grouped(
            self.r.of("journal") + self.r.of("print"), lambda call: (name_of(call.who), call.op))
        for note in self.r.notes["streams"]:
            name, journalled = note["name"], written[note["name"], "journal"]
            printed = "".join(f"{call.tag}\n" for call in sorted(
                written[name, "print"], key=lambda call: (self.r.times[call.who][0], call.n)))
            if role_of(name) == "chatty":
                if name not in self.r.unfinished:
                    self.retention(note, printed, "".join(f"{call.tag}\n" for call in journalled))
                continue
            tags = note["journal"].split("\n")[:-1]
            self.effects(f"{name}'s journal", tags, journalled, "journals")
            self.in_order(f"{name}'s journal", tags, promise="journals")
            for call in journalled:
                if call.ok:
                    self.need("journals", note["journal"].endswith(call.tag + "\n", 0, call.val),
                              "misplaced:", call, counts=False)
            for first, second in pairs([self.by_tag[tag] for tag in tags if tag in self.by_tag]):
                if first.who != second.who:
                    self.need("ended" if name == "victim" else "upgrades",
                              self.r.times[first.who][0] < self.r.times[second.who][0],
                              "a replaced program wrote later:", first, second)
            if name != "victim" and name not in self.r.unfinished:
                self.need("output", note["output"] == printed, name,
                          "printed other bytes than `logs` has")
                self.checks["output"] += printed.count("\n")
            self.need("output", note["output"].startswith(note["shown"]), name,
                      "took back what `logs -f` showed")
            self.need("progress", not note["errors"], name, "said", note["errors"][-400:],
                      counts=False)

    def retention(self, note, printed, journalled):
        limit, listed = self.r.notes["run"][0]["kept_bytes"], json.loads(note["listed"])
        for what, written, kept, extra in (("output", printed, note["output"], 4),
                                           ("journal", journalled, note["journal"], 0)):
            self.need("retention", f"\n{written}".endswith(f"\n{kept}"), "what is kept of the",
                      what, "is not its last whole writes", counts=kept != written)
            self.need(
                "retention",
                min(limit, len(written)) - 40 <= len(kept) + extra * kept.count("\n") <= 4 * limit,
                len(kept), "bytes of", what, "are kept, with a limit of", limit,
                counts=kept != written)
        self.need("retention",
                  [listed["start"],
                   listed["end"]] == [len(journalled) - len(note["journal"]),
                                      len(journalled)], "the journal's offsets have shifted:",
                  listed, counts=False)
        self.need("retention", note["output"] == printed or note["errors"],
                  "`logs` did not say that the start is gone", counts=False)

    def typing(self):
        for note in self.r.notes["typed"]:
            typed = "".join(f"line {i}\n" for i in range(note["lines"]))
            read = "".join(event["data"]
                           for who, event in self.r.marks["input"]
                           if name_of(who) == note["name"])
            self.need("input", note["status"] == 0, note["name"], "`run` ended with",
                      note["status"])
            self.need("input", read == typed, note["name"], "read", len(read), "bytes of",
                      len(typed))
            self.need("output", note["shown"] == typed, note["name"], "showed", len(note["shown"]),
                      "of", len(typed))
            self.checks["input"] += note["lines"]

    def clerk(self):
        memos = Counter(entry["memo"]
                        for note in self.r.notes["entries"]
                        for entry in self.entries(note))
        for note in self.r.notes["clerk"]:
            text = self.r.files.get(f"puts/{note['tag']}")
            found = memos[note["tag"]] if note["op"] == "transfer" else {
                None: 0, f"{note['tag']}\n" * 500: 1}.get(text, "torn")
            self.need("command-writes", found == 1 or found == 0 and note["status"] != 0, found,
                      "effects of", note)


def spoil_one(record, judge, promise, spoil):
    """In a child: 0 if that spoiled record shows a new violation, 1 if not, and 2 if the record has
    nothing to spoil so."""
    try:
        spoil(record)
    except (StopIteration, LookupError):
        return 2
    steps = [step for step in judge.applicable_steps() if step in judge.steps[promise]]
    return int(not any(
        set(Judge(record).run([step]).broken[promise]) - set(judge.broken[promise])
        for step in steps))


def judge_site(folder):
    with open(folder / "record.jsonl") as lines:
        record = Record(json.loads(line) for line in lines if line.endswith("\n"))
    judge, notes = Judge(record).run(), record.notes
    resumes = sum(second["t"] - first["t"] - second["mono"] + first["mono"] > 0.1
                  for events in record.events.values()
                  for first, second in pairs(events))
    for promise in NEED_A_RESUME * (not resumes and not notes["traced"]):
        judge.checks[promise] = 0
    results, children = {}, {}
    spoilers = (TRACED_SPOILERS if notes["traced"] else ORDERS_SPOILERS if notes["orders"]
                else SPOILERS)
    for name in [name for name, (promise, _) in spoilers.items() if judge.checks[promise]
                 ] + [None] * 4:
        if children and (len(children) == 4 or not name):
            child, status = os.wait()
            results[children.pop(child)] = os.waitstatus_to_exitcode(status)
        if name and (child := os.fork()) == 0:  # It spoils its own copy.
            try:
                os._exit(spoil_one(record, judge, *spoilers[name]))
            finally:
                os._exit(1)
        elif name:
            children[child] = name
    doubt = ("the check itself broke off"
             if not notes["end"] else "its final data could not be read" if not notes["collected"]
             else f"what {' '.join(record.unfinished[:5])} last did is not known"
             if record.unfinished else "; ".join(judge.failures))
    traced_calls = {event["stamp"] for note in notes["traced"] for life in note["record"]["lives"]
                    for event in life if "op" in event}
    requests = sum(len(note["record"]["exchanges"]) for note in notes["orders"])
    return SimpleNamespace(
        is_traced=bool(notes["traced"] or notes["orders"]),
        name=folder.name, checks=judge.checks, broken=dict(judge.broken), spoiled=results,
        doubt=doubt, counts=Counter(calls=len(record.calls) + len(traced_calls) + requests,
                                    resumes=resumes,
                                    cuts=len(notes["boot"]), lost=sum(note["lost"]
                                                                      for note in notes["boot"]),
                                    hiccups=len(notes["hiccup"])),
        faults=Counter(note["name"] for note in notes["fault"] if note["name"] != "rescue"))


def main(out):
    gc.disable()
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        sites = pool.map(judge_site, sorted(out.glob("site-*"), reverse=True), 1)[::-1]

    def total(field):
        return sum((getattr(site, field) for site in sites), Counter())

    checks, counts, faults, verdicts = total("checks"), total("counts"), total("faults"), Counter()
    doubts = [f"{site.name}: {site.doubt}" for site in sites if site.doubt]
    doubts += [
        f"tests/check/promises.md lacks {promise}" for site in sites
        for promise in {*site.checks, *site.broken} - set(PROMISES)]
    caught = {name for site in sites for name, status in site.spoiled.items() if status == 0}
    missed = {
        name
        for site in sites
        for name, status in site.spoiled.items()
        if status not in (0, 2)} - caught
    doubts += [f"the judge missed this spoiled record: {name}" for name in sorted(missed)]
    for promise, number in PROMISES.items():
        reports = [
            f"{site.name}: {report}" for site in sites for report in site.broken.get(promise, [])]
        verdict = "BROKEN" if reports else "held" if checks[promise] else "not exercised"
        detail = {
            "BROKEN": f"{len(reports)} of {max(checks[promise], len(reports))} events. "
            f"First at {''.join(reports[:1])}", "held":
            f"{checks[promise]} events"}.get(verdict, "")
        print(f"{number:3} {promise:20} {verdict}{': ' * bool(detail)}{' '.join(detail.split())}")
        verdicts[verdict] += 1
        needs_proof = promise in ONLY_TRACED or any(
            site.checks[promise] for site in sites if not site.is_traced)
        if verdict == "held" and needs_proof and not any(
                (SPOILERS | TRACED_SPOILERS | ORDERS_SPOILERS)[name][0] == promise
                for name in caught):
            doubts.append(f"no spoiled record tested the check of {promise}")
    (out /
     "violations").write_text("".join(f"{promise} at {site.name}: {report}\n" for site in sites
                                      for promise, reports in site.broken.items()
                                      for report in reports))
    plan = json.loads((out / "plan.json").read_text())
    if plan["whole"] and verdicts["not exercised"]:
        doubts.append("a run of every kind should exercise every promise")
    if unturned := [kind for kind in plan["kinds"] if not faults[kind]]:
        doubts.append("no time was left for " + " ".join(unturned))
    for doubt in doubts:
        print("INCONCLUSIVE:", doubt)
    print(f"{len(sites)} sites, {counts['calls']} calls, "
          f"{faults.total()} faults of {len(faults)} kinds, "
          f"{counts['resumes']} outages of a "
          f"process, {counts['lost']} of {counts['cuts']} power cuts lost an unsynced probe, "
          f"{counts['hiccups']} stalls of this "
          f"machine, {len(caught)} of {len(caught | missed)} spoiled records caught")
    print(f"{verdicts['held']} promises held, {verdicts['BROKEN']} BROKEN, "
          f"{verdicts['not exercised']} not exercised")
    return 1 if verdicts["BROKEN"] else 2 if doubts else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
