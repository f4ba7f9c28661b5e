"""An owner's own copy of a process's hot pages speeds a restore up, and nothing depends on it."""

import secrets
import shutil

from conftest import eventually
from disks import MIB, small_disks
from site_files import files_with

# At each signal it checks all its pages, and writes a fifth of them anew.
PROGRAM = """
import mmap, os, random, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def page(seed):
    return os.environb[b"TOKEN"].join(random.Random(seed + n).randbytes(2032) for n in (0, 1))
heap = mmap.mmap(-1, 400 * 4096, flags=mmap.MAP_PRIVATE)
seeds = {}
while True:
    print(all(heap[at:at + 4096] == page(seed) for at, seed in seeds.items()), flush=True)
    for at in random.sample(range(0, len(heap), 4096), 80):
        seeds[at] = random.getrandbits(60)
        heap[at:at + 4096] = page(seeds[at])
    signal.sigwait([signal.SIGUSR1])
"""
# How the ID of such a blob begins, in the index: src/base/local_blob_id.h.
MARK = b"local-1"[::-1]


def holders(site):
    return [path.parts[-3] for path in site.dir.glob("node-*/store/blobs-1.index")
            if MARK in path.read_bytes()]


def step(site):
    count = len(site.run("logs", "it").stdout.splitlines())
    site.run("kill", "--signal", "usr1", "it")
    site.wait_for_lines("it", count + 1)
    site.run("checkpoint", "it")


def start(site):
    token = secrets.token_hex(16)
    site.run("run", "--detach", "--name", "it", "--checkpoint-every", 3600, "--env", "TOKEN", "--",
             "/usr/bin/python3", "-c", PROGRAM, env={**site.env, "TOKEN": token})
    site.wait_for_lines("it", 1)
    for _ in range(16):
        step(site)
    eventually(lambda: holders(site), "a shortcut")
    return token


def test_a_process_resumes_whole_with_its_shortcuts_and_without(site):
    start(site)
    site.kill()
    site.run("up")
    step(site)
    for node in holders(site)[:1]:
        site.kill(node)
    site.wait_for_state("it", "running")
    step(site)

    assert site.run("logs", "it").stdout.split() == ["True"] * 19


def test_only_the_owner_has_them_and_a_purge_reaches_them(site):
    token = start(site)
    assert len(holders(site)) < 4

    site.run("kill", "it")
    site.run("rm", "--purge", "it")

    eventually(lambda: not files_with(site, token), "the erasure")


def test_an_idle_process_tidies_up_once_the_room_is_tight(empty_site):
    site = empty_site
    with small_disks(site, 4) as folders:
        # Room is tight by comparison with what the disks hold.
        site.run("run", "--detach", "--name", "large", "--", "sh", "-c",
                 "head -c 16M /dev/urandom > /tmp/large; echo; sleep 1000")
        site.wait_for_lines("large", 1)
        site.run("checkpoint", "large")
        start(site)
        before = site.processes()["it"]["checkpoints"]

        def has_tidied():
            for folder in folders:
                with open(folder / "ballast", "ab") as ballast:
                    ballast.write(bytes(max(0, shutil.disk_usage(folder).free - 12 * MIB)))
            return site.processes()["it"]["checkpoints"] >= before + 3
        eventually(has_tidied, "its checkpoints")

        for folder in folders:
            (folder / "ballast").unlink()
        site.kill()
        site.run("up")
        site.wait_for_state("it", "running")
        step(site)
        assert site.run("logs", "it").stdout.split() == ["True"] * 18
