"""Checkpoints, journals and servers' logs that were damaged on the disk."""

import json
import os
import re
import struct

import pytest
from conftest import eventually
from site_files import flip_a_bit_of_every_blob

# Each pause lets a checkpoint take the latest pages, so the image ends up in many blobs.
GROWER = """
import hashlib, os, sys, time
heap = []
for _ in range(40):
    heap.append(os.urandom(1 << 20))
    time.sleep(0.06)
def digest():
    return hashlib.sha256(b"".join(heap)).hexdigest()
before = digest()
resumed = os.open("/perdure/resumed", os.O_RDONLY)
print("grown", flush=True)
os.read(resumed, 4096)
sys.exit(digest() != before)
"""


def grow_and_crash(site):
    """Returns the folder of the process's node."""
    site.run("run", "--detach", "--name", "grower", "--checkpoint-every", "0.05", "--",
             "/usr/bin/python3", "-c", GROWER)
    site.wait_for_lines("grower", 1)
    site.run("checkpoint", "grower")
    home = site.processes()["grower"]["node"]
    site.kill()
    return site.dir / home


def test_a_process_resumes_though_every_blob_on_its_node_has_rotted(site):
    home = grow_and_crash(site)
    (index,) = home.rglob("blobs-1.index")
    assert flip_a_bit_of_every_blob(index) > 20

    site.run("up")

    assert site.run("wait", "grower", check=False).returncode == 0
    assert site.processes()["grower"]["node"] == home.name
    eventually(lambda: "is damaged; fetching it" in (home / "log").read_text(), "the damage")


def test_a_process_waits_for_a_sound_copy_however_many_tries_that_takes(site):
    grow_and_crash(site)
    for index in site.dir.rglob("blobs-1.index"):
        flip_a_bit_of_every_blob(index)

    site.run("up")

    def tries():
        return sum(log.read_text().count("grower: ") for log in site.dir.glob("node-*/log"))

    eventually(lambda: tries() > 21, "more tries than would park a process that keeps dying")
    grower = site.processes()["grower"]
    assert grower["state"] == "resuming"
    assert "blob" in grower["reason"]


def test_a_repeated_drain_fails_too_while_a_process_that_it_moved_is_resuming(site):
    site.run("run", "--detach", "--name", "idler", "--checkpoint-every", 3600, "--", "sleep", 1000)
    site.run("checkpoint", "idler")
    site.run("down")  # It waits for the fourth member, without which no node can be drained.
    for index in site.dir.rglob("blobs-1.index"):
        flip_a_bit_of_every_blob(index)
    home = site.up().processes()["idler"]["node"]

    def fails_for_it():
        return "idler: " in site.refusal("drain", home, "--timeout", 3)

    eventually(fails_for_it, "the first drain")
    eventually(fails_for_it, "its repeat")


def rot_blobs_with(node, pattern):
    """Damages each match of `pattern`, and returns the IDs of the blobs that held one."""
    index = node / "store/blobs-1.index"
    entries = sorted(struct.iter_unpack("<16sQQQ24x", index.read_bytes()), key=lambda e: -e[1])
    ids = set()
    with index.with_suffix(".data").open("r+b") as file:
        for found in re.finditer(pattern, file.read()):
            os.pwrite(file.fileno(), bytes([found[0][0] ^ 1]), found.start())
            ids.update([name.hex() for name, _, offset, size in entries
                        if 0 <= found.start() - offset < size + 8 * (size // 4088)][:1])
        os.fsync(file.fileno())
    assert ids
    return ids


def test_a_checkpoint_stores_again_what_is_known_to_have_rotted(lone):
    """The shell reads its script as it goes, so only the pinned file has the end of it."""
    kept = "Zq7Xv3Jw9K-Ym2Hp8Rt4Q"
    (lone.work / "app").mkdir()
    (lone.work / "app/keep.sh").write_text(
        'exec 3< /perdure/resumed; echo ready; dd bs=4096 count=1 <&3 >/dev/null\n'
        'echo "$KEPT"; exit\n'
        + "#\n" * 10_000 + "# only in the file\n")
    lone.run("run", "--detach", "--name", "keeper", "--bundle", "app", "--checkpoint-every", "600",
             "--env", f"KEPT={kept}", "--", "/bin/sh", lone.work / "app/keep.sh")
    lone.wait_for_lines("keeper", 1)
    lone.run("checkpoint", "keeper")
    node = lone.dir / "node-0"
    rot_blobs_with(node, kept.replace("-", "|").encode())  # A checksum may split either half.
    (script,) = rot_blobs_with(node, b"only in the file")

    def is_whole():
        lone.run("checkpoint", "keeper")
        return lone.run("core", "keeper", check=False).returncode == 0

    eventually(is_whole, "a checkpoint whose pages can be read")
    eventually(lambda: f"{script} is damaged" in (node / "log").read_text(), "the scrub")
    lone.run("down")
    lone.run("up")

    assert lone.run("wait", "keeper", check=False).returncode == 0
    assert kept in lone.run("logs", "keeper").stdout


def test_down_stores_again_what_has_rotted_unseen(lone):
    kept = "Zq7Xv3Jw9K-Ym2Hp8Rt4Q"
    lone.run("run", "--detach", "--name", "grower", "--checkpoint-every", "600",
             "--env", f"KEPT={kept}", "--", "/usr/bin/python3", "-c", GROWER)
    lone.wait_for_lines("grower", 1)
    lone.run("checkpoint", "grower")
    rot_blobs_with(lone.dir / "node-0", kept.replace("-", "|").encode())

    lone.run("down")
    lone.run("up")

    assert lone.wait_for_state("grower", "exited", "parked").get("exit_status") == 0


def test_a_journal_with_no_sound_copy_fails_by_name_and_the_others_are_saved(lone):
    texts = {"job-0": "abcdefghijklmnopqrstuvwxyz", "job-1": "ABCDEFGHIJKLMNOPQRSTUVWXYZ"}
    for name, text in texts.items():
        lone.run("run", "--name", name, "--", "/bin/sh", "-c",
                 f"(echo {text}; seq 20000) >> /perdure/journal/plans")
    lone.run("down")
    rot_blobs_with(lone.dir / "node-0", b"mnopqrstuvwxyz\n1\n")
    lone.run("up")

    refusal = lone.refusal("journal", "job-*", "--into", "saved")

    assert "journal plans of job-0 is damaged" in refusal
    saved = (lone.work / "saved/job-1/plans").read_text().split()
    assert saved == [texts["job-1"], *map(str, range(1, 20_001))]


def test_data_with_no_sound_copy_on_any_node_is_a_problem_until_it_is_removed(site):
    site.run("run", "--name", "job", "--", "/bin/sh", "-c",
             "(echo abcdefghijklmnopqrstuvwxyz; seq 20000) >> /perdure/journal/plans")
    pattern = b"mnopqrstuvwxyz\n1\n"
    files = list(site.dir.glob("node-*/store/blobs-1.data"))
    eventually(lambda: all(pattern in file.read_bytes() for file in files), "a copy on every node")
    site.run("down")
    for file in files:
        rot_blobs_with(file.parents[1], pattern)
    site.run("up")
    assert "is damaged" in site.refusal("journal", "job", "plans")

    def is_reported():
        status = json.loads(site.run("status", "--json", check=False).stdout)
        return "data-lost" in [one["problem"] for one in status["problems"]]

    eventually(is_reported, "the problem")
    site.run("rm", "--purge", "job")
    eventually(lambda: not is_reported(), "the end of the problem")


@pytest.mark.parametrize("server", ["ledger-0", "queue-0"])
def test_a_server_whose_last_write_has_rotted_does_not_serve_without_it(lone, server):
    mark = "the last write"
    if server == "ledger-0":
        lone.run("ledger", "open", "a", 1)
        lone.run("ledger", "open", "b")
        lone.run("ledger", "transfer", "a", "b", 1, "--memo", mark)
    else:
        lone.run("queue", "enqueue", "jobs", mark)
    lone.kill()
    # It is in the redo log, and in SQLite's own too if a flush has come since.
    logs = [log for log in (lone.dir / server).glob("server.db-*")
            if mark.encode() in log.read_bytes()]
    assert logs
    for log in logs:
        log.write_bytes(log.read_bytes().replace(mark.encode(), mark.upper().encode()))

    assert f"{server} is an old copy" in lone.refusal("up")
