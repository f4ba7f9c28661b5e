"""A node's replicated servers share one process, and still stop and fail one by one."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from conftest import eventually, kill_and_wait
from payments import in_use, open_accounts
from site_state import SERVERS, are_copies_whole, serving


@pytest.fixture
def site(empty_site):
    """The first server of each kind is at home on node-0."""
    empty_site.run("up", "--nodes", 4, "--storage", 4, "--queue", 4, "--replicated")
    eventually(lambda: are_copies_whole(empty_site))
    return open_accounts(empty_site)


def places(site, names=SERVERS):
    return {name: ((part := serving(site, name))["pid"], part["address"]) for name in names}


def await_restart(site, before):
    return eventually(lambda: all(places(site, [name])[name] != before[name] for name in before)
                      and places(site, before))


def test_a_servers_own_thread_outranks_programs_if_its_loop_does(site) -> None:
    host = serving(site)["pid"]
    # Without the privilege, or at a priority that the operator chose, all threads are alike.
    loop = os.getpriority(os.PRIO_PROCESS, host)
    expected = -10 if loop == -15 else loop

    def priorities() -> list[int]:
        return [os.getpriority(os.PRIO_PROCESS, int(thread.name))
                for thread in Path(f"/proc/{host}/task").iterdir()
                if (thread / "comm").read_text() == "ledger-0\n"]

    eventually(lambda: priorities() == [expected])


def test_a_server_stops_and_starts_without_the_others_in_its_process(site):
    before = places(site)
    assert len({pid for pid, _ in before.values()}) == 1
    host, _ = before.pop("ledger-0")

    with in_use(site):
        site.run("down", "--only", "ledger-0")
        site.run("storage", "put", "-", "note", input="meanwhile")
        site.run("up", "--only", "ledger-0")

    assert places(site, before) == before
    assert serving(site)["pid"] == host


def test_a_server_that_fails_leaves_the_others_in_its_process_running(site):
    before = places(site, ["ledger-0", "queue-0"])
    failing = places(site, ["storage-0"])
    storage = serving(site, "storage-0")["replicated"]
    [folder] = [copy["dir"] for copy in storage["copies"] if copy["node"] == storage["node"]]

    Path(shutil.copy(Path(folder, "server.db"), site.work)).rename(Path(folder, "server.db"))

    await_restart(site, failing)
    assert places(site, before) == before


@pytest.mark.parametrize("numbers", [[signal.SIGABRT], [signal.SIGSTOP], [signal.SIGKILL] * 2],
                         ids=["crashes", "hangs", "is killed twice"])
def test_servers_get_a_process_each_only_after_their_own(site, numbers):
    with in_use(site):
        apart = places(site)
        for number in numbers:
            [host] = {pid for pid, _ in apart.values()}
            os.kill(host, number)
            apart = await_restart(site, apart)
    assert len({pid for pid, _ in apart.values()}) == len(SERVERS)

    ledger = {"ledger-0": apart.pop("ledger-0")}
    kill_and_wait([ledger["ledger-0"][0]])
    await_restart(site, ledger)

    assert places(site, apart) == apart
