"""What takes real clocks, real CPU time or the real commands. tests/kernel has the rest."""

import signal
import struct

import pytest
from clocks import DAY_S, up_later
from conftest import BUILD

DEADLINES = BUILD / "tests/kernel_programs/deadlines"
ON_THE_WALL = {"sleep until wall", "sleep until tai", "futex until wall", "file until wall",
               "file until set", "signal until wall"}
ON_BOOT_TIME = {"sleep until boot", "sleep for boot", "file for boot", "signal for boot"}


def ended_waits(site, count):
    site.wait_for_lines("waits", 1 + count)
    site.run("checkpoint", "waits")
    return set(site.run("logs", "waits").stdout.splitlines()[1:])


@pytest.mark.parametrize("words", [["--", DEADLINES], ["--", DEADLINES, "computing"],
                                   ["--parallel=2", "--", DEADLINES, "computing"]],
                         ids=["asleep", "computing", "parallel"])
def test_an_outage_counts_toward_the_deadlines_whose_clocks_run_through_it(lone, words):
    lone.run("run", "--detach", "--name", "waits", *words)
    lone.wait_for_lines("waits", 1)
    lone.kill()
    up_later(lone, DAY_S)

    assert ended_waits(lone, 10) == ON_THE_WALL | ON_BOOT_TIME


def test_setting_the_wall_clock_ends_the_waits_for_a_time_of_day(lone):
    lone.kill()
    up_later(lone, 0)
    lone.run("run", "--detach", "--name", "waits", "--", DEADLINES)
    lone.wait_for_lines("waits", 1)
    with open(lone.work / "dials", "r+b") as dials:
        dials.write(struct.pack("q", DAY_S))

    assert ended_waits(lone, 6) == ON_THE_WALL


def test_a_loop_gets_sigxcpu_at_its_soft_limit_and_sigkill_at_its_hard_one(lone):
    script = "trap 'echo warned' XCPU; ulimit -St 1; ulimit -Ht 2; while :; do :; done"
    done = lone.run("run", "--", "sh", "-c", script, check=False)

    assert done.returncode == 128 + signal.SIGKILL
    assert done.stdout.count("warned") == 1


def test_calls_count_as_system_time(lone):
    script = "import os\nwhile os.times().system == 0: pass"
    lone.run("run", "--", "python3", "-c", script)


def test_the_callers_host_name_is_not_passed_on(lone):
    done = lone.run("run", "--name", "job", "--", "bash", "-c", "echo $HOSTNAME; uname -n",
                    env={**lone.env, "HOSTNAME": "laptop"})
    variable, host = done.stdout.split()

    assert variable == host and host.startswith("job-")


SECRETS = """
import ctypes, mmap, os, sys, time
def spell(pages, word):
    for place, letter in enumerate(word):
        pages[place] = letter ^ 32
kept = [mmap.mmap(-1, 4096, kind) for kind in (mmap.MAP_PRIVATE, mmap.MAP_SHARED, mmap.MAP_PRIVATE)]
for pages, word in zip(kept, (b"privatesecret", b"sharedsecret", b"nosecretatall")):
    spell(pages, word)
    if b"atall" not in word:
        pages.madvise(mmap.MADV_DONTDUMP)
for name in sys.argv[1:]:
    kept.append(mmap.mmap(os.open(name, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
named = os.open("/dev/shm/key", os.O_RDWR | os.O_CREAT)
os.ftruncate(named, 4096)
kept.append(mmap.mmap(named, 0))
spell(kept[-1], b"namedsecret")
if os.fork() == 0:
    ctypes.CDLL(None).prctl(4, 0)
    print(os.getpid(), flush=True)
time.sleep(1000)
"""


def test_a_core_holds_no_more_than_linuxs_would(lone):
    (lone.work / "app").mkdir()
    (lone.work / "app/key").write_text("FILESECRET")
    lone.run("storage", "put", "app/key", "key")
    lone.run("run", "--detach", "--name", "vault", "--bundle", "app", "--mount", "/data=storage-0",
             "--", "python3", "-c", SECRETS, lone.work / "app/key", "/data/key")
    lone.wait_for_lines("vault", 1)
    lone.run("checkpoint", "vault")
    lone.run("core", "vault")

    core = (lone.work / "vault.core").read_bytes()
    words = [b"PRIVATESECRET", b"SHAREDSECRET", b"FILESECRET", b"NAMEDSECRET", b"NOSECRETATALL"]
    assert [word for word in words if word in core] == [b"NOSECRETATALL"]
    child = lone.run("logs", "vault").stdout.strip()
    assert "PR_SET_DUMPABLE" in lone.refusal("core", "vault", "--pid", child)
