"""A take or a dequeue with a timeout, whose server has stopped answering."""

import time

import pytest
from conftest import BUILD, Site, frozen
from python_programs import GRANTS
from signalled_programs import HEAD, last_words, start


@pytest.mark.parametrize("crashes", [False, True])
def test_it_ends_and_the_message_that_it_had_got_goes_back_uncounted(lone, crashes):
    start(lone, """
import errno
jobs.enqueue("tour")
hold()
for _ in range(2):
    try: jobs.take(0.1)
    except OSError as error: print(errno.errorcode[error.errno], flush=True)
job = jobs.take()
print(job.body, job.deliveries)
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 3)
        if crashes:
            lone.kill("node-0")
    lone.run("up")

    assert last_words(lone) == "b'tour' 1"
    assert lone.run("logs", "program").stdout.split()[1:3] == ["ETIMEDOUT"] * 2


@pytest.mark.parametrize("queue", ["jobs", "other"])
@pytest.mark.parametrize("crashes", [False, True])
def test_the_next_take_gets_that_message_and_not_the_one_behind_it(lone, queue, crashes):
    start(lone, f"""
import contextlib
other = perdure.Queue.open("queue-0", "jobs")
jobs.enqueue("first"), jobs.enqueue("second")
hold()
with contextlib.suppress(OSError): jobs.take(0.1)
following = {queue}.start_take()
with contextlib.suppress(OSError): following.wait(0.1)
print("waiting", flush=True)
print(following.wait().body)
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 2)
        if crashes:
            lone.kill("node-0")
    lone.run("up")

    assert last_words(lone) == "b'first'"


def test_a_dequeue_ends_and_removes_nothing(lone):
    start(lone, """
import errno
jobs.enqueue("tour")
hold()
for _ in range(2):
    try: jobs.dequeue(0.1)
    except OSError as error: print(errno.errorcode[error.errno], flush=True)
print(jobs.dequeue(3600))
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 3)

    assert last_words(lone) == "Message(id=1, body=b'tour')"
    assert lone.run("logs", "program").stdout.split()[1:3] == ["ETIMEDOUT"] * 2


def test_a_dequeue_is_not_held_up_by_a_later_wait_on_its_queue(lone):
    # The handler runs once the dequeue is waiting. Of the two waits that it starts, one stays.
    start(lone, """
import contextlib
later = []
def go_on(*_):
    later.extend(jobs.start_dequeue() for _ in range(2))
    perdure.Queue.open("queue-0", "jobs").enqueue("tour")
signal.signal(signal.SIGALRM, go_on)
hold()
signal.setitimer(signal.ITIMER_REAL, 0.2)
with contextlib.suppress(perdure.CallError): jobs.dequeue(1)
print("ended", flush=True)
hold()
""")
    lone.run("kill", "--signal", "USR1", "program")

    lone.wait_for_lines("program", 3)


@pytest.mark.parametrize("crashes", [False, True])
def test_a_dequeue_whose_server_stops_at_the_removal_ends_and_loses_nothing(lone, crashes):
    # It holds between the dequeue's two calls, so that the freeze falls there.
    start(lone, """
import errno
jobs.enqueue("first"), jobs.enqueue("second")
remove = perdure.Queue.try_dequeue
perdure.Queue.try_dequeue = lambda queue: hold() or remove(queue)
try: jobs.dequeue(1)
except OSError as error: print(errno.errorcode[error.errno], flush=True)
print(jobs.dequeue().body, jobs.dequeue().body, jobs.length().waiting)
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 2)
        if crashes:
            lone.kill("node-0")
    lone.run("up")

    assert last_words(lone) == "b'first' b'second' 0"
    assert lone.run("logs", "program").stdout.split()[1] == "ETIMEDOUT"


@pytest.mark.parametrize("removal", ["start_take()", "_start_dequeue(Op.DEQUEUE)"])
def test_no_other_consumer_overtakes_a_message_that_was_given_up(lone, removal):
    lone.run("run", "--detach", "--name", "rival", *GRANTS,
             "--bundle", BUILD / "python", "--env", f"PYTHONPATH={BUILD / 'python'}",
             "--", "/usr/bin/python3", "-c",
             HEAD + "hold()\nprint(jobs.dequeue().body, jobs.dequeue().body)")
    lone.wait_for_lines("rival", 1)
    start(lone, f"""
import contextlib
from perdure._library import Op
jobs.enqueue("first"), jobs.enqueue("second")
hold()
with contextlib.suppress(OSError): jobs.{removal}.wait_or_cancel(0.1)
hold()
""")
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 2)
        lone.run("kill", "--signal", "USR1", "rival")
        lone.wait_for("rival", lambda process: "queue-0" in (process.get("waiting_for") or ""))

    lone.run("wait", "rival")
    assert lone.run("logs", "rival").stdout.splitlines()[-1] == "b'first' b'second'"


def test_a_take_times_out_although_no_life_lasts_as_long_as_its_timeout(lone):
    start(lone, """
import errno
hold()
try: jobs.take(8)
except OSError as error: print(errno.errorcode[error.errno], perdure.status().running_s >= 8)
""")
    lone.run("kill", "--signal", "USR1", "program")
    for _ in range(10):
        time.sleep(3)
        if "ETIMEDOUT" in lone.run("logs", "program").stdout:
            break
        lone.kill("node-0")
        lone.run("up")
    else:
        pytest.fail("each resume started the timeout again")

    assert last_words(lone) == "ETIMEDOUT True"


POLLER = """
import errno, threading
queues = [perdure.Queue.open("queue-0", "jobs") for _ in range(200)]
errors = []
def poll(queue):
    for _ in range(6):
        try: queue.take(0.05)
        except OSError as error: errors.append(error.errno)
hold()
threads = [threading.Thread(target=poll, args=[queue]) for queue in queues]
for thread in threads: thread.start()
for thread in threads: thread.join()
print(errors.count(errno.ETIMEDOUT), flush=True)
print(queues[0].take(3600).body.decode())
"""


@pytest.mark.parametrize("language", ["c++", "python"])
def test_more_takes_time_out_in_an_outage_than_a_node_would_keep(lone: Site, language: str) -> None:
    if language == "python":
        start(lone, POLLER, "--memory", "8G")
    else:
        lone.run("run", "--detach", "--name", "program", *GRANTS, "--memory", "8G", "--",
                 BUILD / "tests/programs/poller")
        lone.wait_for_lines("program", 1)
    with frozen(lone, "queue-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 2)
    lone.run("queue", "enqueue", "jobs", "tour")

    assert last_words(lone) == "tour"
    assert lone.run("logs", "program").stdout.split()[1] == "1200"
