"""Checkpoints whose size a program chooses hold up that program alone."""

import pytest
from conftest import eventually

# Each of these asks the node something all the time, and prints when it was answered.
NEIGHBOUR = """
import os, time
while True:
    os.listdir("/tmp")
    print(time.time(), flush=True)
    time.sleep(0.005)
"""
# This one changes all that it holds, and then prints the span of its next checkpoint's pause.
HOARDER = """
import mmap, os, signal, sys, time
SIZE = 256 << 20
file = os.open("/tmp/hoard", os.O_CREAT | os.O_RDWR)
shared = mmap.mmap(-1, SIZE)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for number in range(1, 256):
    piece = bytes([number]) * (1 << 20)
    for at in range(0, SIZE, len(piece)):
        if sys.argv[1] == "shared":
            shared[at:at + len(piece)] = piece
        else:
            os.pwrite(file, piece, at)
    print("ready", flush=True)
    last = start = end = time.time()
    while not signal.sigtimedwait([signal.SIGUSR1], 0.002):
        now = time.time()
        if now - last > end - start:
            start, end = last, now
        last = now
    print(start, end, flush=True)
"""


@pytest.mark.parametrize("kind", ["shared", "tmp"])
def test_a_neighbour_is_served_in_the_middle_of_a_long_pause(lone, kind):
    lone.run("run", "--detach", "--name", "neighbour", "--", "/usr/bin/python3", "-c", NEIGHBOUR)
    lone.run("run", "--detach", "--name", "hoarder", "--checkpoint-every", 3600, "--",
             "/usr/bin/python3", "-c", HOARDER, kind)
    lines = 0

    def is_served_in_the_next_pause():
        nonlocal lines
        lone.wait_for_lines("hoarder", lines + 1)
        lone.run("checkpoint", "hoarder")
        lone.run("kill", "--signal", "usr1", "hoarder")
        lines += 2
        lone.wait_for_lines("hoarder", lines)
        start, end = map(float, lone.run("logs", "hoarder").stdout.splitlines()[lines - 1].split())
        margin = (end - start) / 3
        served = map(float, lone.run("logs", "neighbour").stdout.splitlines()[:-1])
        pause_s = lone.processes()["hoarder"]["checkpoint_pause_us"] / 1e6
        return pause_s > 2 * margin and any(start + margin < at < end - margin for at in served)

    eventually(is_served_in_the_next_pause)
