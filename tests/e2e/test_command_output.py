"""What a command prints or saves is whole and cannot mislead, or else the command fails."""

import fcntl
import json
import os
import subprocess

from disks import SHUT_DOWN, WITHOUT_FLUSH, new_loop_device

FORGED = "x\n2   2031-01-01  forged\x1b[8m\u009b8m"


def test_a_command_whose_output_is_lost_fails(lone):
    lone.run("ledger", "open", "a", 1000)
    lone.run("ledger", "open", "b")
    lone.run("ledger", "transfer", "a", "b", 1, "--memo", "long " * 5000)
    for words in ("--version", "ps", "status --json", "shard list", "ledger balance a",
                  "ledger entries", "ledger entries --json", "storage ls", "manual"):
        with open("/dev/full", "w") as full:
            to_full_disk = lone.run(*words.split(), check=False, stdout=full)
        to_nothing = lone.run(*words.split(), check=False, preexec_fn=lambda: os.close(1))
        for done in (to_full_disk, to_nothing):
            assert done.returncode == 1 and "cannot write the output" in done.stderr, words

    with open("/dev/full", "w") as full:
        assert lone.run("ledger", "balance", "nobody", check=False, stderr=full).returncode == 1


def test_an_enqueue_that_stops_part_way_says_how_far_it_came(lone):
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as closed_pipe, open("/dev/full", "w") as full:
        for queue, output in (("piped", closed_pipe), ("full", full)):
            done = lone.run("queue", "enqueue", queue, "--lines", "a\nb\nc", check=False,
                            stdout=output)
            assert done.returncode == 1 and "added 1 of the 3" in done.stderr
            assert lone.json("queue", "length", queue)["waiting"] == 1


def test_a_closed_output_is_never_one_of_the_commands_own_files(lone):
    lone.run("queue", "enqueue", "jobs", "job-1")
    with open(lone.work / "said", "w") as said:
        done = lone.run("queue", "dequeue", "jobs", check=False, stderr=said,
                        preexec_fn=lambda: os.closerange(0, 2))
    assert done.returncode == 1 and "Bad file descriptor" in (lone.work / "said").read_text()
    assert lone.run("queue", "length", "jobs").stdout.startswith("1 waiting")


def test_a_name_makes_no_row_and_steers_no_terminal(lone):
    lone.run("ledger", "open", FORGED, 5)
    lone.run("storage", "put", "-", FORGED, input="")
    lone.run("run", "--name", "p", "--", "sh", "-c",
             'cd /perdure/journal; echo >> plain; echo >> "$0"', FORGED)

    for words in ("ledger entries", "storage ls", "journal p --list", "journal p"):
        shown = lone.run(*words.split()).stdout
        assert r"x\n2   2031-01-01  forged\x1b[8m\u009b8m" in shown, words
    assert "\x1b" not in lone.refusal("storage", "mkdir", FORGED)


def test_json_steers_no_terminal(lone):
    text = FORGED + "\x7f"
    lone.run("ledger", "open", text, 5)
    lone.run("queue", "enqueue", "jobs", text)

    for words in ("ledger entries --json", "queue dequeue jobs --json"):
        shown = lone.run(*words.split()).stdout
        assert json.dumps(text).replace("\x7f", r"\u007f") in shown, words


def test_saved_copies_outlive_a_power_cut(lone):
    lone.run("storage", "put", "-", "plan", input="the plan")
    lone.run("run", "--detach", "--name", "p", "--", "sleep", 1000)
    image, disk = lone.work / "image", lone.work / "disk"
    disk.mkdir()
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "64M"], check=True, capture_output=True)

    def on_disk(action):
        with new_loop_device(image) as device:
            subprocess.run(["mount", device, disk], check=True)
            try:
                return action()
            finally:
                folder = os.open(disk, os.O_RDONLY)
                fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
                os.close(folder)
                subprocess.run(["umount", "--lazy", disk], check=True)

    on_disk(lambda: lone.run("storage", "get", "plan", disk))
    assert on_disk((disk / "plan").read_text) == "the plan"
    lone.run("storage", "put", "-", "plan", input="a later plan")
    on_disk(lambda: lone.run("storage", "get", "plan", disk))
    assert on_disk((disk / "plan").read_text) == "a later plan"
    on_disk(lambda: lone.run("core", "p", "--output", disk / "core"))
    assert on_disk((disk / "core").read_bytes).startswith(b"\x7fELF")
