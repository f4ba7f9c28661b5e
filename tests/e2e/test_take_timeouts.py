"""A take or a dequeue with a timeout, whose server has stopped answering."""

import pytest
from test_python_signals import frozen, last_words, start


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
