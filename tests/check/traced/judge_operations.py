"""The promises of upgrades, retention, drains, keys and new releases.

A relay's *lineage* is the programs that have had its name, each up to the baton that the next one
found. All that the relay has done to the outside must lie on it.
"""

from collections import Counter
from itertools import accumulate, pairwise

from .judge import PROMISES, UNKNOWN
from .judge_mishaps import MishapsJudge

# What a write to the output counts for, besides its bytes.
FRAME_BYTES = 4
PARCEL_BYTES = 6000


def line_of(stamp, size):
    return (stamp * size)[:size] + "\n"


def launch_of(event):
    return event["run"].split("+")[0]


def release_of(event):
    return int(event["run"].split("+")[1])


class OperationsJudge(MishapsJudge):
    def __init__(self, record):
        super().__init__(record)
        self.lineages = {relay["name"]: self.lineage_of(relay["run"]) for relay in record["relays"]}

    def lineage_of(self, run):
        ends = [event for event in self.events.values()
                if event.get("mark") == "end" and launch_of(event) == run]
        chains, last = [], ends[-1] if ends else None
        while last and len(chains) < len(self.record["lives"]):
            chains.insert(0, self.chain_to(last))
            last = self.events.get(chains[0][0].get("found", [None])[0])
        return chains

    def writes(self, name, *ops, run=None):
        return [event for chain in self.lineages[name] for event in chain
                if event.get("op") in ops and run in (None, launch_of(event))]

    def operations(self, command):
        return [entry for entry in self.record["operations"] if entry["command"] == command]

    def check_lineages(self):
        on_lineage = {event["stamp"]: event for chains in self.lineages.values()
                      for chain in chains for event in chain if event["thread"] != "side"}
        for event in self.exposed():
            is_relay = "+" in event["run"] and event["thread"] != "side"
            if is_relay and event["stamp"] not in on_lineage:
                yield "upgrades", f"a program made a change past its point: {event}"
        for stamp, event in on_lineage.items():
            if event.get("op") in PROMISES.keys() - UNKNOWN and not self.effects[stamp]:
                yield "upgrades", f"a write from before a point is missing: {event}"
        for name, chains in self.lineages.items():
            if not chains or chains[0][0]["found"][0] or release_of(chains[0][0]):
                yield "upgrades", f"{name} has no lineage from its first start to its end"
            for old, new in pairwise(chains):
                yield from self.bad_handover(name, old, new)

    def check_turns(self):
        """No thread of an old program pays after a later program has."""
        turns = {chain[0]["run"]: (name, turn) for name, chains in self.lineages.items()
                 for turn, chain in enumerate(chains)}
        latest = Counter()
        for ask in filter(None, map(self.events.get, self.places["transfer"])):
            if "+" in ask["run"]:
                name, turn = turns.get(ask["run"], (None, -1))
                if turn < latest[name]:
                    yield "upgrades", f"a program paid out of its turn: {ask}"
                latest[name] = max(latest[name], turn)

    def bad_handover(self, name, old, new):
        start, baton = new[0], old[-1]
        _, in_journal, end = start["found"]
        writes = self.writes(name, "log", "baton")
        written = sum(write["size"] + 1 for write in writes[:writes.index(baton) + 1])
        may_be_gone = any(change["name"] == name and change["limits"]["keep_journal_s"]
                          and change["start"] < start["at"] for change in self.record["limits"])
        if end != written or in_journal not in [baton["stamp"]] + ["ERANGE"] * may_be_gone:
            yield "upgrades", f"the journal should end at {written}, with the baton: {start}"
        if start["has_tmp"] or start["fails"] == "early":
            yield "upgrades", f"it kept /tmp, or should have been taken back: {start}"
        if launch_of(start) == launch_of(baton):
            if start["clock"] < baton["clock"]:
                yield "clock", f"an upgrade set the clock back: {start}"
            if release_of(start) <= release_of(baton) or old[0]["fails"] != "never":
                yield "upgrades", f"{start['run']} may not follow {baton['run']}"
        elif old[0]["fails"] != "late":
            yield "upgrades", f"{baton['run']} ended, and did not carry on"

    def check_parcels(self):
        """Each is taken whole, by the round that posted it, and again by a new program."""
        for chains in self.lineages.values():
            posted = None
            for event in (event for chain in chains for event in chain):
                op = self.events.get(event.get("answers"), {}).get("op")
                if event.get("op") == "post":
                    posted = line_of(event["stamp"], PARCEL_BYTES)
                if op in ("collect", "inherit") and event.get("value") != posted:
                    yield "queues", f"it should have had the parcel {posted[:16]}: {event}"[:300]

    def check_upgrade_commands(self):
        for entry in self.operations("upgrade"):
            status, _, errors = entry["tries"][-1]
            gave_up = "--timeout" in entry["words"] and "reached no upgrade point" in errors
            wanted = int(entry["fails"] != "never" or "paused" in entry or gave_up)
            if status != wanted:
                yield "upgrades", f"it should have exited with {wanted}: {entry}"
            if entry.get("is_amid_a_job") and not (gave_up and "message" in errors):
                yield "upgrades", f"it should have given up, and named the job in hand: {entry}"
            for name in entry["names"]:
                chains = self.lineages[name]
                is_due = entry["fails"] != "early" and name != entry.get("paused") and not gave_up
                ran = [chain for chain in chains if release_of(chain[0]) == entry["release"]]
                late = [chain for chain in chains if release_of(chain[0]) < entry["release"]
                        and launch_of(chain[0]) in {launch_of(one[0]) for one in ran}
                        and chain[-1]["at"] > entry["end"]]
                if late or (ran and not is_due) or (is_due and not ran):
                    yield "upgrades", f"{name} ran the wrong release after {entry}"
        for relay in self.record["relays"]:
            starts = [chain[0] for chain in self.lineages[relay["name"]]
                      if launch_of(chain[0]) == relay["run"]]
            if not starts or relay["status"] != (5 if starts[-1]["fails"] == "late" else 0):
                yield "upgrades", f"{relay['run']} ended with {relay['status']}"

    def check_followers(self):
        """`logs -f` shows each write once and in order, and says so if it has missed any."""
        for relay in self.record["relays"]:
            lines = [line_of(say["stamp"], say["size"])
                     for say in self.writes(relay["name"], "say", run=relay["run"])]
            shown, rest = relay["output"].splitlines(keepends=True), iter(lines)
            may_skip = "output is gone" in relay["errors"] and self.limits_until(relay)
            if shown != lines and not (may_skip and all(line in rest for line in shown)):
                yield "output", (f"`logs -f` of {relay['run']} showed {len(shown)} of {len(lines)} "
                                 f"writes, and ended with {relay['errors'][-200:]!r}")

    def limits_until(self, sample):
        """Each of the relay's limits so far, and the last time at which it can have applied."""
        changes = [change for change in self.record["limits"]
                   if change["name"] == sample["name"] and change["start"] < sample["end"]]
        ends = [change["end"] for change in changes[1:]] + [sample["end"]]
        return [(change["limits"], end) for change, end in zip(changes, ends)]

    def check_retention(self):
        for sample in self.record["kept"]:
            periods = self.limits_until(sample)
            wanted = periods[-1][0] if periods else {"keep_output_bytes": None}
            if not wanted.items() <= sample["shown"].items():
                yield "retention", f"the limits {wanted} were lost: {sample['shown']}"
            yield from self.bad_remains(sample, "journal", [
                write for write in self.writes(sample["name"], "log", "baton")
                if write["at"] < sample["end"]])
            yield from self.bad_remains(sample, "output",
                                        self.writes(sample["name"], "say", run=sample["run"]))

    def bad_remains(self, sample, kind, writes):
        """What is left is whole writes in their places, and what is gone was allowed to go."""
        where = f"the {kind} of {sample['run']} at {sample['end']}"
        promise = "retention" if self.limits_until(sample) else PROMISES[
            "journal" if kind == "journal" else "print"]
        lines = sample[kind].splitlines(keepends=True)
        places = {write["stamp"]: place for place, write in enumerate(writes)}
        ends = list(accumulate((write["size"] + 1 for write in writes), initial=0))
        if kind == "journal":
            first = ends.index(sample["offset"]) if sample["offset"] in ends else None
        elif "some of its output is gone" in sample["errors"]:
            return
        elif lines:
            first = places.get(lines[0][:16])
        else:
            # A write has reached the stream once the next round has been acknowledged.
            first = len(writes) if sample.get("is_last") else max(0, sum(
                write["at"] < sample["start"] for write in writes) - 2)
        if first is None or lines != [line_of(write["stamp"], write["size"])
                                      for write in writes[first:first + len(lines)]]:
            yield promise, f"{where} is not whole writes, in their places"
        elif sample.get("is_last") and first + len(lines) != len(writes):
            yield promise, f"{where} lacks its end"
        elif first and not self.may_drop(sample, kind, writes[first - 1], writes[first:]):
            yield promise, f"{where} has lost {writes[first - 1]}"
        elif first and lines and kind == "output" and "output is gone" not in sample["errors"]:
            yield promise, f"{where} was cut, and its reader was not told"

    def may_drop(self, sample, kind, write, later):
        for limits, end in self.limits_until(sample):
            sizes = [one["size"] + 1 for one in later if one["at"] < end]
            if kind == "output":
                sizes += [len(line) + 1 for line in sample["errors"].splitlines()
                          if not line.startswith("perdure: ")]
            after = sum(sizes) + len(sizes) * FRAME_BYTES * (kind == "output")
            age_s = limits[f"keep_{kind}_s"]
            if after >= limits[f"keep_{kind}_bytes"] or (age_s and end - write["at"] >= age_s):
                return True
        return False

    def check_drains(self):
        for vacancy in self.record["vacancies"]:
            if vacancy["shown"] != [vacancy["node"]]:
                yield "drains", f"status did not show the drain: {vacancy}"
            there = [event for event in self.events.values() if event["node"] == vacancy["node"]
                     and event["stamp"] in self.kept and not event["late"]
                     and vacancy["start"] < event["at"] < vacancy["end"]]
            if there:
                yield "drains", f"a process ran on a drained node: {vacancy} {there[0]}"
        carried_on = {event["after"] for event in self.events.values()}
        for entry in (entry for entry in self.operations("drain") if "calm" in entry):
            for last in (life[-1] for life in self.record["lives"]):
                was_moved = (last["node"] == entry["calm"]
                             and entry["start"] < last["at"] < entry["end"])
                if was_moved and last["stamp"] not in carried_on:
                    yield "drains", f"a move has lost the work up to {last}"

    def check_keys(self):
        for rotation in self.record["rotations"]:
            if any(rotation["before"]) or not all(rotation["after"]):
                yield "keys", f"the old key must work before a rotation, and not after: {rotation}"
            in_use = rotation["held"][0][0]
            if any(held[0] != in_use or any(held[1:]) for held in rotation["held"]):
                yield "keys", f"the parts do not hold just one key: {rotation}"

    def check_releases(self):
        for replacement in self.record["replacements"]:
            if set(replacement["running"]) != {replacement["installed"]}:
                yield "releases", f"a part runs another release: {replacement}"

    def exercised(self):
        return super().exercised() + Counter({
            "upgrades": sum(len(chains) - 1 for chains in self.lineages.values()),
            "retention": sum(sample["offset"] > 0 for sample in self.record["kept"]),
            "drains": len(self.record["vacancies"]), "keys": len(self.record["rotations"]),
            "releases": len(self.record["replacements"])})
