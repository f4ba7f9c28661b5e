"""Reads and awaits the state of a site's parts, shards and processes."""

import contextlib
import re
import subprocess

from conftest import eventually

ETCD = [f"etcd-{index}" for index in range(3)]
NAMES = [f"names-{index}" for index in range(3)]
SERVERS = ("storage-0", "queue-0", "ledger-0")


def serving(site, name="ledger-0"):
    return eventually(lambda: (part := site.parts()[name])["state"] == "running" and part)


def are_copies_whole(site):
    parts = site.parts()
    return all([copy["state"] for copy in parts[name]["replicated"]["copies"]] == ["whole"] * 4
               for name in SERVERS)


def replicated(site):
    return {name for name, part in site.parts().items() if part["replicated"]}


def copies(site, server="ledger-0"):
    return {copy["node"]: copy["state"] for copy in site.parts()[server]["replicated"]["copies"]}


def shards(site):
    return site.json("shard", "list")["shards"]


def is_in_order(site, members=4, gone=None):
    """Shards that the node `gone` has left may still wait to hear from it."""
    sound = ("ok", f"former member not heard from: {gone};")
    return all(shard["state"].startswith(sound) and len(shard["members"]) == members
               and shard["owner"] == shard["members"][0] for shard in shards(site))


def limits(site, name="w"):
    return site.json("retain", name)["processes"][0]


def await_output(site, pattern: str, *command) -> subprocess.CompletedProcess:
    """A command leaves out a part that is slow to answer, so this waits for one that did not."""
    def look():
        result = site.run(*command, check=False)
        return re.search(pattern, result.stdout) and result
    return eventually(look, f"{command} to show {pattern}")


def assert_waits(command, seconds):
    """A command that waits passes however slow the machine is."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.wait(seconds)
    assert command.returncode is None, command.communicate()
