"""A process that ends while it waits for a message, or before it has collected one."""

import pytest
from conftest import eventually, frozen
from signalled_programs import last_words, start, waiting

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


def drain(site):
    messages = [site.json("queue", "dequeue", "jobs") for _ in range(waiting(site))]
    return [(message["id"], message["body"]) for message in messages]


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


@pytest.mark.parametrize("way", ["take", "dequeue"])
def test_it_goes_back_though_the_parent_waits_for_it(lone, way):
    start(lone, SUPERVISOR.format(way=way, before="jobs.enqueue('tour')",
                                  after=f"mine = jobs.start_{way}(); print('waiting', flush=True); "
                                  "print(mine.wait().body); exit()"))
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 3)
    assert last_words(lone) == "b'tour'"


@pytest.mark.parametrize("way", ["take", "dequeue"])
def test_a_message_that_it_had_yet_to_collect_goes_back(lone, way):
    start(lone, f"""
import os
jobs.enqueue("tour")
if os.fork() == 0:
    call = jobs.start_{way}()
    jobs.length()
    os._exit(0)
os.wait()
hold()
""")
    eventually(lambda: waiting(lone) == 1, "the message to return")


def test_a_kill_during_a_pause_returns_only_what_the_program_was_not_given(lone):
    start(lone, """
for body in "one", "two", "three", "four": jobs.enqueue(body)
jobs.dequeue()
uncollected = jobs.start_dequeue()
jobs.dequeue()
hold()
""")
    lone.run("pause", "program")
    lone.run("kill", "program")
    assert drain(lone) == [(2, "two"), (4, "four")]


def test_a_kill_returns_a_message_whose_reply_never_came(lone):
    start(lone, """
jobs.enqueue("tour")
hold()
jobs.dequeue()
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for("program", lambda process: "queue-0" in (process.get("waiting_for") or ""))
        lone.run("pause", "program")
    eventually(lambda: waiting(lone) == 0, "the dequeue to run")
    lone.run("kill", "program")
    assert drain(lone) == [(1, "tour")]


def test_a_kill_returns_a_message_that_was_being_given_back(lone):
    start(lone, """
jobs.enqueue("tour")
call = jobs.start_dequeue()
jobs.length()
hold()
call.close()
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for("program", lambda process: "queue-0" in (process.get("waiting_for") or ""))
        lone.run("pause", "program")
    lone.run("kill", "program")
    assert drain(lone) == [(1, "tour")]


def test_the_log_of_a_parked_process_tells_what_it_was_given(lone):
    start(lone, """
import mmap
for body in "one", "two", "three": jobs.enqueue(body)
hold()
uncollected = jobs.start_dequeue()
jobs.dequeue()
jobs.length()
areas = [mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE) for _ in range(8)]
hold()
for area in areas:
    for _ in range(32): area.write(b"x" * (1 << 20))
hold()
""", "--memory", "128MiB", "--checkpoint-every", "3600")
    lone.run("checkpoint", "program")
    lone.run("kill", "--signal", "USR1", "program")
    lone.wait_for_lines("program", 2)
    lone.run("kill", "--signal", "USR1", "program")
    lone.wait_for_state("program", "parked")
    lone.run("kill", "program")
    assert drain(lone) == [(1, "one"), (3, "three")]


def test_a_message_goes_back_though_the_whole_program_has_ended(lone):
    start(lone, """
import os
jobs.enqueue("tour")
hold()
call = jobs.start_dequeue()
hold()
print("leaving", flush=True)
os._exit(0)
""")
    with frozen(lone, "queue-0"):
        for lines in (2, 3):
            lone.run("kill", "--signal", "USR1", "program")
            lone.wait_for_lines("program", lines)
    lone.run("wait", "program")
    assert waiting(lone) == 1
