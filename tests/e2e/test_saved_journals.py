"""`journal --into` never destroys or exposes what it has saved."""

import mmap
import stat
import subprocess

import pytest
from conftest import eventually

LINES = "".join(f"invoice {number}\n" for number in range(1, 2001))


def journal(site, script, *options):
    site.run("run", *options, "--name", "p", "--", "sh", "-c", f"({script}) >> /perdure/journal/j")


def save(site):
    site.run("journal", "p", "--into", "saved", umask=0)
    return site.work / "saved/p/j"


def copies(site):
    return {path.name: path.read_text() for path in (site.work / "saved/p").iterdir()}


def test_a_copy_is_private_and_grows_with_its_journal(lone):
    journal(lone, "echo one")
    copy = save(lone)
    assert [stat.S_IMODE(path.stat().st_mode) for path in (copy, copy.parent, copy.parents[1])] == [
        0o600, 0o700, 0o700]

    copy.chmod(0o644)
    journal(lone, "echo two", "--replace")
    save(lone)
    assert copies(lone) == {"j": "one\ntwo\n"}
    assert stat.S_IMODE(copy.stat().st_mode) == 0o600


def test_a_trimmed_journal_is_saved_beside_the_whole_copy(lone):
    journal(lone, "for i in $(seq 2000); do echo invoice $i; done")
    save(lone)
    lone.run("retain", "p", "--keep-journals", "1KiB")
    start = eventually(lambda: lone.json("journal", "p")["start"], "the trim")

    for _ in range(2):
        save(lone)
        assert copies(lone) == {"j.~1~": LINES, "j": LINES[start:]}


def test_a_trimmed_journal_that_begins_like_its_copy_is_saved_beside_it(lone):
    journal(lone, "echo toll")
    save(lone)
    journal(lone, "for i in $(seq 2000); do echo toll; done", "--replace")
    lone.run("retain", "p", "--keep-journals", "1KiB")
    eventually(lambda: lone.json("journal", "p")["start"], "the trim")

    save(lone)
    assert copies(lone).get("j.~1~") == "toll\n"


def test_a_copy_that_only_the_cache_holds_is_saved_again(lone):
    """The disk loses the bytes behind Linux's back, as it does when a write-back fails."""
    text, image, folder = b"the-only-invoice", lone.work / "disk.img", lone.work / "saved"
    journal(lone, f"printf {text.decode()}")
    folder.mkdir()
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "16M"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, folder], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a file system")
    try:
        with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
            save(lone)
            disk[disk.find(text)] = 0
            assert disk.find(text) < 0
            save(lone)
            assert disk.find(text) >= 0
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_another_run_of_the_same_name_overwrites_nothing(lone):
    for text in ("abc", "ab", "xyzw"):
        journal(lone, f"printf {text}")
        save(lone)
        lone.run("rm", "--purge", "p")

    assert copies(lone) == {"j.~1~": "abc", "j.~2~": "ab", "j": "xyzw"}


def test_a_link_in_the_folder_is_not_followed(lone):
    journal(lone, "echo secret")
    for folder in ("saved/p", "other", "elsewhere"):
        (lone.work / folder).mkdir(parents=True)
    (lone.work / "saved/p/j").symlink_to(lone.work / "elsewhere/j")
    (lone.work / "other/p").symlink_to(lone.work / "elsewhere")

    assert save(lone).read_text() == "secret\n"
    assert "other/p" in lone.refusal("journal", "p", "--into", "other")
    assert not list((lone.work / "elsewhere").iterdir())


def test_a_journal_is_not_joined_to_that_of_a_later_process_of_its_name(lone):
    journal(lone, "yes old | head -c 20000000")
    with lone.start("journal", "p", "j") as command:
        assert command.stdout.readline() == "old\n"
        lone.run("rm", "--purge", "p")
        journal(lone, "yes new | head -c 20000000")
        assert command.stdout.read().count("new") == 0
        assert command.wait() != 0
