"""The workers that share locks with a short term, beside one whose locks have none. A holder that
loses its lock must end with no later effect, and one that keeps it must see no error."""

import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from world import PATIENCE, Site, Stuck

SOURCE = (Path(__file__).parent / "client" / "lapser.py").read_text()
TERMS_S = {"lapser-0": 1, "lapser-1": 1, "lapser-2": None}
LOCKED = ("lapse-flock", "lapse-lockf")
REPORTS = tuple(f"{name}-reports" for name in LOCKED)


def launches(python: str, mounts: list[str], locks: str, other: str) -> Iterator[list[str]]:
    for name, term in TERMS_S.items():
        yield ["run", "--detach", "--name", name, "--restart", "on-failure",
               "--restart-limit", "1000", *mounts, *(["--lock-term", str(term)] if term else []),
               "--", python, "-Sc", SOURCE, name, locks, other]


def await_work(site: Site) -> None:
    """With no fault left, each lock must be taken again, and each worker must get one. A lock that
    was never let go, or a worker that starves, would leave nothing wrong in their files."""
    def read(name: str) -> str:
        return str(site.insist("storage", "cat", "--server", "storage-0", name))

    before = {name: read(name) for name in (*REPORTS, *(f"rounds-{one}" for one in TERMS_S))}
    deadline = time.time() + PATIENCE
    while idle := [name for name in before if read(name) == before[name]]:
        for name in filter(TERMS_S.get, TERMS_S):  # This cuts short a pause before a restart.
            site.command("restart", name)
        if time.time() > deadline:
            raise Stuck("progress", f"no holder of a lock has added to {idle[0]} for {PATIENCE} s")
        time.sleep(0.5)


def evidence(read_file: Callable[[str], str], read_journal: Callable[[str], str]) -> dict[str, Any]:
    return {"files": {name: read_file(name) for name in LOCKED + REPORTS},
            "lives": {name: read_journal(name).splitlines() for name in TERMS_S}}


def violations(seen: dict[str, Any]) -> Iterator[tuple[str, str]]:
    """Each with the promise that it breaks. `taken` has a name for each lock that a rival surely
    took, with the length of its journal then. `gaps` counts the crashes of the server around which
    the host took a lock, and each may end a holder with no term once."""
    for name in LOCKED:
        for number, line in enumerate(seen["files"][name].splitlines()):
            if line != f"{number:031}":
                yield "locks", f"two held {name} at once: line {number} is {line!r}"
    for name in REPORTS:
        numbers = list(map(int, seen["files"][name].split()))
        for first, second in zip(numbers, numbers[1:]):
            if first >= second:
                yield "locks", f"a holder wrote {second} to {name} after its successor's {first}"
    for name, lines in seen["lives"].items():
        for line in lines:
            if line.startswith("error"):
                yield "refusals", f"{name} had its locks, and got an {line}"
        if TERMS_S[name] is None and not 1 <= lines.count("start") <= 1 + seen.get("gaps", 0):
            yield "locks", f"{name} has no term, and started {lines.count('start')} times"
    for name, length in seen.get("taken", ()):
        if (later := seen["lives"][name][length:length + 1]) != ["start"]:
            yield "locks", f"{name} lost its lock, and was not started afresh: {later}"
