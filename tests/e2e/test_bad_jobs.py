"""A message whose taker fails, and the commands that deal with it."""

import errno
import fcntl
import json
import os
import re
import shutil
import signal
import socket
import struct
import termios
import urllib.request

import pytest
from conftest import BUILD, PROGRAMS, eventually

TAKE = """
import os, perdure, sys, time
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
def pay(): ledger.transfer("firm", "carrier", 10)
def linger():
    print("lingering", flush=True)
    time.sleep(1e6)
job = jobs.take()
"""
FINDS_NONE = """
def finds_none(queue):
    try: queue.try_take()
    except perdure.CallError as error: return error.errno == 11
assert finds_none"""


@pytest.fixture
def site(lone):
    shutil.copytree(BUILD / "python" / "perdure", lone.work / "app" / "perdure")
    lone.run("ledger", "open", "firm", 1000)
    lone.run("ledger", "open", "carrier")
    return lone


def work(site, rest, *options):
    site.run("run", "--detach", "--name", "w", "--bundle", "app", "--grant", "*-0", "--env",
             f"PYTHONPATH={site.work / 'app'}", "--mount", "/m=storage-0", *options, "--",
             "/usr/bin/python3", "-c", TAKE + rest)


def counts(site):
    found = site.json("queue", "length", "jobs")
    return found["waiting"], found["taken"], found.get("set_aside", 0)


def await_setting_aside(site):
    """Of the only job, while the worker waits for another. It must then get just that one."""
    eventually(lambda: counts(site) == (0, 0, 1), "the job to be set aside")
    site.run("queue", "enqueue", "jobs", "next")
    site.run("wait", "w")
    assert counts(site) == (0, 0, 1)


def at_rest(site):
    eventually(lambda: counts(site)[1] == 0, "the message to be given up")
    return counts(site)


@pytest.mark.parametrize("rest, options", [
    ("pay(); 1 / 0", ()),
    ("pay(); os.abort()", ()),
    ("pay(); sys.exit(0)", ()),
    ("pay(); 1 / 0", ("--parallel=2",)),
    ("jobs.handle.close(); time.sleep(0.1); pay(); 1 / 0", ()),
    ("import _thread; _thread.start_new(jobs.handle.close, ()); time.sleep(0.1); pay()", ()),
    ("jobs.handle.close(); perdure.Queue.open('queue-0', 'done').enqueue('x')", ()),
    ("ledger.start_transfer('firm', 'carrier', 10).wait(); jobs.handle.close(); pay()", ()),
    ("perdure.journal('j').append('x'); os._exit(1)", ()),
    ("r, w = os.pipe(); os.fork() or (os.close(w), os.read(r, 1), os._exit(0)); "
     "jobs.handle.close(); os.close(w); os.wait(); pay()", ()),
    ("os.system('echo x >> /m/file'); os._exit(1)", ())])
def test_a_job_is_set_aside_if_its_taker_had_changed_something(site, rest, options):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, rest, *options)
    site.run("wait", "w", check=False)

    assert at_rest(site) == (0, 0, 1)
    [message] = site.json("queue", "list")["messages"]
    assert [message[key] for key in ("queue", "body", "taker", "deliveries")] == [
        "jobs", "bad", "w", 1]


@pytest.mark.parametrize("rest, expected", [("pay()", (0, 0, 1)), ("pass", (1, 0, 0))])
@pytest.mark.parametrize("paused", [False, True])
def test_what_a_taker_has_done_is_known_after_a_crash(site, rest, expected, paused):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, f"{rest}; linger()", "--checkpoint-every", 1000)
    site.wait_for_lines("w", 1)
    site.kill()
    site.run("up")
    site.wait_for_state("w", "running")
    if paused:
        site.run("pause", "w")

    site.run("kill", "w")

    assert at_rest(site) == expected


@pytest.mark.parametrize("rest, expected", [("pay()", (0, 0, 1)), ("pass", (1, 0, 0))])
def test_what_a_taker_has_done_is_known_though_its_exit_waits_for_a_server(site, rest, expected):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, "import fcntl; lock = open('/m/lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX); "
         f"job.ack(); job = jobs.take(); {rest}; linger()", "--checkpoint-every", 1000)
    site.wait_for_lines("w", 1)
    site.run("down", "--only", "storage-0", "--only", "queue-0")

    with site.start("kill", "w"):
        site.wait_for_state("w", "exited")
        site.run("up")

    assert at_rest(site) == expected


def test_the_close_of_an_idle_connection_is_no_change(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        work(site, f"import socket; line = socket.create_connection({listener.getsockname()}); "
             "job.ack(); job = jobs.take(); line.close(); linger()")
        site.wait_for_lines("w", 1)
        site.run("kill", "w")

    assert at_rest(site) == (1, 0, 0)


def test_a_write_that_python_flushes_as_it_ends_counts(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, "os.log = open('/m/file', 'a'); job.ack(); job = jobs.take(); os.log.write('x')")
    site.run("wait", "w", check=False)

    assert (at_rest(site), site.run("storage", "cat", "file").stdout) == ((0, 0, 1), "x")


@pytest.mark.parametrize("file, expected", [
    ("/m/file", (0, 0, 1)), ("/perdure/journal/j", (0, 0, 1)), ("/tmp/file", (1, 0, 0))])
def test_a_write_that_is_still_buffered_when_the_queue_closes_counts(site, file, expected):
    site.run("queue", "enqueue", "jobs", "bad")
    site.refusal("run", "--grant", "queue-0", "--mount", "/m=storage-0", PROGRAMS / "quitter", file)

    assert at_rest(site) == expected


@pytest.mark.parametrize("rest", [
    "child = Popen(LATE, stdin=PIPE); os._exit(1)",
    "child = Popen(LATE, stdin=PIPE); jobs.handle.close(); child.communicate()",
    "os.execvp('sh', LATE)"])
def test_a_job_is_set_aside_if_its_work_goes_on_after_its_queue_has_closed(site, rest):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, "from subprocess import *; LATE = ['sh', '-c', 'cat; echo x > /m/file']; " + rest)
    site.run("wait", "w", check=False)

    assert (at_rest(site), site.run("storage", "cat", "file").stdout) == ((0, 0, 1), "x\n")


def test_a_takers_parent_and_its_ended_children_do_not_keep_a_job_from_returning(site):
    site.run("queue", "enqueue", "jobs", "bad")
    site.run("run", "--bundle", "app", "--grant", "*-0", "--env", f"PYTHONPATH={site.work / 'app'}",
             "--", "sh", "-c", '/usr/bin/python3 -c "$0"; true',
             TAKE + "os.system('echo | cat > /dev/null'); os._exit(1)")

    assert at_rest(site) == (1, 0, 0)


@pytest.mark.parametrize("rest, expected", [
    ("pay()", (0, 0, 1)),
    ("assert perdure.Queue.open('queue-0', 'jobs').length() == (0, 1); pay()", (0, 0, 1)),
    (f"{FINDS_NONE}(perdure.Queue.open('queue-0', 'jobs'))", (0, 0, 1))])
def test_what_follows_a_close_decides_its_jobs_fate_even_after_a_resume(site, rest, expected):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, f"jobs.handle.close(); print(flush=True)\n"
               f"while not os.path.exists('/m/go'): time.sleep(0.02)\n{rest}; linger()")
    site.wait_for_lines("w", 1)
    site.run("pause", "w")
    site.run("resume", "--detach", "w")
    (site.dir / "storage-0/files/go").touch()
    site.wait_for_lines("w", 2)

    assert at_rest(site) == expected


@pytest.mark.parametrize("place", ["open('/tmp/job', 'w+b', 0)", "mmap.mmap(-1, 4096)"])
@pytest.mark.parametrize("rest, expected", [("pay()", (0, 0, 1)), ("", (1, 0, 0))])
def test_a_dead_childs_job_follows_a_parent_that_may_have_read_it(site, place, rest, expected):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, f"""
import mmap
job.ack()
place = {place}
if os.fork() == 0:
    job = perdure.Queue.open("queue-0", "jobs").take()
    place.write(job.body)
    os._exit(1)
os.wait()
{rest}""")
    site.run("wait", "w")

    assert at_rest(site) == expected


@pytest.mark.parametrize("telling, expected", [
    ("os.write(2, job.body); os._exit(0)", (0, 0, 1)),
    ("jobs.handle.close(); os.write(2, job.body); os._exit(0)", (0, 0, 1)),
    ("os.mkdir(b'/tmp/' + job.body); os._exit(1)", (0, 0, 1)),
    ("os.write(2, job.body); os._exit(1)", (0, 0, 1)),
    ("jobs.handle.close(); os.write(2, job.body); os._exit(1)", (0, 0, 1)),
    ("os.write(2, job.body); os.close(2); os._exit(1)", (0, 0, 1)),
    ("os.write(2, job.body); os.dup2(1, 2); os._exit(1)", (0, 0, 1)),
    ("os.dup2(os.open('/tmp/log', os.O_CREAT | os.O_WRONLY), 2); job.release(); "
     "job = jobs.take(); os.write(2, b'failed'); os._exit(1)", (1, 0, 0)),
    ("os.dup2(1, 2); os.write(2, b'failed'); os._exit(1)", (1, 0, 0)),
    ("os._exit(1)", (1, 0, 0))])
def test_a_child_may_pass_its_job_on_by_standard_error_or_a_folder(site, telling, expected):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, f"""
job.ack()
outlet, inlet = os.pipe()
if os.fork() == 0:
    os.dup2(inlet, 2)
    jobs = perdure.Queue.open("queue-0", "jobs")
    job = jobs.take()
    {telling}
os.wait()
pay()""")
    site.run("wait", "w")

    assert at_rest(site) == expected


def test_a_supervisor_that_collects_errors_tries_a_failed_job_again(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    child = "import perdure; raise KeyError(perdure.Queue.open('queue-0', 'jobs').take().body)"
    work(site, f"""
import subprocess
job.ack()
for _ in range(2):
    failed = subprocess.run(["sh", "-c", '"$@"; true', "-", sys.executable, "-c", {child!r}],
                            stderr=subprocess.PIPE, text=True)
    print(failed.stderr.splitlines()[-1], jobs.length().waiting, flush=True)""")
    site.run("wait", "w")

    assert site.run("logs", "w").stdout == "KeyError: b'bad' 1\n" * 2
    assert at_rest(site) == (1, 0, 0)


def test_a_job_returns_when_the_child_that_closed_its_queue_ends(site):
    site.run("queue", "enqueue", "jobs", "bad")
    site.run("run", "--detach", "--name", "w", "--bundle", "app", "--grant", "*-0", "--env",
             f"PYTHONPATH={site.work / 'app'}", "--", "sh", "-c",
             '/usr/bin/python3 -c "$0"; echo; sleep 1d', TAKE + "jobs.handle.close()")
    site.wait_for_lines("w", 1)

    assert at_rest(site) == (1, 0, 0)


@pytest.mark.parametrize("statement, expected", [
    ("INSERT INTO paid VALUES (17)", (0, 0, 1)), ("SELECT 17", (1, 0, 0))])
def test_a_statement_that_is_committed_after_its_senders_end_counts(
        empty_site, postgres, statement, expected):
    site = empty_site.up(nodes=1, proxy=re.sub(r"//.*@", "//", postgres.url))
    shutil.copytree(BUILD / "python" / "perdure", site.work / "app" / "perdure")
    postgres.sql("CREATE TABLE paid (n int)")
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, f"""import psycopg2.extras
link = psycopg2.connect("postgresql://perdure:{postgres.password}@localhost/postgres", async_=True)
psycopg2.extras.wait_select(link)
job.ack()
job = jobs.take()
cursor = link.cursor()
cursor.execute("{statement}")
os._exit(0)""", "--connect", "5432=proxy-0")
    site.run("wait", "w")

    assert at_rest(site) == expected


@pytest.mark.parametrize("first", ["pass", "jobs.handle.close()"])
@pytest.mark.parametrize("tell", ["print(job.body, flush=True)", "os.system('echo bad')"])
def test_a_job_that_a_dead_child_has_passed_to_its_parent_is_set_aside(site, first, tell):
    site.run("queue", "enqueue", "jobs", "bad")
    site.run("run", "--bundle", "app", "--grant", "*-0", "--env", f"PYTHONPATH={site.work / 'app'}",
             "--", "sh", "-c", 'job=$(/usr/bin/python3 -c "$0"); echo $job >> /perdure/journal/j',
             TAKE + f"{first}; {tell}; os._exit(1)")

    assert at_rest(site) == (0, 0, 1)


def test_the_delivery_to_a_taker_that_is_parked_and_killed_counts(site):
    site.run("queue", "enqueue", "jobs", "good")
    work(site, """import mmap
areas = [mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE) for _ in range(8)]
job.ack()
coming = jobs.start_take()
print(flush=True)
print(coming.wait().deliveries, flush=True)
while not os.path.exists("/m/go"): time.sleep(0.05)
for area in areas: area[::4096] = b"x" * (len(area) // 4096)
linger()""", "--memory", "128MiB", "--checkpoint-every", "3600")
    site.wait_for_lines("w", 1)
    site.run("checkpoint", "w")
    site.run("queue", "limit", "jobs", 1)
    site.run("queue", "enqueue", "jobs", "huge")
    site.wait_for_lines("w", 2)
    (site.dir / "storage-0/files/go").touch()
    site.wait_for_state("w", "parked")
    site.run("kill", "w")

    assert at_rest(site) == (0, 0, 1)


def test_a_closed_queues_job_is_set_aside_for_a_take_that_waits_already(site):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, "coming = perdure.Queue.open('queue-0', 'jobs').start_take(); "
               "jobs.handle.close(); coming.wait().ack()")
    await_setting_aside(site)


OTHER_THREAD = """import threading
again = perdure.Queue.open("queue-0", "jobs")
def in_another_thread(act):
    other = threading.Thread(target=act)
    other.start()
    other.join()
"""


@pytest.mark.parametrize("rest", [
    "jobs.handle.close(); in_another_thread(lambda: again.try_take().ack())",
    "calls = []; in_another_thread(lambda: calls.append(again.start_take())); jobs.handle.close()"])
def test_a_closed_queues_job_goes_to_no_other_thread_while_its_taker_runs_on(site, rest):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, f"{OTHER_THREAD}{rest}\nprint('waiting', flush=True)\n"
               "while not os.path.exists('/m/go'): time.sleep(0.02)\npay()")
    eventually(lambda: "waiting" in site.run("logs", "w").stdout)
    site.run("pause", "w")
    site.run("resume", "--detach", "w")
    (site.dir / "storage-0/files/go").touch()
    site.run("wait", "w")

    assert at_rest(site) == (0, 0, 1)


def test_a_closed_queues_job_goes_to_no_other_thread_of_an_idle_pool(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, """
import asyncio
from concurrent.futures import ThreadPoolExecutor
job.ack()
def attempt(succeeds):
    with perdure.Queue.open("queue-0", "jobs") as jobs:
        job = jobs.take()
        if succeeds: job.ack()
async def main():
    for succeeds, pool in enumerate([ThreadPoolExecutor(1), ThreadPoolExecutor(1)]):
        await asyncio.wrap_future(pool.submit(attempt, succeeds))
asyncio.run(main())""")
    await_setting_aside(site)


def test_a_closed_queues_job_goes_to_no_thread_for_which_its_taker_waits(site):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, OTHER_THREAD + "jobs.handle.close(); in_another_thread(lambda: again.take().ack())")
    await_setting_aside(site)


def test_a_job_that_was_released_before_the_close_can_be_taken_again(site):
    site.run("queue", "enqueue", "jobs", "bad")
    work(site, "job.release(); jobs.handle.close(); "
               "perdure.Queue.open('queue-0', 'jobs').take().ack()")
    site.run("wait", "w")

    assert counts(site) == (0, 0, 0)


def test_a_waiting_parent_gets_the_job_of_a_child_that_closed_its_queue_and_ended(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, """
job.ack()
if os.fork() == 0:
    with perdure.Queue.open("queue-0", "jobs") as own: own.take()
    print("closed", flush=True)
    while not os.path.exists("/m/go"): time.sleep(0.02)
    os._exit(1)
while jobs.length().waiting: time.sleep(0.02)
coming = jobs.start_take()
print("waiting", flush=True)
coming.wait().ack()""")
    site.wait_for_lines("w", 2)
    (site.dir / "storage-0/files/go").touch()
    site.run("wait", "w")

    assert counts(site) == (0, 0, 0)


@pytest.mark.parametrize("first", ["pass", "job._queue.close()", "os.write(2, b'failed')"])
def test_a_file_that_a_dead_child_has_not_written_does_not_hold_its_job(site, first):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, f"""
job.ack()
scratch = open("/tmp/scratch", "w")
if os.fork() == 0:
    os.dup2(scratch.fileno(), 2)
    job = perdure.Queue.open("queue-0", "jobs").take()
    {first}
    os._exit(1)
os.wait()
linger()""")
    site.wait_for_lines("w", 1)

    assert at_rest(site) == (1, 0, 0)


@pytest.mark.parametrize("rest", [
    "jobs.take(); jobs.take().ack(); "
    "ack = jobs.handle.start(perdure._library.Op.ACK, [job.id], decode=bool)",
    "job.ack(); early, late = jobs.start_take(), jobs.start_take(); "
    "third = late.wait(); pay(); third.ack(); early.wait()"])
def test_a_job_is_not_returned_by_a_close_amid_other_jobs_of_its_queue(site, rest):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad\ngood")
    work(site, f"{rest}; jobs.handle.close(); pay()")
    site.run("wait", "w")

    assert at_rest(site) == (0, 0, 1)


def test_a_rebind_hands_out_no_job_that_was_paid_for(site):
    site.run("queue", "enqueue", "jobs", "paid")
    work(site, "pay(); linger()")
    site.wait_for_lines("w", 1)
    site.run("down", "--only", "queue-0")
    site.run("server", "rebind", "queue-0")
    site.run("up")

    assert counts(site) == (0, 0, 1)
    assert "1 job set aside" in site.run("status").stdout


FETCH_AHEAD = "import select; coming = jobs.start_take(); select.select([jobs.handle], [], []); "


@pytest.mark.parametrize("rest, left", [
    ("pay(); job.ack(); jobs.handle.close()", (1, 0, 0)),
    ("pay(); job.ack()", (1, 0, 0)),
    ("pay(); job.ack(); coming.wait()", (1, 0, 0)),
    ("coming.wait(); pay(); job.ack()", (0, 0, 1)),
    ("perdure._calls._Receiver().peek(coming._number); pay(); job.ack()", (0, 0, 1)),
])
def test_a_change_counts_for_a_job_that_was_fetched_ahead_only_once_it_is_read(site, rest, left):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"{FETCH_AHEAD}{rest}; linger()")
    site.wait_for_lines("w", 1)
    site.run("pause", "w")
    site.run("kill", "w")

    assert at_rest(site) == left


@pytest.mark.parametrize("rest, left", [("pay()", (0, 0, 1)), ("pass", (1, 0, 0))])
def test_an_exit_does_not_give_back_a_job_that_was_peeked_at_and_acted_on(site, rest, left):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"job.ack(); {FETCH_AHEAD}perdure._calls._Receiver().peek(coming._number); "
         f"{rest}; os._exit(0)")
    site.run("wait", "w")

    assert at_rest(site) == left


@pytest.mark.parametrize("rest, aside", [
    ("pay()", ["last"]),
    ("pay(); jobs.handle.close()", ["last"]),
    ("pay(); coming.wait()", ["last"]),
    ("pay(); coming.wait(); pay()", ["next", "last"]),
])
def test_a_job_that_was_passed_over_is_not_set_aside_with_a_later_one(site, rest, aside):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext\nlast")
    work(site, f"job.ack(); {FETCH_AHEAD}last = jobs.take(); {rest}; linger()")
    site.wait_for_lines("w", 1)
    site.run("pause", "w")
    site.run("kill", "w")

    assert at_rest(site) == (2 - len(aside), 0, len(aside))
    assert [one["body"] for one in site.json("queue", "list", "jobs")["messages"]] == aside


@pytest.mark.parametrize("fetch", [
    FETCH_AHEAD, "coming = jobs._start_take(perdure._library.Op.TAKE); "])
def test_a_job_that_has_gone_back_with_its_queue_is_not_given(site, fetch):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"job.ack(); {fetch}jobs.handle.close(); coming.wait(); pay()")
    site.run("wait", "w", check=False)

    assert at_rest(site) == (1, 0, 0)
    assert "has let go of the job" in site.run("logs", "w").stderr


@pytest.mark.parametrize("fetch", [
    FETCH_AHEAD, "coming = jobs._start_take(perdure._library.Op.TAKE); "])
def test_the_runtime_itself_withholds_a_job_that_has_gone_back(site, fetch):
    """The result is read as a C program reads it."""
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"job.ack(); {fetch}jobs.handle.close(); "
               "raw = perdure._calls._Receiver(); (_,) = raw.claim(coming._number); "
               "print(raw.result.error, flush=True); os._exit(0)")
    site.run("wait", "w", check=False)

    assert site.run("logs", "w").stdout == f"{errno.EBADF}\n"
    assert at_rest(site) == (1, 0, 0)


def test_a_finalizer_can_use_the_library_as_the_interpreter_ends(site):
    work(site, """
class Last:
    def __del__(self): perdure.Queue.open("queue-0", "jobs").under(self.lease).enqueue("last")
job.ack()
last = Last()
last.lease = perdure.Lease.acquire(jobs.handle, "depot", 3600)
""")
    site.run("queue", "enqueue", "jobs", "first")
    site.run("wait", "w")

    assert counts(site) == (1, 0, 0), site.run("logs", "w").stderr


PEEK = FETCH_AHEAD.replace("take", "dequeue") + "perdure._calls._Receiver().peek(coming._number); "


@pytest.mark.parametrize("rest, left", [
    ("pay()", (0, 0, 1)),
    ("os.execv('/bin/true', ['true'])", (0, 0, 1)),
    ("pass", (1, 0, 0)),
    ("pay(); coming.close()", (1, 0, 0)),
    ("pay(); coming.wait()", (0, 0, 0)),
])
def test_an_exit_sets_aside_a_dequeued_message_that_was_peeked_at_and_acted_on(site, rest, left):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"job.ack(); {PEEK}{rest}; os._exit(0)")
    site.run("wait", "w")

    assert at_rest(site) == left


@pytest.mark.parametrize("ending", ["pause", "park"])
def test_a_peek_at_a_dequeued_message_counts_after_a_crash(site, ending):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"""job.ack(); {PEEK}print("peeked", flush=True)
import mmap
areas = [mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE) for _ in range(8)]
while not os.path.exists("/m/go"): time.sleep(0.05)
pay()
for area in areas * {ending == "park"}:
    for _ in range(32): area.write(b"x" * (1 << 20))
linger()""", "--memory", "128MiB", "--checkpoint-every", "3600")
    site.wait_for_lines("w", 1)
    site.run("checkpoint", "w")
    site.kill("node-0")
    site.run("up")
    (site.dir / "storage-0/files/go").touch()
    if ending == "pause":
        site.wait_for_lines("w", 2)
        site.run("pause", "w")
    site.wait_for_state("w", "paused", "parked")
    site.run("kill", "w")

    eventually(lambda: counts(site) == (0, 0, 1), "the message to be set aside")


def test_a_rebind_keeps_a_dequeued_message_that_may_never_have_been_given(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="current\nnext")
    work(site, f"job.ack(); {FETCH_AHEAD.replace('take', 'dequeue')}linger()")
    site.wait_for_lines("w", 1)
    site.run("down", "--only", "queue-0")
    site.run("server", "rebind", "queue-0")
    site.run("up")

    assert [one["body"] for one in site.json("queue", "list", "jobs")["messages"]] == ["next"]


def test_a_change_for_an_earlier_job_does_not_count(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="good\nbad")
    work(site, "pay(); later = jobs.take(); job.ack(); print('x'); open('/tmp/x', 'w'); 1 / 0")
    site.run("wait", "w", check=False)

    assert at_rest(site) == (1, 0, 0)


def test_a_job_that_ends_every_taker_ends_three_and_waits_for_an_operator(site):
    work(site, "print(job.deliveries); 1 / 0", "--count", 5)
    site.run("queue", "enqueue", "jobs", "bad")
    eventually(lambda: counts(site) == (0, 0, 1), "the job to be set aside")

    def ended():
        return [name for name, one in site.processes().items() if one["state"] == "exited"]

    eventually(lambda: len(ended()) == 3)
    assert sorted(site.run("logs", name).stdout for name in ended()) == ["1\n", "2\n", "3\n"]
    assert site.run("queue", "length", "jobs").stdout == "0 waiting, 0 taken, 1 set aside\n"
    address = site.parts()["queue-0"]["address"]
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        assert "\nperdure_queue_messages_set_aside 1\n" in page.read().decode()
    assert site.run("queue", "show", "jobs", 1).stdout == "bad"
    assert "IDs or --all" in site.refusal("queue", "requeue", "jobs")

    assert site.run("queue", "requeue", "jobs", "--all").stdout == "1\n"
    eventually(lambda: len(ended()) == 4 and counts(site) == (0, 0, 1), "one more try")
    site.run("queue", "discard", "jobs", 1)
    assert counts(site) == (0, 0, 0)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL], ids=lambda one: one.name)
def test_the_message_of_a_dequeue_that_is_cut_short_returns(site, number):
    body = "x" * 300_000
    site.run("queue", "enqueue", "jobs", "-", input=body)
    with site.start("queue", "dequeue", "jobs") as command:
        eventually(lambda: struct.unpack(
            "i", fcntl.ioctl(command.stdout, termios.FIONREAD, bytes(4)))[0], "its first bytes")
        [held] = site.json("queue", "list", "jobs", "--taken")["messages"]
        assert held["taker"] == "(command line)"
        command.send_signal(number)
        assert command.wait() == -number

    assert at_rest(site) == (1, 0, 0)
    assert site.run("queue", "dequeue", "jobs").stdout == body


def test_closes_that_wait_for_another_server_do_not_make_a_queue_look_empty(site):
    site.run("queue", "enqueue", "jobs", "--lines", "-", input="first\nsecond")
    work(site, """
import resource, signal
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
job.ack()
files = [os.open("/m/tile", os.O_CREAT | os.O_RDWR) for _ in range(4500)]
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
for file in files: os.close(file)
try: jobs.try_take().ack(), print("taken", flush=True)
except OSError as error: print(error, flush=True)""")
    site.wait_for_lines("w", 1)
    site.kill("storage-0")
    site.run("kill", "--signal", "USR1", "w")
    site.wait_for_lines("w", 2)

    assert site.run("logs", "w").stdout == "ready\ntaken\n"


def test_a_body_that_is_not_text_leaves_as_json_whole(site):
    site.run("queue", "enqueue", "jobs", os.fsdecode(b"a\xff"))
    assert json.loads(site.run("queue", "dequeue", "jobs", "--json").stdout)["body_hex"] == "61ff"


def test_an_accounts_entries_add_up_to_its_balance(site):
    for repeated in (False, True):
        done = site.json("ledger", "transfer", "firm", "carrier", 30, "--key", "a-17")
        assert done == {"id": 1, "from_balance": 970, "to_balance": 30, "repeated": repeated}
    assert "entry 1" in site.refusal("ledger", "transfer", "firm", "carrier", 31, "--key", "a-17")
    site.refusal("ledger", "transfer", "firm", "carrier", 30, "--key", "")
    site.run("ledger", "open", "bank", 5)
    site.run("ledger", "transfer", "bank", "firm", 5)

    def entries(*options):
        return [(one["from"], one["to"], one["cents"])
                for one in site.json("ledger", "entries", *options)["entries"]]

    assert entries() == [(None, "firm", 1000), ("firm", "carrier", 30), (None, "bank", 5),
                         ("bank", "firm", 5)]
    assert entries("--account", "bank") == [(None, "bank", 5), ("bank", "firm", 5)]
    assert "opening balance" in site.run("ledger", "entries").stdout
