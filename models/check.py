#!/usr/bin/python3
"""Runs the Spin searches in checks.toml. docs/design/verification.md describes them."""

import argparse
import concurrent.futures
import dataclasses
import fnmatch
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
MEMORY_MIB = 1024
DEEP_MEMORY_MIB = 15_000


@dataclasses.dataclass(frozen=True)
class Search:
    name: str
    model: Path
    bounds: str
    deep: bool
    without: str | None = None
    # The property that must fail once the rule is removed.
    breaks: str | None = None

    def defines(self) -> list[str]:
        names = self.bounds.split()
        if self.without:
            names += [f"WITHOUT={self.without}", f"ONLY={self.breaks}"]
        return [f"-D{name}" for name in names]


def rules_of(model: Path) -> set[str]:
    listing = re.search(r"mtype = \{(.*?)\};", model.read_text(), re.DOTALL)
    assert listing, f"{model} lists no rules"
    return set(re.findall(r"^  (\w+)", listing[1], re.MULTILINE)) - {"nothing"}


def load_searches() -> list[Search]:
    searches = []
    for stem, tables in tomllib.loads((FOLDER / "checks.toml").read_text()).items():
        model = FOLDER / f"{stem}.pml"
        untried = rules_of(model)
        for title, table in tables.items():
            whole = Search(f"{stem}.{title}", model, table["bounds"], table.get("deep", False))
            searches.append(whole)
            for rule, breaks in table.get("without", {}).items():
                name = f"{whole.name}.without_{rule}"
                searches.append(dataclasses.replace(whole, name=name, without=rule, breaks=breaks))
                untried.discard(rule)
        if untried:
            sys.exit(f"checks.toml never removes these rules of {model.name}: {sorted(untried)}")
    return searches


def run(command: list[str], folder: str) -> str:
    done = subprocess.run(command, cwd=folder, text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} failed:\n{done.stdout}")
    return done.stdout


def explore(search: Search, trail: bool) -> str:
    """Builds the verifier, and returns what it prints."""
    defines = search.defines() + (["-DUNSORTED"] if trail else [])
    # A counterexample comes early, and optimizing would take longer than finding it.
    level = "-O2" if search.deep else "-O0" if search.without else "-O1"
    # Whole states are stored: Spin's hash compaction silently merges some of these.
    options = [level, "-w", "-DSAFETY", "-DNOREDUCE",
               f"-DMEMLIM={DEEP_MEMORY_MIB if search.deep or trail else MEMORY_MIB}"]
    with tempfile.TemporaryDirectory() as folder:
        run(["spin", *defines, "-a", str(search.model)], folder)
        run(["gcc", *options, "-o", "pan", "pan.c"], folder)
        output = run(["./pan", "-n", "-w25" if search.deep else "-w23"], folder)
        if trail and "assertion violated" in output:
            steps = run(["./pan", "-S", f"{search.model.name}.trail"], folder)
            print(steps.partition("pan:")[0], end="")
        return output


def judge(search: Search, output: str) -> tuple[bool, str]:
    states = re.search(r"([\d.e+]+) states, stored", output)
    failure = re.search(r"^pan:1: (?:assertion violated )?(.*?)(?: \(at depth \d+\))?$", output,
                        re.MULTILINE)
    if failure and states:
        return failure[1] == search.breaks, f"breaks {failure[1]}"
    if not states or re.search("Search not completed|too small|MEMLIM", output):
        return False, f"the search was cut short:\n{output[-2000:]}"
    return search.breaks is None, f"nothing wrong in {float(states[1]):,.0f} states"


def check(search: Search, trail: bool) -> bool:
    try:
        passed, finding = judge(search, explore(search, trail))
    except (RuntimeError, FileNotFoundError) as error:
        passed, finding = False, str(error)
    if not passed and search.breaks:
        finding += f", but it should break {search.breaks}"
    print(f"{'ok  ' if passed else 'FAIL'} {search.name}: {finding}", flush=True)
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="GLOB",
                        help="of the searches to run; all by default")
    # They search with wider bounds, and are off for their time and memory. Run them after a change
    # to a model or its protocol. journal/models.md says what the searches have found.
    parser.add_argument("--deep", action="store_true",
                        help=f"run the deep searches, with up to {DEEP_MEMORY_MIB} MiB each")
    parser.add_argument("--jobs", type=int, help="searches at a time")
    parser.add_argument("--list", action="store_true", help="only print their names")
    parser.add_argument("--trail", action="store_true", help="print the counterexample")
    arguments = parser.parse_args()

    searches = [search for search in load_searches() if search.deep == arguments.deep and
                any(fnmatch.fnmatchcase(search.name, glob) for glob in arguments.patterns)]
    if not searches:
        parser.error("no search has such a name; --list shows them")
    if arguments.list:
        print("\n".join(search.name for search in searches))
        return 0
    jobs = arguments.jobs or (1 if arguments.deep else min(8, len(os.sched_getaffinity(0))))
    with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
        results = list(pool.map(lambda search: check(search, arguments.trail), searches))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
