"""Contents that were crafted to have one XXH3 are still told apart."""

import os

MIB = 1 << 20
# Each of the first two stripes begins as XXH3's own secret does there, so only their sum counts.
TWINS = [(bytes.fromhex("b8fe6c39") + bytes([first])).ljust(64, b"\0")
         + (bytes.fromhex("7c01812c") + bytes([1 - first])).ljust(64, b"\0") for first in (0, 1)]
SHARER = """
import mmap, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
page = mmap.mmap(-1, 4096)
if os.fork() == 0:
    signal.pause()
for twin in sys.argv[1:]:
    page[:128] = bytes.fromhex(twin)
    print("written", flush=True)
    signal.sigwait([signal.SIGUSR1])
print(page[:128].hex(), flush=True)
signal.pause()
"""


def test_a_backup_keeps_both_files(site, make_site):
    for name, twin in enumerate(TWINS):
        (site.work / "file").write_bytes(twin.ljust(MIB))
        site.run("storage", "put", "file", f"/{name}")
    site.run("down")
    site.up().run("backup", "backup")
    restored = make_site()
    restored.run("restore", site.work / "backup")
    restored.up()

    for name, twin in enumerate(TWINS):
        restored.run("storage", "get", f"/{name}", "got")
        assert (restored.work / "got").read_bytes()[:128] == twin


def test_a_changed_bundle_is_not_taken_for_the_old_one(lone):
    file = lone.work / "app/data"
    file.parent.mkdir()
    for twin in TWINS:
        file.write_bytes(twin.ljust(33 * MIB))
        os.utime(file, (0, 0))
        shown = lone.run("run", "--bundle", "app", "--", "od", "-An", "-v", "-tx1", "-N128", file)
        assert bytes.fromhex(shown.stdout) == twin


def test_a_checkpoint_has_the_change_of_a_shared_page(lone):
    lone.run("run", "--detach", "--name", "sharer", "--", "python3", "-c", SHARER,
             *(twin.hex() for twin in TWINS))
    lone.wait_for_lines("sharer", 1)
    lone.run("checkpoint", "sharer")
    lone.run("kill", "--signal", "USR1", "sharer")
    lone.wait_for_lines("sharer", 2)
    lone.run("checkpoint", "sharer")
    lone.kill()
    lone.up().run("kill", "--signal", "USR1", "sharer")

    lone.wait_for_lines("sharer", 3)
    assert lone.run("logs", "sharer").stdout.split()[2] == TWINS[1].hex()
