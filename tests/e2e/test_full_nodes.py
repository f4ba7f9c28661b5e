"""No process can fill the nodes' disks, and commands free disks that are full. They need root."""

import os
import re
import shutil
import subprocess

import pytest
from conftest import PATIENCE_S, eventually
from disks import MIB, fill, small_disks
from payments import paying

PYTHON = "/usr/bin/python3"

HOGS = {
    "output": ["cat", "/dev/urandom"],
    "journal": ["sh", "-c", "cat /dev/urandom >> /perdure/journal/notes"],
    "tmp": ["sh", "-c", "head -c 300M /dev/urandom > /tmp/large; sleep 1000"],
    "heap": [PYTHON, "-c", "import random, time\n"
                           "heap = [random.randbytes(1 << 20) for _ in range(300)]\n"
                           "time.sleep(1000)"],
}


def least_free(folders):
    return min(shutil.disk_usage(folder).free for folder in folders)


def hog(site, kind):
    site.run("run", "--detach", "--name", "hog", "--", *HOGS[kind])
    eventually(lambda: "waits for disk space" in site.run("ps", "--stuck", check=False).stdout,
               "the hog to be held")


@pytest.mark.parametrize("kind, nodes",
                         [("output", 1), ("journal", 1), ("tmp", 1), ("heap", 4)])
def test_one_process_cannot_fill_the_disks_and_its_purge_frees_them(empty_site, kind, nodes):
    site = empty_site
    with small_disks(site, nodes) as folders:
        hog(site, kind)
        with paying(site, 50, "--checkpoint-every", 0.1):
            pass
        assert least_free(folders) > 8 * MIB
        assert "No space left" not in site.run("status", check=False).stdout

        site.run("kill", "hog")
        site.run("rm", "--purge", "hog")
        eventually(lambda: least_free(folders) > 80 * MIB, "the space")


@pytest.mark.parametrize("count", [40, 200])
def test_many_processes_that_flood_at_once_can_be_purged(empty_site, count):
    site = empty_site
    with small_disks(site, 4) as folders:
        site.run("run", "--detach", "--name", "hog", "--count", count, "--", *HOGS["output"])
        eventually(lambda: site.run("ps", "--stuck").stdout.count("waits for disk space") >= 10)
        site.run("kill", "--yes", "hog-*")
        site.run("rm", "--purge", "--yes", "hog-*")
        eventually(lambda: least_free(folders) > 80 * MIB, "the space")


@pytest.mark.parametrize("count, block", [(1, "200M"), (40, "8M")])
def test_floods_in_writes_of_any_size_leave_room_for_a_neighbour(empty_site, count, block):
    site = empty_site
    with small_disks(site, 4) as folders:
        site.run("run", "--detach", "--name", "hog", "--count", count, "--checkpoint-every", 1,
                 "--", "dd", "if=/dev/urandom", f"bs={block}", "iflag=fullblock")

        def is_long_held():
            stuck = site.run("ps", "--stuck").stdout
            waits = re.findall(r"([\d.]+) s +waits for disk space", stuck)
            return len(waits) == count and min(map(float, waits)) > 7

        eventually(is_long_held, "the floods to be held")
        with paying(site, 50, "--checkpoint-every", 0.1):
            pass
        status = site.run("status", check=False).stdout
        assert "stuck" in status
        assert not re.search("No space left|overloaded|late with checkpoints", status), status

        site.run("kill", "--yes", "hog*")
        site.run("rm", "--purge", "--yes", "hog*")
        eventually(lambda: least_free(folders) > 80 * MIB, "the space")


def start_neighbour(site):
    """It rewrites a megabyte ten times a second, and does not grow."""
    site.run("run", "--detach", "--name", "neighbour", "--checkpoint-every", 0.5, "--",
             PYTHON, "-uc", "import random, time\n"
                            "while heap := random.randbytes(1 << 20):\n"
                            "    print('on'); time.sleep(0.1)")
    eventually(lambda: "on" in site.run("logs", "neighbour").stdout)


def test_floods_of_private_files_leave_room_for_a_neighbour_that_is_larger(empty_site):
    site = empty_site
    with small_disks(site, 4):
        start_neighbour(site)
        site.wait_for_lines("neighbour", 10)  # By then its heap has its full size.
        site.run("checkpoint", "neighbour")
        site.run("run", "--detach", "--name", "hog", "--count", 30, "--checkpoint-every", 1, "--",
                 "sh", "-c", "while head -c 1M /dev/urandom; do sleep 0.1; done > /tmp/large")
        eventually(lambda: site.run("ps", "--stuck", "hog-*").stdout.count("for disk space") == 30,
                   "the floods to be held")

        def checkpoints():
            return site.wait_for_state("neighbour", "running")["checkpoints"]

        before, lines = checkpoints(), site.run("logs", "neighbour").stdout.count("\n")
        site.wait_for_lines("neighbour", lines + 51)
        eventually(lambda: checkpoints() > before + 3, "its checkpoints")


def test_floods_that_drop_their_old_output_leave_room_for_a_neighbour(empty_site):
    site = empty_site
    with small_disks(site, 4):
        start_neighbour(site)
        site.run("run", "--detach", "--name", "hog", "--count", 20, "--keep-output", "1MiB", "--",
                 *HOGS["output"])
        eventually(lambda: site.run("logs", "neighbour").stdout.count("on") > 60, "its progress")


@pytest.mark.parametrize("options", [[], ["--parallel"]], ids=["logged", "parallel"])
def test_a_held_process_goes_on_once_its_old_output_is_dropped(empty_site, options):
    site = empty_site
    with small_disks(site, 1):
        site.run("run", "--detach", "--name", "hog", *options, "--",
                 "head", "-c", "100M", "/dev/urandom")
        eventually(lambda: "waits for disk space" in site.run("ps", "--stuck", check=False).stdout)
        # The event comes with the node's next tick.
        eventually(lambda: "too little space" in site.run("events").stdout, "the event")
        site.run("retain", "hog", "--keep-output", "1MiB")
        site.run("wait", "hog")


def test_a_program_that_is_too_large_for_the_disks_is_refused(empty_site):
    site = empty_site
    (site.work / "data").mkdir()
    with open(site.work / "data/large", "wb") as large:
        subprocess.run(["head", "-c", "100M", "/dev/urandom"], stdout=large, check=True)
    with small_disks(site, 1) as folders:
        assert "too little for its files" in site.refusal("run", "--bundle", "data", "--", "true")
        assert least_free(folders) > 80 * MIB


@pytest.mark.parametrize("nodes, stop", [(1, "down"), (4, "kill")])
def test_disks_with_no_byte_free_start_and_are_freed_by_commands(empty_site, nodes, stop):
    site = empty_site
    # What it prints last is only in the log, and would need a blob.
    script = ("head -c 30M /dev/urandom; echo kept >> /perdure/journal/notes; "
              "while head -c 50K /dev/urandom; do sleep 0.05; done")
    with small_disks(site, nodes) as folders:
        site.run("run", "--detach", "--name", "hog", "--checkpoint-every", 1000, "--",
                 "sh", "-c", script)
        eventually(lambda: site.json("retain", "hog")["processes"][0]["output_bytes"] > 31 * MIB)

        def is_reported():
            # A trim of the log may free a few MiB after a fill, and the disks are then not full.
            for folder in folders:
                fill(folder)
            return "No space left" in site.run("status", check=False).stdout

        eventually(is_reported, "a report")
        if stop == "down":
            assert "no last checkpoints" not in site.run("down").stderr
        else:
            site.kill()
        for folder in folders:
            fill(folder)

        site.run("up")

        accepted = []

        def refuses_a_run():
            # A start may free a few MiB of the hog's unfinished checkpoint. A run that comes before
            # the news that they are gone again is accepted, and waits for room.
            for folder in folders:
                fill(folder)
            name = f"early-{len(accepted)}"
            run = site.run("run", "--detach", "--name", name, "--", "true", check=False)
            if run.returncode == 0:
                accepted.append(name)
            return "too little for" in run.stderr

        eventually(refuses_a_run, "a refusal")
        site.run("kill", "hog")
        site.run("rm", "hog")

        assert site.run("journal", "hog", "notes").stdout == "kept\n"
        eventually(lambda: site.run("run", "--", "true", check=False).returncode == 0, "room")
        for name in accepted:
            site.run("wait", name)
        eventually(lambda: least_free(folders) > 15 * MIB, "the space")
        eventually(lambda: "No space left" not in site.run("status", check=False).stdout)


def test_a_run_does_not_hang_if_the_disks_fill_while_its_files_are_stored(empty_site):
    site = empty_site
    with small_disks(site, 4) as folders:
        large = site.work / "large"
        large.write_bytes(os.urandom(40 * MIB))
        free = least_free(folders)
        with large.open("rb") as stdin:
            run = site.start("run", "--detach", "--", "cat", stdin=stdin)
        eventually(lambda: least_free(folders) < free - 4 * MIB, "the first chunks")
        for folder in folders:
            fill(folder)

        errors = run.communicate(timeout=PATIENCE_S)[1]
        assert run.returncode == 0 or "too little for" in errors


def test_a_conversion_that_does_not_fit_on_the_nodes_costs_nothing(empty_site):
    site = empty_site
    with small_disks(site, 3, pinned=True) as folders:
        (site.dir / "storage-0/files/archive").write_bytes(os.urandom(130 * MIB))

        assert "no room for the copies" in site.refusal("server", "replicate", "storage-0")

        assert least_free(folders) > 64 * MIB
        assert "archive" in site.up().run("storage", "ls", "/").stdout
