"""A child that ends while it waits for a message, on a queue that its parent keeps open."""

import pytest
from test_python_signals import frozen, last_words, start

SUPERVISOR = """
import os
{before}
hold()
waits, tells = os.pipe()
if (child := os.fork()) == 0:
    call = jobs.start_{way}()
    os.write(tells, b".")
    call.wait()
os.read(waits, 1)
os.kill(child, signal.SIGKILL)
os.wait()
print("reaped", flush=True)
{after}
print(jobs.{way}().body)
"""


@pytest.mark.parametrize("way", ["take", "dequeue"])
def test_its_wait_takes_no_later_message(lone, way):
    start(lone, SUPERVISOR.format(way=way, before="", after="hold()"))
    lone.run("kill", "--signal", "USR1", "program")
    lone.wait_for_lines("program", 3)
    lone.run("queue", "enqueue", "jobs", "tour")
    lone.run("kill", "--signal", "USR1", "program")
    assert last_words(lone) == "b'tour'"


@pytest.mark.parametrize("way", ["take", "dequeue"])
def test_a_message_that_was_on_its_way_goes_back(lone, way):
    # The first length follows the child's call on the handle, and so comes after its answer.
    start(lone, SUPERVISOR.format(way=way, before="jobs.enqueue('tour')", after="jobs.length()"))
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 2)
    assert last_words(lone) == "b'tour'"
