"""A site that any release has stored must open under this one, and carry on where it crashed.

Each has a running process with a log to replay and a call in flight, a paused one and an exited
one, on a node with one server of each kind. tests/stored_sites/make.py makes it.
"""

import pytest
from conftest import BUILD, ROOT, Site, eventually
from stored_sites import BUNDLED, LONG_JOURNAL, STORED_JOBS, resumed

ARCHIVES = sorted((ROOT / "tests/stored_sites").glob("*.tar.xz"))


def lines_for(jobs):
    """What keeper.c writes."""
    heap, notes, lines = [number % 251 for number in range(16 << 10)], b"", ""
    for done, job in enumerate(jobs, 1):
        heap[done * 1024] += done
        notes += job.encode()
        checksum = 0
        for value in [*heap, *notes, *BUNDLED]:
            checksum = (checksum * 31 + value) % 2**32
        lines += f"{done} {job} {checksum}\n"
    return lines


def test_this_release_has_stored_a_site(empty_site):
    version = empty_site.run("--version").stdout.split()[1]
    # Its formats may change until it is released.
    is_released = f"## {version}, not yet released" not in (ROOT / "CHANGELOG.md").read_text()
    assert (f"{version}.tar.xz" in [archive.name for archive in ARCHIVES]) == is_released


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_a_stored_site_opens_whole_and_carries_on(unpack, archive):
    site = unpack(archive)
    site.run("up")

    states = {name: process["state"] for name, process in site.processes().items()}
    assert (len(states), states["paused"], states["exited"]) == (3, "paused", "exited")
    assert site.run("journal", "exited", "long").stdout == LONG_JOURNAL
    assert site.run("logs", "exited").stdout == "bye\n"
    assert site.run("journal", "running", "done").stdout == lines_for(STORED_JOBS)
    assert site.run("storage", "cat", "running").stdout == lines_for(STORED_JOBS)
    assert sum(site.json("queue", "length", "paused").values()) == 1
    assert site.run("ledger", "balance", "carrier").stdout.split()[0] == "20"
    assert site.json("retain", "paused")["processes"][0]["keep_output_bytes"] == 1 << 20

    running = resumed(site)
    assert (running["state"], running["resumes"], running["reason"]) == ("running", 1, None)
    site.run("resume", "--detach", "paused")
    site.run("queue", "enqueue", "running", "fresh")
    for name, job in [("running", "fresh"), ("paused", "waiting")]:
        site.run("queue", "enqueue", name, "stop")
        assert site.run("wait", name, check=False).returncode == 7, site.run("logs", name).stderr
        lines = lines_for([*STORED_JOBS, job])
        assert site.run("logs", name).stdout == lines
        assert site.run("journal", name, "done").stdout == lines
        assert site.run("storage", "cat", name).stdout == lines
        paid = site.json("ledger", "entries", "--process", name)["entries"]
        assert [(one["cents"], one["memo"]) for one in paid] == list(
            enumerate([*STORED_JOBS, job], 1))
    assert site.run("ledger", "balance", "carrier").stdout.split()[0] == "30"


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_the_kill_of_a_process_that_it_paused_looks_for_private_files(unpack, archive):
    site = unpack(archive)
    site.run("up")
    resumed(site)

    site.run("kill", "paused")

    assert b"path=tmp/notes\n" in site.run("leftovers", "paused", text=False).stdout


@pytest.mark.parametrize("unpack", [Site], indirect=True)
def test_a_failed_upgrade_is_undone_though_the_old_program_never_counted_its_messages(unpack):
    site = unpack(ROOT / "tests/stored_sites/0.1.0.tar.xz")
    site.run("up")
    resumed(site)
    site.run("queue", "enqueue", "spare", "job")

    told = site.refusal("upgrade", "running", "--bundle", BUILD / "python", "-e",
                        f"PYTHONPATH={BUILD / 'python'}", "--", "/usr/bin/python3", "-c",
                        "import perdure; perdure.Queue.open('queue-0', 'spare').take(); exit(3)")

    assert "status 3, so the old one carries on" in told
    site.run("queue", "enqueue", "running", "--lines", "-", input="fresh\nstop")
    assert site.run("wait", "running", check=False).returncode == 7
    assert site.run("journal", "running", "done").stdout == lines_for([*STORED_JOBS, "fresh"])


@pytest.fixture
def holders(unpack):
    """tests/stored_sites/make_holders.py has made it."""
    site = unpack(ROOT / "tests/stored_sites/holders/0.1.0.tar.xz")
    site.run("up")
    resumed(site, "waiting")
    return site


@pytest.mark.parametrize("unpack", [Site], indirect=True)
@pytest.mark.parametrize("name, waiting, set_aside", [("thread", 0, 1), ("child", 0, 1),
                                                      ("alone", 1, 0)])
def test_an_upgrade_sets_aside_a_job_whose_taker_is_unknown(holders, name, waiting, set_aside):
    holders.wait_for(name, lambda process: process["state"] == "running")
    holders.run("upgrade", name, "--", "true")
    eventually(lambda: holders.json("queue", "length", name)["taken"] == 0)
    left = holders.json("queue", "length", name)
    assert (left["waiting"], left.get("set_aside", 0)) == (waiting, set_aside)


@pytest.mark.parametrize("unpack", [Site], indirect=True)
def test_a_take_that_has_waited_since_an_old_release_has_a_known_taker(holders):
    assert "so the old one carries on" in holders.refusal("upgrade", "waiting", "--", "false")
    holders.run("queue", "enqueue", "waiting", "invoice")
    holders.wait_for_lines("waiting", 1)
    holders.refusal("upgrade", "waiting", "--timeout", 1, "--", "true")
    assert holders.json("queue", "length", "waiting")["taken"] == 1


@pytest.mark.parametrize("unpack", [Site], indirect=True)
def test_a_job_whose_taker_is_unknown_is_set_aside_though_its_server_missed_the_upgrade(holders):
    holders.kill("queue-0")
    holders.run("upgrade", "thread", "--", "true")
    holders.run("up")
    eventually(lambda: holders.json("queue", "length", "thread")["taken"] == 0)
    assert holders.json("queue", "length", "thread") == {"waiting": 0, "taken": 0, "set_aside": 1}


@pytest.mark.parametrize("unpack", [Site], indirect=True)
def test_a_shard_whose_log_is_empty_is_restored_too(unpack, make_site):
    """Only a process of release 0.1.0 leaves no record at all behind."""
    site, restored = unpack(ARCHIVES[0]).up(), make_site()
    names = list(site.processes())
    site.run("kill", "--yes", *names)
    site.run("rm", "--purge", "--yes", *names)

    def are_logs_empty():
        site.run("backup", "backup")
        kept = b"".join(piece.read_bytes() for piece in site.work.glob("backup/pieces/*/*"))
        return not any(name.encode() in kept for name in names)
    eventually(are_logs_empty)

    restored.run("restore", site.work / "backup")
    restored.run("up", "--except", "ledger-0", "queue-0", "storage-0")

    for name in names:
        restored.run("run", "--name", name, "--", "true")
