"""A program that takes all it can is stopped at a stated limit, and its neighbours carry on."""

import os

import pytest
from conftest import PROGRAMS
from payments import neighbours, paying

HOG = ("--mount", "/report=storage-0", "--grant", "ledger-0", "--", PROGRAMS / "hog")


# The counts of memory are in MiB, less the program's own stack and data.
@pytest.mark.parametrize("what, options, counts, error", [
    ("memory", ("--memory", "64MiB"), range(48, 64), "ENOMEM"),
    ("tmp", ("--memory", "64MiB"), range(48, 64), "ENOSPC"),
    ("descriptors", (), [65536 - 4], "EMFILE"),
    ("pipes", (), [4096], "ENFILE"),
    ("sockets", (), [256 * 8], "ENOBUFS"),
    ("threads", (), [1024 - 1], "EAGAIN"),
    ("processes", (), [256 - 1], "EAGAIN"),
    ("output", ("--disk", "16MiB"), [15], "EDQUOT"),
    ("journal", ("--disk", "16MiB"), [16], "EDQUOT"),
    ("calls", (), [4096], "EAGAIN"),
])
def test_a_hog_is_refused_at_its_limit(lone, what, options, counts, error):
    with neighbours(lone):
        lone.run("run", *options, *HOG, what)

    count, refusal = lone.run("storage", "cat", "hog").stdout.split()
    assert int(count) in counts and refusal == error


def test_a_full_output_is_reported_with_the_way_out(lone):
    done = lone.run("run", "--disk", "1MiB", "--", "yes", check=False)

    assert done.returncode == 1 and "--disk" in done.stderr
    assert set(done.stdout.split()) == {"y"} and len(done.stdout) <= 2**20


def test_memory_that_is_filled_and_then_hidden_parks_the_process(lone):
    with neighbours(lone):
        lone.run("run", "--detach", "--name", "hog", "--memory", "32MiB", *HOG, "hidden_memory")
        assert "memory limit of 32 MiB" in lone.wait_for_state("hog", "parked")["reason"]


# What it is told of its limit goes into its output, and so a replay must tell it the same.
GROWER = """
import mmap, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
def tell(awaited):
    print(os.sysconf("SC_PHYS_PAGES") >> 8, flush=True)
    signal.sigwait([awaited])
tell(signal.SIGUSR1)
areas = [mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE) for _ in range(8)]
for area in areas:
    for _ in range(32): area.write(b"x" * (1 << 20))
signal.sigwait([signal.SIGUSR2])
more = b"x" * (200 << 20)
del more, area, areas
for _ in range(2): tell(signal.SIGUSR1)
"""


@pytest.mark.parametrize("checkpoints", [False, True])
def test_a_process_that_was_parked_for_memory_goes_on_with_more(lone, checkpoints):
    lone.run("run", "--detach", "--name", "grower", "--memory", "128MiB", "--checkpoint-every",
             3600, "--", "python3", "-Sc", GROWER)
    lone.wait_for_lines("grower", 1)
    lone.run("kill", "--signal", "USR1", "grower")
    lone.wait_for_state("grower", "parked")

    lone.run("resume", "--detach", "--memory", "1GiB", "grower")
    lone.run("kill", "--signal", "USR2", "grower")
    lone.wait_for_lines("grower", 2)
    if checkpoints:
        lone.run("checkpoint", "grower")
    lone.kill("node-0")
    lone.run("up")
    lone.run("kill", "--signal", "USR1", "grower")

    lone.wait_for_lines("grower", 3)
    assert lone.run("logs", "grower").stdout.split() == ["128", "1024", "1024"]


def test_one_huge_write_to_the_output_arrives_whole_across_a_crash(lone):
    size = 48 << 20
    lone.run("run", "--detach", "--name", "loud", "--", "python3", "-c",
             f"import os; assert os.write(1, b'0123456\\n' * {size // 8}) == {size}")
    lone.wait_for("loud", lambda loud: loud["checkpoints"] or loud["state"] == "exited")
    lone.kill()
    lone.run("up")

    lone.run("wait", "loud")
    assert lone.run("logs", "loud").stdout == "0123456\n" * (size // 8)


# It shows that a large program causes no failover, where there were once 79. It is off because a
# busy machine fails it. Set the variable on an idle one with 32 GiB. See journal/long-turns.md.
@pytest.mark.skipif("PERDURE_QUIET_MACHINE" not in os.environ,
                    reason="a busy machine causes failovers of its own")
@pytest.mark.parametrize("work", [
    "os.write(1, bytes(512 << 20))",
    "open('/tmp/big', 'wb').write(bytes(1 << 30)); time.sleep(6)",
    "open('/dev/zero', 'rb', 0).read(2000 << 20)",
    "heap = b'x' * (2 << 30); time.sleep(6)",
    "heap = b'x' * (1 << 30); os.fork() and os.wait()"])
def test_a_program_that_is_large_causes_no_failover(site, work):
    with paying(site, 500, payers=8):
        site.run("run", "--detach", "--name", "big", "--", "python3", "-c",
                 f"import os, time; {work}")
        site.run("wait", "big")

    assert all(process["resumes"] == 0 for process in site.processes().values())
