"""Perdure itself is replaced under running and saved processes."""

import json
import shutil
from pathlib import Path

import pytest
from bank import assert_nothing_lost, expect_payments, start_bank
from conftest import NEXT, PERDURE

# It is nearly always inside the stub or the vDSO, and what it prints depends on all that it did.
CLOCK_WATCHER = """
import itertools, threading, time
def watch():
    last = 0
    while True:
        for _ in range(2000):
            now = time.monotonic_ns()
            assert now >= last
            last = now
        time.sleep(0.001)
thread = threading.Thread(target=watch)
thread.start()
for line in itertools.count():
    assert thread.is_alive()
    print(line, flush=True)
    time.sleep(0.02)
"""


def install(program, place):
    """As dpkg does it: the running parts keep a file that no longer has a name."""
    draft = place.with_suffix(".dpkg-new")
    shutil.copy(program, draft)
    draft.rename(place)


def stub_of(site, name):
    return Path(f"/proc/{site.wait_for_state(name, 'running')['pid']}/exe").read_bytes()


def versions(site):
    return {part["version"] for part in site.parts().values()}


def expect_lines(site, name):
    site.wait_for_lines(name, site.run("logs", name).stdout.count("\n") + 3)
    lines = site.run("logs", name).stdout.splitlines()
    assert lines == [str(number) for number in range(len(lines))]


def test_a_site_is_upgraded_rack_by_rack_and_taken_back_after_a_crash(empty_site, tmp_path):
    site, place = empty_site, tmp_path / "perdure"
    install(PERDURE, place)
    site.command = [place]
    start_bank(site, 4)
    for name in ("busy", "paused"):
        site.run("run", "--detach", "--name", name, "--", "python3", "-c", CLOCK_WATCHER)
        site.wait_for_lines(name, 3)
    site.run("pause", "paused")
    (old,), old_stub = versions(site), stub_of(site, "busy")

    install(NEXT, place)
    assert site.run("run", "--", "echo", "still here").stdout == "still here\n"
    assert versions(site) == {old}
    # etcd's keepers start it again, from the file that has taken their own one's place.
    site.run("key", "add")
    for rack in range(4):
        site.run("drain", f"rack-{rack}")
        site.run("down", "--machine", f"machine-{rack}")
        site.run("up", "--machine", f"machine-{rack}")
        site.run("undrain", f"rack-{rack}")
        assert site.parts()[f"node-{rack}"]["version"] == old + "+next"
        assert (old in versions(site)) == (rack < 3)

    expect_payments(site)
    site.run("resume", "--detach", "paused")
    for name in ("busy", "paused"):
        expect_lines(site, name)
    entry_point = slice(24, 32)
    assert stub_of(site, "busy")[entry_point] != old_stub[entry_point]

    site.kill()
    install(PERDURE, place)
    site.up()
    for name in ("busy", "paused"):
        expect_lines(site, name)
    assert_nothing_lost(site)


@pytest.mark.parametrize("old", [{"perdure": "0.2.0"},
                                 {"perdure": "0.3.1", "service": "site.part/3"},
                                 {"perdure": "0.4.0", "service": "site.part/4"}],
                         ids=lambda old: old["perdure"])
def test_a_running_site_of_an_older_release_is_refused_by_name_and_can_be_stopped(lone, old):
    record = lone.dir / "node-0/part.json"
    as_written = json.loads(record.read_text())
    del as_written["service"]
    record.write_text(json.dumps(as_written | old))

    for command in (["ps"], ["up"], ["run", "--", "true"], ["ledger", "balance", "a"]):
        said = lone.refusal(*command)
        assert f"node-0 runs Perdure {old['perdure']}" in said and "`perdure down`" in said
    assert lone.parts()["node-0"]["state"] == "other-release"
    assert "`perdure down`" in lone.run("status").stdout
    assert "other-release" in [one["problem"] for one in lone.json("status")["problems"]]

    lone.run("down")
    lone.run("up")
    assert lone.run("run", "--", "echo", "upgraded").stdout == "upgraded\n"
