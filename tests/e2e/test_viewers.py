"""`perdure key viewer`: a key that can only look."""

import json

import pytest
from conftest import eventually


@pytest.fixture
def viewer(lone):
    lone.run("run", "--detach", "--name", "job", "--", "sh", "-c",
             "echo kept > /perdure/journal/notes; echo hello; exec sleep 1000")
    lone.wait_for_lines("job", 1)
    lone.run("key", "viewer", "viewer")
    return lone.work / "viewer"


def test_a_viewer_sees_the_site_and_its_processes(lone, viewer):
    def look(*command):
        return lone.run(*command, "--dir", viewer).stdout

    assert {part["state"] for part in json.loads(look("status", "--json"))["parts"]} == {"running"}
    assert look("logs", "job") == "hello\n"
    assert look("journal", "job", "notes") == "kept\n"
    for command in (["ps"], ["inspect", "job"], ["events"]):
        assert "job" in look(*command)
    assert "node-0" in look("shard", "list")
    assert (lone.dir / "key").read_text().strip() not in (viewer / "key").read_text()


def test_a_viewer_is_told_that_it_can_change_nothing(lone, viewer):
    for command in (["kill", "job"], ["ledger", "open", "mine", 5], ["backup", "backup"], ["up"],
                    ["down"], ["key", "add"], ["node"], ["core", "job"]):
        assert "can only look" in lone.refusal(*command, "--dir", viewer), command
    assert "can only look" in lone.refusal("run", "--dir", viewer, "--", "true")

    assert sorted(file.name for file in viewer.iterdir()) == ["key", "site.toml"]
    assert "holds something else" in lone.refusal("key", "viewer", lone.dir)


def test_a_viewer_sees_every_part_of_a_larger_site(site):
    def states():
        return {part["state"] for part in site.json("status", "--dir", "viewer")["parts"]}

    site.run("key", "viewer", "viewer")

    eventually(lambda: states() == {"running"})
    assert "etcd has no quorum" not in site.run("status", "--dir", "viewer").stdout


def test_a_viewer_is_warned_of_a_dead_member_of_etcd(site):
    def problems():
        return {one["problem"] for one in site.json("status", "--dir", "viewer")["problems"]}

    site.run("key", "viewer", "viewer")
    eventually(lambda: "etcd-down" not in problems())

    site.kill("etcd-1")

    eventually(lambda: "etcd-down" in problems())


def test_a_viewer_key_ends_with_the_key_that_it_was_made_from(lone, viewer):
    lone.run("key", "add")
    lone.run("key", "use")
    assert "node-0" in lone.run("shard", "list", "--dir", viewer).stdout

    lone.run("key", "retire")

    assert "key" in lone.refusal("ps", "--dir", viewer)
    lone.run("key", "viewer", viewer)
    assert "node-0" in lone.run("shard", "list", "--dir", viewer).stdout
