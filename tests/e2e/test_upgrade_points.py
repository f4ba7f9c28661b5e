"""An upgrade point must be true of every thread, child, pipe and socket of its program."""

import socket

import pytest
from conftest import BUILD, PATIENCE_S, PROGRAMS, eventually
from proxies import Proxied
from upgrades import AWAIT_GO, IDLE, PAY, is_refused, printed, python, raise_flag, start, upgrading


def test_a_parallel_program_that_has_left_its_point_is_not_upgraded(lone):
    """While a child computes, the runtime never has to tell the program to go on."""
    lone.kill("ledger-0")
    start(lone, f"""
if os.fork() == 0:
    while True: pass
print("forked")
{AWAIT_GO}
perdure.upgrade_point()
perdure.Ledger.open("ledger-0")""", "--parallel=2", "--checkpoint-every", 3600)
    printed(lone, "forked")
    raise_flag(lone, "go")
    lone.wait_for("p", lambda one: "ledger-0" in (one["waiting_for"] or ""))
    assert is_refused(lone)


def test_an_upgrade_waits_for_the_close_that_sets_a_dead_childs_job_aside(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
if os.fork() == 0:
    job = perdure.Queue.open("queue-0", "jobs").take()
    {PAY}
    print("paid")
    {AWAIT_GO}
    os._exit(1)
os.wait()
print("reaped")
{IDLE}""")
    printed(lone, "paid")
    lone.kill("queue-0")
    raise_flag(lone, "go")
    printed(lone, "reaped")
    assert is_refused(lone)

    lone.run("up")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    assert lone.json("queue", "length", "jobs")["set_aside"] == 1


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_point_does_not_count_while_another_thread_acts_on_the_takers_job(lone, options):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
def work(job):
    {PAY}
    print("paid")
    {AWAIT_GO}
    job.ack()
threading.Thread(target=work, args=[perdure.Queue.open("queue-0", "jobs").take()]).start()
{IDLE}""", *options)
    printed(lone, "paid")
    lone.run("pause", "p")
    lone.run("resume", "--detach", "p")
    eventually(lambda: "at work on a message" in lone.refusal("upgrade", "p", "--timeout", 1,
                                                              *python("v2", IDLE)), "the reason")

    raise_flag(lone, "go")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    assert lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0}


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_job_is_held_across_a_point_beside_a_thread_that_keeps_paying(lone, options):
    """The taker comes to its point only after a further payment, unless none is being made."""
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, """
import threading
jobs = perdure.Queue.open("queue-0", "jobs")
started = threading.Event()
def pay():
    while True:
        call = perdure.journal("payments").start_append(b"1")
        started.set()
        call.wait()
        time.sleep(0.01)
threading.Thread(target=pay).start()
while True:
    job = jobs.take()
    started.clear()
    started.wait(0.5)
    perdure.upgrade_point()
    jobs.enqueue(job.body)
    job.ack()
    print("round")""", *options)
    printed(lone, "round")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    eventually(lambda: lone.json("queue", "length", "jobs") == {"waiting": 1, "taken": 0})


def test_a_thread_that_is_held_back_for_a_point_goes_on_if_the_taker_waits_for_it(lone):
    start(lone, """
import threading
jobs = perdure.Queue.open("queue-0", "jobs")
threading.Thread(target=threading.Event().wait).start()
rounds = 0
while True:
    jobs.enqueue(b"invoice")
    job = jobs.take()
    helper = threading.Thread(target=perdure.journal("payments").append, args=[b"1"])
    helper.start()
    rounds += perdure.upgrade_wanted()
    helper.join()
    perdure.upgrade_point()
    job.ack()
    print("round", rounds)""", "--checkpoint-every", 3600)
    with upgrading(lone, "v2", IDLE):
        printed(lone, "round 2")
    lone.kill("node-0")
    lone.run("up")
    printed(lone, "round 4")
    assert "v2" not in lone.run("logs", "p").stdout


def test_a_taker_that_leaves_its_acks_to_another_thread_does_not_vouch_for_a_paid_job(lone):
    for body in "first", "second":
        lone.run("queue", "enqueue", "jobs", body)
    start(lone, f"""
from concurrent.futures import ThreadPoolExecutor
jobs, helper = perdure.Queue.open("queue-0", "jobs"), ThreadPoolExecutor(1)
def ack_late(job):
    {AWAIT_GO}
    job.ack()
helper.submit(jobs.take().ack).result()
job = jobs.take()
{PAY}
helper.submit(ack_late, job)
print("paid")
{IDLE}""")
    printed(lone, "paid")
    assert is_refused(lone)

    raise_flag(lone, "go")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    assert lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0}


def test_a_paid_job_whose_ack_was_refused_is_set_aside(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
jobs = perdure.Queue.open("queue-0", "jobs")
with perdure.Lease.acquire(jobs.handle, "payer", 3600) as lease: job = jobs.under(lease).take()
{PAY}
try: job.ack()
except perdure.CallError: print("refused")
{IDLE}""")
    printed(lone, "refused")

    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    assert lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0, "set_aside": 1}


def test_a_first_job_whose_ack_is_left_to_another_thread_is_not_returned(lone):
    lone.run("queue", "enqueue", "jobs", "first")
    start(lone, f"""
import threading
def ack_late(job):
    {AWAIT_GO}
    job.ack()
job = perdure.Queue.open("queue-0", "jobs").take()
{PAY}
threading.Thread(target=ack_late, args=[job]).start()
print("paid")
while not perdure.upgrade_wanted(): time.sleep(0.01)
for _ in range(20): perdure.upgrade_point(); time.sleep(0.01)
open("/d/go", "w")
{IDLE}""")
    printed(lone, "paid")

    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    assert lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0}


@pytest.mark.parametrize("begin_helper", [
    "threading.Thread(target=lambda: (threading.Event().wait(), job.ack())).start()",
    "os.fork() or time.sleep(1e6)"])
def test_no_point_counts_while_a_paid_job_is_held_beside_a_thread_or_child(lone, begin_helper):
    lone.run("queue", "enqueue", "jobs", "first")
    start(lone, f"""
import threading
job = perdure.Queue.open("queue-0", "jobs").take()
{PAY}
{begin_helper}
print("paid")
{IDLE}""")
    printed(lone, "paid")

    assert is_refused(lone)
    assert lone.json("queue", "length", "jobs") == {"waiting": 0, "taken": 1}


def test_a_change_before_a_take_is_no_work_on_its_job(lone):
    lone.run("queue", "enqueue", "jobs", "first")
    start(lone, f"""
import threading
jobs = perdure.Queue.open("queue-0", "jobs")
threading.Thread(target=threading.Event().wait).start()
perdure.journal("progress").append(b"ready")
job = jobs.take()
print("holding")
{IDLE}""")
    printed(lone, "holding")

    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    eventually(lambda: lone.json("queue", "length", "jobs") == {"waiting": 1, "taken": 0})


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_pool_that_is_never_idle_is_upgraded_between_jobs(lone, options):
    """Each thread finishes its job only once the other has taken a new one, or after a second."""
    lone.run("queue", "enqueue", "jobs", "--lines", "-", input="a\nb")
    start(lone, """
import threading
taken = threading.Condition()
def work():
    jobs = perdure.Queue.open("queue-0", "jobs")
    while True:
        perdure.upgrade_point()
        job = jobs.take()
        with taken:
            taken.notify()
            taken.wait(1)
        jobs.enqueue(job.body)
        job.ack()
        os.write(1, b"ended\\n")
threading.Thread(target=work).start()
work()""", *options)
    printed(lone, "ended")

    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    eventually(lambda: lone.json("queue", "length", "jobs") == {"waiting": 2, "taken": 0})


def test_a_point_does_not_count_while_another_thread_has_a_dequeued_message(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
def work():
    print(perdure.Queue.open("queue-0", "jobs").dequeue().body.decode())
    {AWAIT_GO}
    print("done")
    {IDLE}
threading.Thread(target=work).start()
{IDLE}""")
    printed(lone, "invoice")
    assert is_refused(lone)

    raise_flag(lone, "go")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))
    printed(lone, "done")


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_child_passes_on_what_was_piped_to_it_before_the_point(lone, options):
    start(lone, """
import subprocess
script = "while read line; do sleep 0.05; echo $line; done"
child = subprocess.Popen(script, shell=True, stdin=subprocess.PIPE, bufsize=0)
while not perdure.upgrade_wanted(): time.sleep(0.02)
child.stdin.write(b"one\\ntwo\\n\\n")
perdure.upgrade_point()""", *options)
    lone.run("upgrade", "p", "--watch", 3600, *python("v2", ""))
    assert lone.run("logs", "p").stdout.split() == ["v1", "one", "two", "v2"]


def test_a_thread_that_waits_for_a_pipe_goes_on_when_its_upgrade_is_withdrawn(lone):
    start(lone, """
import subprocess
child = subprocess.Popen(["sleep", "1d"], stdin=subprocess.PIPE, bufsize=0)
child.stdin.write(b"unread")
while not perdure.upgrade_wanted(): time.sleep(0.02)
print("arriving")
perdure.upgrade_point()
print("passed")""", "--checkpoint-every", 3600)
    with upgrading(lone, "v2", IDLE):
        printed(lone, "arriving")
    lone.kill("node-0")
    lone.run("up")
    lone.run("upgrade", "p", "--cancel")
    printed(lone, "passed")


def test_a_peer_gets_what_was_sent_before_the_point(lone):
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        start(lone, f"import socket\nline = socket.create_connection({listener.getsockname()})\n"
                    f"line.sendall(bytes(100000))\nprint('sent')\n{IDLE}")
        printed(lone, "sent")
        assert is_refused(lone)

        with upgrading(lone, "v2", "") as command, listener.accept()[0] as line:
            line.settimeout(PATIENCE_S)
            with line.makefile("rb") as stream:
                assert stream.read(100000) == bytes(100000)
            assert command.wait(PATIENCE_S) == 0


def test_a_statement_that_was_sent_before_the_point_is_committed(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1)
    postgres.sql("CREATE TABLE paid (n int)")
    site.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", *proxied.options, *python("v1", """
import psycopg2.extras
connection = psycopg2.connect(os.environ["URL"], async_=True)
psycopg2.extras.wait_select(connection)
while not perdure.upgrade_wanted(): time.sleep(0.02)
cursor = connection.cursor()
cursor.execute("INSERT INTO paid SELECT 17 FROM pg_sleep(0.3)")
perdure.upgrade_point()"""))
    site.run("upgrade", "p", "--watch", 3600, *python("v2", ""))
    assert postgres.sql("TABLE paid") == ["17"]


def test_children_that_keep_the_proxy_busy_hold_up_no_upgrade(empty_site, postgres):
    site, proxied = empty_site, Proxied(empty_site, postgres, nodes=1)
    site.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", *proxied.options, *python("v1", f"""
import psycopg2
for child in range(6):
    if os.fork() == 0:
        cursor = psycopg2.connect(os.environ["URL"]).cursor()
        while True: cursor.execute("SELECT pg_sleep(%s)", [0.3 + child / 17])
{IDLE}"""))
    eventually(lambda: postgres.sql("SELECT wait_event FROM pg_stat_activity").count("PgSleep") > 5,
               "every child's statement")
    site.run("upgrade", "p", "--timeout", 30, "--watch", 3600, *python("v2", "print('upgraded')"))
    printed(site, "upgraded")


def test_a_write_behind_a_waiting_take_does_not_freeze_the_program(lone):
    start(lone, """
jobs = perdure.Queue.open("queue-0", "jobs")
while not perdure.upgrade_wanted(): time.sleep(0.02)
take, write = jobs.start_take(), jobs.start_enqueue("behind")
perdure.upgrade_point()
take.close()
perdure.upgrade_point()""")
    assert lone.run("upgrade", "p", "--watch", 3600, *python("v2", "")).stdout == "1 upgraded\n"
    assert lone.json("queue", "length", "jobs")["waiting"] == 1


def test_an_idle_worker_that_has_handled_a_signal_must_reach_its_point_again(lone):
    start(lone, """
signal.signal(signal.SIGTERM, lambda *_: print("told"))
jobs = perdure.Queue.open("queue-0", "jobs")
perdure.upgrade_point()
print("idle")
jobs.take()""")
    printed(lone, "idle")
    lone.run("kill", "--signal", "TERM", "p")
    printed(lone, "told")
    assert is_refused(lone)


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_daemon_takes_its_signal_and_is_then_upgraded(lone, options):
    start(lone, """
if os.fork(): os._exit(0)
while os.getppid() != 1: time.sleep(0.02)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("blocked")
while not perdure.upgrade_wanted(): time.sleep(0.02)
perdure.upgrade_point()
print(signal.sigwait([signal.SIGUSR1]).name)
perdure.upgrade_point()""", *options)
    printed(lone, "blocked")
    lone.run("kill", "--signal", "USR1", "p")
    lone.run("upgrade", "p", "--watch", 3600, *python("v2", ""))
    assert lone.run("logs", "p").stdout.split() == ["v1", "blocked", "SIGUSR1", "v2"]


def test_a_point_that_was_prepared_for_an_undone_upgrade_does_not_serve_the_next(lone):
    start(lone, """
jobs = perdure.Queue.open("queue-0", "jobs")
while not perdure.upgrade_wanted(): time.sleep(0.02)
perdure.journal("state").append("round 1")
perdure.upgrade_point()
print("round 2")
jobs.take()""")
    assert "carries on" in lone.refusal("upgrade", "p", "--watch", 3600, "--", "false")
    printed(lone, "round 2")
    assert is_refused(lone)


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_thread_that_keeps_a_pipe_full_does_not_hold_up_an_upgrade(lone, options):
    start(lone, f"""
import subprocess, threading
script = "while head -c 16384 > /dev/null; do sleep 0.05; done"
child = subprocess.Popen(script, shell=True, stdin=subprocess.PIPE, bufsize=0)
def feed():
    while True: child.stdin.write(bytes(4096))
child.stdin.write(bytes(65536))
threading.Thread(target=feed).start()
{IDLE}""", *options)
    assert lone.run("upgrade", "p", "--watch", 3600, "--", "true").stdout == "1 upgraded\n"


def test_an_idle_worker_that_was_stopped_and_continued_is_still_at_its_point(lone):
    start(lone, "jobs = perdure.Queue.open('queue-0', 'jobs')\n"
                "perdure.upgrade_point(); print('idle'); jobs.take()")
    printed(lone, "idle")
    for name in ("STOP", "CONT"):
        lone.run("kill", "--signal", name, "p")
    lone.run("upgrade", "p", "--watch", 3600, "--", "true")


def test_a_point_flushes_every_stream_though_another_thread_reads_one(lone):
    lone.run("run", "--detach", "--name", "p", "--", PROGRAMS / "relay", "v1", "buffer")
    lone.run("upgrade", "p", "--watch", 3600, "--", "true")
    assert lone.run("logs", "p").stdout == "cout\n"
    assert lone.run("journal", "p", "notes").stdout == "stdio\n"


def test_a_point_flushes_the_real_output_behind_a_wrapper(lone):
    start(lone, f"""
class Wrapper:
    def write(self, text): pass
    def flush(self): pass
sys.stdout, sys.__stdout__ = Wrapper(), open(1, "w", closefd=False)
print("buffered", file=sys.__stdout__)
{IDLE}""")
    assert lone.run("upgrade", "p", "--watch", 3600, *python("v2", "")).stdout == "1 upgraded\n"
    assert lone.run("logs", "p").stdout.split() == ["v1", "buffered", "v2"]


def test_an_input_that_had_ended_has_ended_for_the_new_program_too(lone):
    near, far = socket.socketpair()
    with near, far:
        lone.run("run", "--detach", "--name", "p", "--bundle", BUILD / "python", "--env",
                 f"PYTHONPATH={BUILD / 'python'}", *python("v1", f"sys.stdin.read()\n{IDLE}"),
                 stdin=far)
    lone.run("upgrade", "p", "--watch", 3600, *python("v2", "sys.stdin.read()"))


def test_a_new_program_that_fills_its_output_leaves_the_old_one_some_room(lone):
    start(lone, "while not os.path.exists('/d/go'): perdure.upgrade_point(); time.sleep(0.02)\n"
                "perdure.journal('plans').append(bytes(100000))", "--disk", "1MiB")
    assert "carries on" in lone.refusal("upgrade", "p", "--watch", 3600, "--", "yes")
    raise_flag(lone, "go")
    lone.run("wait", "p")


@pytest.mark.parametrize("change, watch", [(PAY, 3600), (AWAIT_GO, 0)])
def test_a_new_program_has_all_the_room_once_the_old_one_is_gone(lone, change, watch):
    start(lone, IDLE, "--disk", "1MiB")
    lone.run("upgrade", "p", "--watch", watch, *python("v2", f"{change}\nprint(' ' * 900000)"))
    raise_flag(lone, "go")
    lone.run("wait", "p")
    eventually(lambda: len(lone.run("logs", "p").stdout) > 900000)


def test_a_program_that_fails_its_watch_after_a_change_is_not_restarted(lone):
    start(lone, IDLE, "--restart", "on-failure")
    assert "too late to go back" in lone.refusal("upgrade", "p", "--watch", 3600,
                                                 *python("v2", f"{PAY}\nsys.exit(3)"))
    assert lone.run("wait", "p", check=False).returncode == 3
    assert lone.processes()["p"]["restarts"] == 0
