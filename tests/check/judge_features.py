"""The judge's steps for the kinds of features.py."""

import json
import signal

# Whether the time of day, and the monotonic clock, count an outage.
CLOCK_MODES = dict(suspend=dict(t=True, mono=False), paused=dict(t=False, mono=False),
                   wall=dict(t=True, mono=True))
CLOCK_SLACK = 0.1


class FeatureSteps:

    def restarts(self):
        found = {who: event["found"] for who, event in self.r.marks["run"]}
        for note in self.r.notes["restarted"]:
            lives = self.r.lives(note["name"])
            self.need("restarts", len(lives) == note["limit"] + 1 and note["journal"] == lives
                      and note["status"] in (3, 139), "it ran as", lives, "but", note)
            for count, who in enumerate(lives, 1):
                self.need("restarts", found.get(who) == lives[:count], who, "found", found.get(who),
                          "in its journal")

    def published_ports(self):
        for note in self.r.notes["published"]:
            told, lives = {}, self.r.lives(note["name"])
            for event in (event for who, event in self.r.marks["told"] if who in lives):
                told.setdefault(event["request"], []).append(event["reply"])
            for request in {*told, *note["replies"]}:
                replies, seen = told.get(request, []), note["replies"].get(request)
                self.need("published-ports", len(replies) == 1 and seen in (None, *replies),
                          "a caller got", seen, "but", note["name"], "remembers", replies)

    def proxied(self):
        for note in self.r.notes["proxied"]:
            calls = [call for who in self.r.lives(note["name"])
                     for call in self.r.of("commit", who=who)]
            self.effects("PostgreSQL", note["rows"], calls, "proxy")
            for count, call in enumerate(calls):
                self.need("proxy", call.ok and call.val == count, "it had made", count, "rows:",
                          call, counts=False)

    def mapped_files(self):
        for note in self.r.notes["overwritten-private"]:
            self.need("mappings", note["status"] == 0 and note["zeros"] == 20 << 20,
                      "a private mapping kept a write out:", note, counts=False)
        for note in self.r.notes["overwritten-shared"]:
            self.need("mapping-guard", note["status"] == 1 and "Text file busy" in note["errors"]
                      and not note["zeros"], "a write under a shared mapping gave", note)
        for note in self.r.notes["host-rewrote"]:
            self.need("mapping-guard",
                      note["status"] == 128 + signal.SIGBUS and note["read"] == ["old"],
                      "after the host's write, a shared mapping gave", note)

    def viewers(self):
        for note in self.r.notes["viewer"]:
            status, output, errors = note["said"]
            self.need("viewers", status > 0 and not output and "can only look" in errors,
                      f"a viewer's `{note['words']}` gave", note["said"])

    def clock_modes(self):
        for note in self.r.notes["clock-mode"]:
            first = {}
            for frame in self.r.notes["small-frame"]:
                for _, _, body in frame["events"] * frame["who"].startswith(note["name"]):
                    event = json.loads(body)
                    first.setdefault(event.get("stage"), event)
            least, most = note["after"][0] - note["before"][1], note["after"][1] - note["before"][0]
            for clock, counts_it in CLOCK_MODES[note["mode"]].items():
                low, high = (least, most) if counts_it else (0, most - note["dark_s"])
                passed = first[3][clock] - first[2][clock]
                self.need("clock-modes", low - CLOCK_SLACK <= passed <= high + CLOCK_SLACK,
                          f"`{clock}` gained {passed:.2f} s, not {low:.2f} to {high:.2f}:", note)

    def books(self):
        for note in self.r.notes["books"]:
            promise, name, memory = note["promise"], note["name"], note["places"]["memory"]
            for place, tags in note["places"].items():
                self.need(promise, tags == memory, name, "remembers", len(memory),
                          f"writes, and its {place} has", len(tags), "which differ in",
                          sorted({*tags} ^ {*memory})[:5], counts=False)
            for call in self.r.apart[name].values():
                if call.ok and call.heard < note["since"]:
                    self.need(promise, call.tag in memory, "a confirmed write is lost:", call)
