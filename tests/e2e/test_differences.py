"""Where a site.toml and the running site differ, and what a viewer can tell of etcd."""

import os
import re
import signal
from pathlib import Path

from browsing import api, dashboard
from conftest import eventually
from health import problems
from site_state import await_output


def edit(file: Path, old: str, new: str) -> None:
    text, count = re.subn(old, new, file.read_text())
    assert count > 0
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)


def kinds(site, *options) -> set[str]:
    return {kind for kind, _ in problems(site, *options)}


def test_a_replicated_server_that_the_file_has_lost_is_still_listed(site):
    original = (site.dir / "site.toml").read_text()

    edit(site.dir / "site.toml", r', "ledger-0"', "")

    eventually(lambda: problems(site) == {("unlisted", "ledger-0")})
    await_output(site, "ledger-0 +running", "status")
    (site.dir / "site.toml").write_text(original)
    eventually(lambda: not problems(site))


def test_an_edit_that_needs_a_restart_is_a_problem_until_then(lone):
    edit(lone.dir / "site.toml", r"\nparts = ", "\nmemory_mib = 4096\nparts = ")

    eventually(lambda: problems(lone) == {("restart-needed", "node-0")})
    await_output(lone, "another memory_mib", "status")

    lone.run("down", "--only", "node-0")
    lone.run("up")
    eventually(lambda: not problems(lone))


def test_a_node_that_a_viewers_file_lacks_is_a_difference_and_no_outage(site):
    site.run("key", "viewer", "viewer")
    eventually(lambda: not problems(site, "--dir", "viewer"))

    edit(site.work / "viewer" / "site.toml", r'"node-3"(, )?', "")

    eventually(lambda: kinds(site, "--dir", "viewer") == {"unlisted", "site-files-differ"})
    await_output(site, "(?s)node-3 +running.*32 of 32 shards are owned", "status", "--dir",
                 "viewer")
    with dashboard(site, "--dir", "viewer") as url:
        eventually(lambda: (page := api(url, "site"))["has_looked"]
                   and [node["up"] for node in page["nodes"]] == [True] * 4
                   and all(shard["owned"] for shard in page["shards"]))


def test_only_the_members_of_etcd_that_are_out_are_called_down_with_either_key(site):
    def expect(*wanted):
        for options in ((), ("--dir", "viewer")):
            eventually(lambda options=options: {one for one in problems(site, *options)
                                                if one[0].startswith("etcd")} == set(wanted))

    site.await_etcd().run("key", "viewer", "viewer")
    expect()
    os.kill(site.parts()["etcd-1"]["pid"], signal.SIGSTOP)
    expect(("etcd-down", "etcd-1"))
    site.kill("etcd-2")
    expect(("etcd-down", "etcd-1"), ("etcd-down", "etcd-2"), ("etcd-no-quorum", ""))
