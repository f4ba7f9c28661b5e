"""A signal's handler that raises during a call of the Python library."""

import pytest
from conftest import eventually, frozen
from lost_locks import output_of_loser, resume
from payments import open_accounts
from signalled_programs import last_words, start, waiting


def interrupt_its_call_to(site, server):
    site.run("kill", "--signal", "USR1", "program")
    site.wait_for("program", lambda process: server in (process.get("waiting_for") or ""))
    site.run("kill", "--signal", "USR2", "program")


@pytest.mark.parametrize("wait", ["jobs.take(3600)", "jobs.start_dequeue().wait(3600)"])
def test_a_handler_runs_during_a_wait_with_a_timeout(lone, wait):
    start(lone, f"hold()\ntry: {wait}\nexcept Rang: print('rang')")
    interrupt_its_call_to(lone, "queue-0")
    assert last_words(lone) == "rang"


@pytest.mark.parametrize("way", ["take", "dequeue", "try_take", "try_dequeue"])
def test_a_message_that_arrives_with_the_signal_is_not_dropped(lone, way):
    start(lone, f"""
jobs.enqueue("invoice")
hold()
try: jobs.{way}()
except Rang: print(tuple(jobs.length()), jobs.try_dequeue().body)
""")
    with frozen(lone, "queue-0"):
        interrupt_its_call_to(lone, "queue-0")
    assert last_words(lone) == "(1, 0) b'invoice'"


@pytest.mark.parametrize("way", ["dequeue()", "try_dequeue()", "dequeue(60)", "take()"])
def test_a_handler_may_raise_wherever_python_runs_one(lone, way):
    """The handler trips itself again, so it runs at each such point, and raises at one of them.
    A message that went back under a new ID had left the queue, and a kill would have lost it.
    The program keeps the exception, and so the frames of the call."""
    start(lone, f"""
import _thread, itertools
trip = map(_thread.interrupt_main, itertools.repeat(signal.SIGUSR2))
def count_down(*_):
    global left
    left -= 1
    if left == 0: raise Rang
    if left > 0:
        for _ in trip: break
signal.signal(signal.SIGUSR2, count_down)
jobs.enqueue("first")
jobs.{way}
hold()
for point in itertools.count(1):
    body = b"%d" % point * 3000
    sent, got, left = jobs.enqueue(body), None, point
    try:
        for _ in trip: break
        got = jobs.{way}
    except Rang as error: kept = error
    unused, left = left, -1
    assert (got is None) == (unused <= 0), f"what was raised at point {{point}} was dropped"
    got = got or jobs.try_dequeue()
    assert (got.id, got.body) == (sent, body), f"another message after point {{point}}"
    if unused > 0: break
print(point > 30, jobs.length().waiting)
""")
    lone.run("kill", "--signal", "USR1", "program")
    assert last_words(lone) == "True 0"


@pytest.mark.parametrize("first, expected", [
    ("pass", "[(1, b'invoice')] 0"),
    ("jobs.handle.close()", "[(1, b'invoice')] 0"),
    ("jobs.handle.close(); perdure.journal('paid').append('x')", "[] 1"),
    ("jobs.handle.close(); message.body", "[] 0"),
    ("jobs.length()", "[] 0"),
    ("open('/perdure/journal/paid', 'ab', 0).write(b'x')", "[] 1"),
    ("message.body", "[] 0"),
    ("import os; os.fork() or os._exit(len(message.body)); os.wait()", "[] 0"),
    ("signal.signal(signal.SIGUSR2, lambda *_: None)", "[] 0")])
def test_a_message_that_a_handler_drops_unread_goes_back(lone, first, expected):
    start(lone, f"""
def work(message):
    {first}
    signal.raise_signal(signal.SIGUSR2)
jobs.enqueue("invoice")
try: work(jobs.dequeue())
except Rang: pass
jobs = perdure.Queue.open("queue-0", "jobs")
left = [jobs.dequeue() for _ in range(jobs.length().waiting)]
print([(one.id, one.body) for one in left], len(jobs.list_set_aside()))
""")
    assert last_words(lone) == expected


@pytest.mark.parametrize("action, ending, expected", [
    ("jobs.length()", "raise Rang", "[b'invoice'] 0"),
    ("perdure.upgrade_point()", "raise Rang", "[b'invoice'] 0"),
    ("os.fork() or os._exit(0); os.wait()", "raise Rang", "[b'invoice'] 0"),
    ("jobs.enqueue('note')", "raise Rang", "[b'note'] 1"),
    ("jobs.length()", "ring_later()", "[b'invoice'] 0"),
    ("os.fork() or os._exit(0); os.wait()", "ring_later()", "[] 0")])
def test_what_a_handler_does_claims_no_message_of_the_code_that_it_interrupted(
        lone, action, ending, expected):
    start(lone, f"""
import os
def ring_later(): signal.signal(signal.SIGUSR2, signal.getsignal(signal.SIGALRM))
def handler(*_):
    {action}
    {ending}
signal.signal(signal.SIGALRM, ring)
signal.signal(signal.SIGUSR2, handler)
def work(message):
    for _ in range(2): signal.raise_signal(signal.SIGUSR2)
jobs.enqueue("invoice")
try: work(jobs.dequeue())
except Rang: pass
left = [jobs.dequeue().body for _ in range(jobs.length().waiting)]
print(left, len(jobs.list_set_aside()))
""")
    assert last_words(lone) == expected


DAEMON = "import threading; threading.Thread(target=lambda: signal.pause(), daemon=True).start()"


@pytest.mark.parametrize("ending, waits", [
    ("signal.raise_signal(signal.SIGUSR2)", 1),
    ("try: signal.raise_signal(signal.SIGUSR2)\nexcept Rang: import os; os._exit(1)", 1),
    ("try: signal.raise_signal(signal.SIGUSR2)\nexcept Rang: message.body", 0),
    ("pass", 0)])
def test_an_interrupted_message_needs_no_finalizer_to_go_back(lone, ending, waits):
    start(lone, f"""
{DAEMON}
jobs.enqueue("invoice")
message = jobs.dequeue()
print("ready", flush=True)
{ending}
""")
    lone.wait_for("program", lambda process: process["state"] == "exited")

    assert waiting(lone) == waits


def test_a_message_that_goes_back_keeps_its_key(lone):
    start(lone, """
jobs.enqueue_once("order-17", "invoice")
def work():
    with jobs:
        message = jobs.dequeue()
        signal.raise_signal(signal.SIGUSR2)
try: work()
except Rang: pass
jobs = perdure.Queue.open("queue-0", "jobs")
jobs.take().ack("paid")
print(tuple(jobs.job("order-17")))
""")
    assert last_words(lone) == "(1, 'done', b'paid')"


@pytest.mark.parametrize("way", ["message = jobs.dequeue()",
                                 "call = jobs.start_dequeue(); jobs.length()"])
def test_a_message_that_is_read_after_its_queue_has_closed_counts_as_dequeued(lone, way):
    start(lone, f"""
jobs.enqueue_once("order-17", "invoice")
message = None
with jobs: {way}
(message or call.wait()).body
hold()
""")
    result = ("queue", "result", "jobs", "order-17", "--json")
    eventually(lambda: '"dequeued"' in lone.run(*result, check=False).stdout)


def test_a_message_that_is_given_but_unread_leaves_its_handle_unreadable(lone):
    start(lone, """
import select
jobs.enqueue("invoice")
call = jobs.start_dequeue()
select.select([jobs.handle], [], [])
message = call.wait()
hold()
print(select.select([jobs.handle], [], [], 0)[0], message.body)
""")
    lone.run("checkpoint", "program")
    lone.kill()
    lone.run("up")
    lone.run("kill", "--signal", "USR1", "program")

    assert last_words(lone) == "[] b'invoice'"


def test_a_thread_that_only_reads_a_message_needs_no_upgrade_point(lone):
    start(lone, """
import concurrent.futures, time
jobs.enqueue("invoice")
message = jobs.dequeue()
pool = concurrent.futures.ThreadPoolExecutor(1)
pool.submit(lambda: message.body).result()
print("ready", flush=True)
while True: perdure.upgrade_point(); time.sleep(0.05)
""")
    lone.run("upgrade", "program", "--watch", 0, "--", "echo", "new")

    assert last_words(lone) == "new"
    assert waiting(lone) == 0


def test_waits_on_an_empty_queue_can_be_closed_last_first(lone):
    start(lone, """
for call in reversed([jobs.start_dequeue() for _ in range(3)]): call.close()
jobs.enqueue("invoice")
print(jobs.try_dequeue())
""")
    assert last_words(lone) == "Message(id=1, body=b'invoice')"


def test_a_message_goes_back_after_its_queue_has_closed(lone):
    start(lone, """
jobs.enqueue("invoice")
with jobs:
    following = jobs.start_dequeue()
    jobs.length()
following.close()
print("closed")
""")
    assert (last_words(lone), waiting(lone)) == ("closed", 1)


@pytest.mark.parametrize("way", ["take", "dequeue"])
def test_a_message_goes_back_after_a_file_lock_is_lost(lone, way):
    start(lone, f"""
import fcntl
jobs.enqueue("invoice")
lock = open("/app/lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
with jobs.start_{way}():
    jobs.length()
    hold()
print(tuple(jobs.length()))
""", "--lock-term", 1)
    lone.run("pause", "program")
    lone.run("run", "--mount", "/app=storage-0", "--", "flock", "/app/lock", "true")
    resume(lone, "program")
    assert len(output_of_loser(lone, "program")) == 1
    eventually(lambda: lone.json("queue", "length", "jobs")["waiting"] == 1)


@pytest.mark.parametrize("way", ["take", "dequeue"])
def test_a_message_goes_back_past_a_later_wait_for_it(lone, way):
    start(lone, f"""
jobs.enqueue("invoice")
first = jobs.start_{way}()
jobs.length()
second = jobs.start_{way}()
first.close()
message = second.wait()
print(message.body, getattr(message, "deliveries", 1))
""")
    assert last_words(lone) == "b'invoice' 1"


def test_a_handler_that_raises_in_wait_or_cancel_leaves_the_outcome(lone):
    open_accounts(lone)
    start(lone, """
call = ledger.start_transfer("customer", "carrier", 100)
ledger.balance("carrier")
decode, call._decode = call._decode, lambda _: signal.raise_signal(signal.SIGUSR2)
try: call.wait_or_cancel(3600)
except Rang: call._decode = decode
print(call.wait().to_balance, end=" ")
try: call.wait()
except perdure.CallError as error: print(error.effect_unknown)
""")
    assert last_words(lone) == "100 True"


def test_a_second_wait_gives_the_outcome_that_the_handler_came_before(lone):
    open_accounts(lone)
    start(lone, """
hold()
call = ledger.start_transfer("customer", "carrier", 100)
try:
    print("waiting", flush=True)
    call.wait()
except Rang: print(call.wait().to_balance)
""")
    with frozen(lone, "ledger-0"):
        lone.run("kill", "--signal", "USR1", "program")
        lone.wait_for_lines("program", 2)
        lone.run("kill", "--signal", "USR2", "program")
    assert last_words(lone) == "100"
