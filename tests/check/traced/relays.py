"""Starts the relays, follows their output, and reads what their limits have left."""

import contextlib
import json
import time

# The last two have limits, and the odd ones are parallel.
NAMES = ["r0", "r1", "r2", "r3"]
FIRST_LIMITS = {"keep_output_bytes": 32 << 10, "keep_journal_bytes": 32 << 10,
                "keep_output_s": None, "keep_journal_s": None}
OPTIONS = {"keep_output_bytes": "--keep-output={}", "keep_journal_bytes": "--keep-journals={}",
           "keep_output_s": "--keep-output-for={}s", "keep_journal_s": "--keep-journals-for={}s"}


def options_for(limits):
    return [OPTIONS[key].format(value) if value else OPTIONS[key].split("{")[0] + "all"
            for key, value in limits.items()]


class Relays:
    def __init__(self, load):
        self.load, self.world = load, load.world
        self.runs = {}
        self.followers = {}
        self.limits = dict.fromkeys(NAMES[2:], FIRST_LIMITS)

    def command(self, fails):
        return [*self.load.program("relay"), fails]

    @contextlib.contextmanager
    def changing_limits(self, name, limits):
        change = {"name": name, "start": time.time(), "limits": limits}
        yield options_for(limits)
        self.limits[name] = limits
        self.load.record["limits"].append({**change, "end": time.time()})

    def launch(self, name, *options):
        options += ("--env", f"CLIENT={name}", "--env", "RELEASE=0")
        if NAMES.index(name) % 2:
            options += ("--parallel=2",)
        with (self.changing_limits(name, self.limits[name]) if name in self.limits
              else contextlib.nullcontext([])) as kept:
            self.runs[name] = self.load.start(name, [*options, *kept], self.command("never"))
        with (self.load.folder / f"{name}.out").open("w") as out:
            with (self.load.folder / f"{name}.err").open("w") as err:
                self.followers[name] = self.load.spawn("logs", "-f", name, stdout=out, stderr=err)

    def sample(self, name, **more):
        """Gives whether all could be read."""
        sample = {"name": name, "run": self.runs[name], "start": time.time(), **more}
        folder = self.load.folder / "saved"
        results = [self.world.attempt(*words) for words in (
            ["retain", name, "--json"], ["logs", name], ["journal", name, "log", "--into", folder])]
        if any(result.status for result in results):
            return False
        shown, logs, journal = results
        self.load.record["kept"].append({
            **sample, "end": time.time(), "shown": json.loads(shown.output)["processes"][0],
            "output": logs.output, "errors": logs.errors,
            "offset": json.loads(journal.output)["start"],
            "journal": (folder / name / "log").read_text()})
        return True

    def finish(self, name):
        """Once it has ended."""
        status = self.world.attempt("wait", name).status
        follower = self.followers[name]
        self.load.until(lambda: follower.poll() is not None, f"`logs -f {name}` to end")
        self.load.until(lambda: self.sample(name, is_last=True), f"the streams of {name}")
        self.load.record["relays"].append({
            "name": name, "run": self.runs[name], "status": status, "end": time.time(),
            "follower": follower.returncode,
            "output": (self.load.folder / f"{name}.out").read_text(),
            "errors": (self.load.folder / f"{name}.err").read_text()})

    def await_limits(self, name):
        """Of an ended relay, an age leaves nothing, and a size at most half as much again."""
        def is_within():
            shown = self.world.json("retain", name)["processes"][0]
            limits = self.limits[name]
            return all(shown[f"{kind}_bytes"] <= (0 if limits[f"keep_{kind}_s"]
                                                  else 1.5 * limits[f"keep_{kind}_bytes"])
                       for kind in ("output", "journal"))
        self.load.until(is_within, f"{name} to come within its limits")

    def stop_following(self):
        for follower in self.followers.values():
            follower.kill()
            follower.wait()
