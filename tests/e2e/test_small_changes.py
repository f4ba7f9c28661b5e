"""Checkpoints store what has changed, as often as the user asks."""

from conftest import eventually

# It changes a byte of every page at each step. Its child only keeps the matrix.
COUNTER = """
import mmap, os, random, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
matrix = random.randbytes(12 << 20)
digest = hash(matrix[1:])
own = mmap.mmap(-1, 2 << 20, flags=mmap.MAP_PRIVATE)
shared = mmap.mmap(-1, len(own))
own[:] = shared[:] = matrix[:len(own)]
reader, writer = os.pipe()
if os.fork() == 0:
    os.read(reader, 1)
    os._exit(hash(matrix[1:]) != digest)
for step in range(6):
    own[300::4096] = shared[300::4096] = bytes([step]) * (len(own) // 4096)
    print(step, flush=True)
    signal.sigwait([signal.SIGUSR1])
os.write(writer, b"!")
wanted = bytearray(matrix[:len(own)])
wanted[300::4096] = bytes([step]) * (len(own) // 4096)
print(own[:] == shared[:] == wanted, os.wait()[1], flush=True)
"""
COMPUTER = """
import signal, time
while time.process_time() < 1.5:
    sum(range(100_000))
print("done", flush=True)
signal.pause()
"""
SCRIBBLER = """
import random
while True:
    noise = random.randbytes(2 << 20)
"""


def start(site, program, every_s):
    site.run("run", "--detach", "--name", "it", "--checkpoint-every", every_s, "--",
             "/usr/bin/python3", "-c", program)


def test_patched_and_shared_pages_outlive_a_crash(lone):
    start(lone, COUNTER, 3600)
    for step in range(6):
        lone.wait_for_lines("it", step + 1)
        lone.run("checkpoint", "it")
        if step == 5:
            lone.kill()
            lone.run("up")
        lone.run("kill", "--signal", "usr1", "it")

    lone.run("wait", "it")
    assert lone.run("logs", "it").stdout.splitlines()[-1] == "True 0"


def test_a_program_that_computes_keeps_the_interval_that_it_was_given(lone):
    start(lone, COMPUTER, 86400)
    lone.wait_for_lines("it", 1)

    assert lone.processes()["it"]["checkpoints"] <= 1


def test_a_process_that_stores_more_than_its_share_is_told_of(lone):
    start(lone, SCRIBBLER, 0.05)

    eventually(lambda: "heavy-checkpoints" in lone.run("events").stdout)
