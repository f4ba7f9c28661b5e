"""An upgrade waits for what is on its way between a program's threads and processes."""

import pytest
from upgrades import AWAIT_GO, IDLE, is_refused, printed, python, raise_flag, start

AWAIT_UPGRADE = "while not perdure.upgrade_wanted(): time.sleep(0.02)"
BOTH_MODES = pytest.mark.parametrize("options", [(), ("--parallel=2",)])
# Each sets `r` and `w` to the descriptors of its two ends.
CHANNELS = {
    "pipe": "r, w = os.pipe()",
    "pair": "import socket\nr, w = (end.detach() for end in socket.socketpair())",
    "tcp": "import socket\nport = socket.create_server(('127.0.0.1', 0))\n"
           "w = socket.create_connection(port.getsockname()).detach()\n"
           "r = port.accept()[0].detach()",
}


def upgraded_output(site):
    site.run("upgrade", "p", "--watch", 3600, *python("v2", ""))
    return site.run("logs", "p").stdout.split()


@pytest.mark.parametrize("channel, afterwards", [
    ("pipe", ""), ("pipe", "os.close(r); os.close(w)"), ("pair", "os.close(r)"), ("tcp", "")])
def test_a_child_reads_all_that_it_was_sent_whoever_holds_the_ends(lone, channel, afterwards):
    """Its pause is longer than an upgrade waits for a child that is merely busy."""
    start(lone, f"""
{CHANNELS[channel]}
if os.fork() == 0:
    for pause in 4, 0, 0:
        print(os.read(r, 3).decode())
        time.sleep(pause)
{AWAIT_UPGRADE}
os.write(w, b"onetwo")
{afterwards}
perdure.upgrade_point()""")
    assert upgraded_output(lone) == ["v1", "one", "two", "v2"]


@BOTH_MODES
@pytest.mark.parametrize("channel", ["pipe", "pair"])
def test_a_program_reads_all_that_an_ended_child_has_sent_it(lone, channel, options):
    lone.run("queue", "enqueue", "jobs", "onetwosix")
    start(lone, f"""
{CHANNELS[channel]}
if os.fork() == 0:
    os.write(w, perdure.Queue.open("queue-0", "jobs").dequeue().body)
    os._exit(0)
os.wait()
{AWAIT_UPGRADE}
while True:
    perdure.upgrade_point()
    print(os.read(r, 3).decode())""", *options)
    assert upgraded_output(lone) == ["v1", "one", "two", "six", "v2"]


@BOTH_MODES
def test_bytes_that_nobody_means_to_read_do_not_stop_an_upgrade(lone, options):
    start(lone, f"""
import multiprocessing, subprocess
tokens, wake_ups = os.pipe(), os.pipe()
os.write(tokens[1], b"++++")
os.write(wake_ups[1], b"abc")
os.read(wake_ups[0], 1)
pool = multiprocessing.Pool(2)
pool.map(abs, range(4))
chatty = subprocess.Popen("yes", stdout=subprocess.PIPE)
chatty.stdout.readline()
helper = subprocess.Popen("yes | sleep 1d", shell=True)
{IDLE}""", *options)
    assert upgraded_output(lone) == ["v1", "v2"]


def test_a_program_that_reads_an_endless_child_is_upgraded(lone):
    start(lone, """
import subprocess
child = subprocess.Popen(["seq", "inf"], stdout=subprocess.PIPE, bufsize=0)
while child.stdout.read(100): perdure.upgrade_point(); time.sleep(0.02)""")
    assert upgraded_output(lone) == ["v1", "v2"]


def test_children_that_never_stop_talking_do_not_hold_up_an_upgrade(lone):
    start(lone, f"""
import multiprocessing
manager = multiprocessing.Manager()
progress = manager.dict()
def report():
    while True: progress[0] = 1; time.sleep(0.01)
progress[0] = 0
multiprocessing.Process(target=report).start()
{IDLE}""")
    assert upgraded_output(lone) == ["v1", "v2"]


def test_a_thread_that_keeps_a_socket_full_does_not_hold_up_an_upgrade(lone):
    start(lone, f"""
import threading
{CHANNELS["pair"]}
if os.fork() == 0:
    while os.read(r, 4000): time.sleep(0.06)
def feed():
    while True: os.write(w, b"ab" * 2048)
os.write(w, b"ab" * 100000)
threading.Thread(target=feed).start()
{IDLE}""")
    assert upgraded_output(lone) == ["v1", "v2"]


@pytest.mark.parametrize("first, later", [("pass", "worker.start()"), ("worker.start()", "pass")])
def test_a_message_is_finished_though_the_thread_that_dequeued_it_has_ended(lone, first, later):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import queue, threading
handed = queue.SimpleQueue()
def work():
    while body := handed.get():
        {AWAIT_GO}
        print(body.decode())
def fetch():
    handed.put(perdure.Queue.open("queue-0", "jobs").dequeue().body)
    {later}
    print("fetched")
    {AWAIT_UPGRADE}
worker, fetcher = threading.Thread(target=work), threading.Thread(target=fetch)
{first}
fetcher.start()
fetcher.join()
{IDLE}""")
    printed(lone, "fetched")
    assert is_refused(lone)

    raise_flag(lone, "go")
    assert upgraded_output(lone) == ["v1", "fetched", "invoice", "v2"]


@pytest.mark.parametrize("dispatch, options", [
    ("work(body)", ("--parallel=2",)),
    ("Thread(target=work, args=[body]).start()", ()),
    ("Thread(target=work, args=[body]).start(); handed.get()", ()),
], ids=["itself", "ends", "rests"])
def test_an_upgrade_fails_rather_than_cut_off_slow_work_on_an_ended_threads_message(
        lone, dispatch, options):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import queue
from threading import Thread
handed = queue.SimpleQueue()
def work(body):
    print("working")
    {AWAIT_GO}
    print(body.decode())
def fetch(): handed.put(perdure.Queue.open("queue-0", "jobs").dequeue().body)
def receive():
    body = handed.get()
    while os.path.exists(f"/proc/self/task/{{fetcher.native_id}}"): time.sleep(0.02)
    {dispatch}
fetcher = Thread(target=fetch)
Thread(target=receive).start()
fetcher.start()
{IDLE}""", *options)
    printed(lone, "working")
    assert "a thread is still busy" in lone.refusal("upgrade", "p", *python("v2", ""))

    raise_flag(lone, "go")
    printed(lone, "invoice")
    assert upgraded_output(lone) == ["v1", "working", "invoice", "v2"]


def test_a_worker_stays_an_heir_once_its_starter_has_reached_a_point(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
from threading import Thread
handed = []
def work(body):
    print("working")
    {AWAIT_GO}
    print(body.decode())
fetcher = Thread(target=lambda: handed.append(perdure.Queue.open("queue-0", "jobs").dequeue().body))
fetcher.start()
fetcher.join()
while os.path.exists(f"/proc/self/task/{{fetcher.native_id}}"): time.sleep(0.02)
Thread(target=work, args=handed).start()
{IDLE}""")
    printed(lone, "working")
    assert "a thread is still busy" in lone.refusal("upgrade", "p", *python("v2", ""))

    raise_flag(lone, "go")
    printed(lone, "invoice")
    assert upgraded_output(lone) == ["v1", "working", "invoice", "v2"]


def test_a_heartbeat_is_no_obstacle_if_each_thread_that_dequeues_ends_with_a_point(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
def beat():
    while True: time.sleep(0.05)
def work():
    print(perdure.Queue.open("queue-0", "jobs").dequeue().body.decode())
    perdure.upgrade_point()
threading.Thread(target=beat).start()
threading.Thread(target=work).start()
{IDLE}""")
    printed(lone, "invoice")
    assert upgraded_output(lone) == ["v1", "invoice", "v2"]


@BOTH_MODES
def test_other_threads_long_writes_land_whole(lone, options):
    start(lone, f"""
import itertools, threading
def write(file):
    for byte in itertools.cycle([b"x", b"y"]): os.pwrite(file, byte * 9_000_000, 0)
{AWAIT_UPGRADE}
for path in "/d/a", "/d/b":
    threading.Thread(target=write, args=[os.open(path, os.O_WRONLY | os.O_CREAT)]).start()
    while os.path.getsize(path) == 0: pass
{IDLE}""", *options)
    lone.run("upgrade", "p", "--watch", 3600, *python("v2", """
for path in "/d/a", "/d/b":
    found = open(path, "rb").read()
    print(found.count(found[0]))"""))
    assert lone.run("logs", "p").stdout.split() == ["v1", "v2", "9000000", "9000000"]
