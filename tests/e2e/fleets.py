"""The fleet "w", of tests/programs/fleet_worker.cc."""

import json
from typing import Any

from conftest import PROGRAMS, Site, eventually
from payments import open_accounts

WORKER = PROGRAMS / "fleet_worker"
Json = dict[str, Any]


def write(site: Site, release: str, count: int | None = 3, manner: str = "", more: str = "",
          **rollout: Any) -> str:
    """Writes the fleet's file, and gives its name."""
    policy = "".join(f"{key} = {json.dumps(value)}\n"
                     for key, value in {"watch": 0, **rollout}.items())
    (site.work / f"{release}.toml").write_text(
        f'name = "w"\ncommand = ["{WORKER}"]\ngrant = ["queue-0", "ledger-0"]\n{more}\n'
        + ("" if count is None else f"count = {count}\n")
        + f'[env]\nRELEASE = "{release}"\nMANNER = "{manner}"\n[rollout]\n{policy}')
    return f"{release}.toml"


def start(site: Site, *args: Any, **options: Any) -> Site:
    open_accounts(site).run("apply", write(site, "v1", *args, **options), "--wait")
    return site


def status(site: Site) -> Json:
    return site.json("fleet", "status", "w")["fleets"][0]


def await_status(site: Site, **wanted: Any) -> Json:
    def look() -> Json | None:
        now = status(site)
        return now if wanted.items() <= now.items() else None
    return eventually(look, f"the fleet to have {wanted}")


def starts(site: Site, name: str) -> list[str]:
    """The release of each program that has run under this name."""
    return [line.split()[0] for line in site.run("logs", name).stdout.splitlines()]


def await_releases(site: Site, releases: list[str]) -> None:
    for index, release in enumerate(releases):
        eventually(lambda: starts(site, f"w-{index}")[-1:] == [release], f"{release} in w-{index}")


def running(site: Site) -> list[str]:
    return [name for name, process in site.processes().items() if process["state"] != "exited"]


def enqueue(site: Site, jobs: range) -> None:
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="".join(f"{job}\n" for job in jobs))


def paid(site: Site) -> list[tuple[int, str]]:
    memos = site.query("ledger-0", "SELECT CAST(memo AS TEXT) FROM entries "
                                   "WHERE process_name LIKE 'w-%'")
    return [(int(memo.split()[0]), memo.split()[1]) for memo, in memos]


def rollouts(site: Site) -> list[tuple[int, str]]:
    return [(one["revision"], one["rollout"])
            for one in site.json("fleet", "history", "w")["revisions"]]
