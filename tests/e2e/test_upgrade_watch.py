"""What passes from an old program to a new one, and what `upgrade` says of the new one's watch."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from clocks import DAY_S, up_later
from conftest import BUILD, PATIENCE_S, PROGRAMS, eventually, frozen
from upgrades import AWAIT_GO, IDLE, PAY, printed, python, raise_flag, start, upgrading


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_the_old_program_takes_its_signal_before_it_is_upgraded(lone, options):
    start(lone, """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("blocked")
while not os.path.exists("/d/go"): time.sleep(0.01)
perdure.upgrade_point()
print("took", signal.sigwait([signal.SIGTERM]).name)
perdure.upgrade_point()""", *options)
    printed(lone, "blocked")
    lone.run("kill", "--signal", "TERM", "p")
    with upgrading(lone, "v2", "") as command:
        lone.wait_for("p", lambda one: one["upgrade"] == "asked")
        raise_flag(lone, "go")
        assert command.wait(PATIENCE_S) == 0
    assert lone.run("logs", "p").stdout == "v1\nblocked\ntook SIGTERM\nv2\n"


@pytest.mark.parametrize("step, is_undone", [
    ("open('/d/log', 'a')", True),
    ("open('/d/log', 'x')", True),
    ("os.mkdir('/d/log')", True),
    ("os.remove('/d/none')", True),
    ("os.rename('/d/none', '/d/new')", True),
    ("os.link('/d/none', '/d/new')", True),
    ("os.link('/d/log', '/d/log')", True),
    ("open('/d/none/new', 'w')", True),
    ("open('/d/none/new', 'a')", True),
    ("os.mkdir('/d/none/new')", True),
    ("os.rename('/d/log', '/d/new')", False),
    ("open('/d/new', 'w')", False),
    ("open('/d/new', 'a')", False),
    ("os.mkdir('/d/new')", False),
    ("os.remove('/d/log')", False),
])
def test_only_a_step_that_changes_a_mount_keeps_the_old_program_away(lone, step, is_undone):
    start(lone, IDLE)
    raise_flag(lone, "log")
    with upgrading(lone, "v2", f"try: {step}\nfinally: os._exit(3)") as command:
        assert command.wait(PATIENCE_S) == 1
    assert (lone.wait_for_state("p", "running", "exited")["state"] == "running") == is_undone


def test_a_process_that_is_paused_in_its_watch_is_not_reported_as_upgraded(lone):
    start(lone, IDLE)
    with upgrading(lone, "v2", IDLE) as command:
        printed(lone, "v2")
        lone.run("pause", "p")
        assert command.communicate(timeout=PATIENCE_S)[0] == "0 upgraded, 1 paused or parked\n"
        assert command.returncode == 1


@pytest.mark.parametrize("change", ["", "perdure.journal('notes').append('v2')\n"])
def test_another_upgrade_takes_the_place_of_one_that_is_watched(lone, change):
    start(lone, IDLE)
    with upgrading(lone, "v2", f"{change}print('idle')\n{IDLE}") as command:
        printed(lone, "idle")
        assert lone.run("upgrade", "p", "--watch", 0, *python("v3", IDLE)).stdout == "1 upgraded\n"
        assert command.wait(PATIENCE_S) == 1
    printed(lone, "v3")


@pytest.mark.parametrize("options", [(), ("--skip-same",)])
def test_a_repeat_with_a_longer_watch_gets_that_watch(lone, options):
    start(lone, f"{AWAIT_GO}\n{IDLE}")
    failing = "time.sleep(1); sys.exit(3)"
    with upgrading(lone, "v2", failing, watch=0):
        lone.wait_for("p", lambda one: one["upgrade"] == "asked")

    with lone.start("upgrade", "p", "--watch", 3600, *options, *python("v2", failing)) as repeat:
        assert "to reach an upgrade point" in repeat.stderr.readline()
        raise_flag(lone, "go")
        assert "so the old one carries on" in repeat.communicate(timeout=PATIENCE_S)[1]


def test_a_late_upgrade_says_what_the_program_waited_for_at_its_point(lone):
    start(lone, """
import subprocess
child = subprocess.Popen(["sh", "-c", "while read line; do sleep 1; done"], stdin=subprocess.PIPE)
child.stdin.write(b"task\\n" * 5000)
child.stdin.flush()
print("sent")
""" + IDLE)
    printed(lone, "sent")

    eventually(lambda: "was waiting for its children to read"
               in lone.refusal("upgrade", "p", "--timeout", 1, *python("v2", IDLE)))


WORKER = """
jobs = perdure.Queue.open("queue-0", "jobs")
while jobs.length().waiting + jobs.length().taken:
    job = jobs.take()
    print(job.body.decode())
    job.ack()
"""


def test_a_taken_job_is_back_in_its_place_before_the_new_program_takes_one(lone):
    for body in "abc":
        lone.run("queue", "enqueue", "jobs", body)
    start(lone, f"job = perdure.Queue.open('queue-0', 'jobs').take()\n{IDLE}")
    lone.run("upgrade", "p", "--watch", 3600, *python("v2", WORKER))
    assert lone.run("logs", "p").stdout.split() == ["v1", "v2", "a", "b", "c"]


def test_a_taken_job_is_back_before_the_new_program_counts_its_queue(lone):
    lone.run("queue", "enqueue", "jobs", "a")
    start(lone, f"job = perdure.Queue.open('queue-0', 'jobs').take()\n{IDLE}")
    lone.run("upgrade", "p", "--watch", 3600,
             *python("v2", "print(*perdure.Queue.open('queue-0', 'jobs').length())"))
    assert lone.run("logs", "p").stdout.split() == ["v1", "v2", "1", "0"]


def test_a_message_that_was_dequeued_after_the_point_is_not_left_behind(lone):
    code = """
orders, trucks = (perdure.Queue.open("queue-0", name) for name in ("orders", "trucks"))
while True:
    coming = orders.start_dequeue()
    print("ready")
    perdure.upgrade_point()
    order = coming.wait()
    truck = trucks.start_take()
    print("loading")
    truck.wait().ack()
    print(order.body.decode())
    perdure.upgrade_point()
"""
    start(lone, code)
    printed(lone, "ready")
    lone.run("queue", "enqueue", "orders", "shipped")
    printed(lone, "loading")
    lone.refusal("upgrade", "p", "--timeout", 1, *python("v2", code))
    lone.run("queue", "enqueue", "trucks", "truck")
    printed(lone, "shipped")


@pytest.mark.parametrize("letting_go", ["job.ack()", "jobs.handle.close()"])
def test_a_point_does_not_count_while_another_thread_holds_a_job(lone, letting_go):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
def work():
    job, lease = jobs.take(), perdure.Lease.acquire(jobs.handle, "turn", 60)
    lease.release()
    try: jobs.under(lease).handle.call(perdure._library.Op.ACK, [job.id])
    except perdure.CallError: print("taken", job.id)
    while not os.path.exists("/d/done"): time.sleep(0.05)
    {letting_go}
jobs = perdure.Queue.open("queue-0", "jobs")
threading.Thread(target=work).start()
{IDLE}""")
    printed(lone, "taken 1")
    lone.run("checkpoint", "p")
    lone.kill("node-0")
    lone.run("up")

    lone.refusal("upgrade", "p", "--timeout", 1, *python("v2", IDLE))

    raise_flag(lone, "done")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))


def test_an_ack_lets_go_of_a_job_though_its_result_is_never_read(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
def work():
    jobs = perdure.Queue.open("queue-0", "jobs")
    unread = jobs.handle.start(perdure._library.Op.ACK, [jobs.take().id], decode=bool)
    print("acked")
    time.sleep(1e6)
threading.Thread(target=work).start()
{IDLE}""")
    printed(lone, "acked")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))


@pytest.mark.parametrize("steps", [
    "hold(0); mine.take(); unread = start(mine, Op.ACK); mine.handle.close()",
    "hold(0); mine.take(); start(jobs(1), Op.ACK).wait()",
    "mine.take(); unread = start(mine, Op.RELEASE); mine.handle.close(); hold(1)",
], ids=["closed", "by another handle", "taken again"])
def test_letting_go_of_a_job_does_not_count_for_another_with_its_id(empty_site, steps):
    site = empty_site.up(nodes=1, queue=2)
    start(site, f"""
import queue, threading
from perdure._library import Op
def jobs(server): return perdure.Queue.open(f"queue-{{server}}", "jobs")
def start(on, code): return on.handle.start(code, [1], decode=bool)
def hold(server):
    taken = queue.Queue()
    threading.Thread(target=lambda: (taken.put(job := jobs(server).take()), signal.pause())).start()
    print("holds", taken.get().id)
mine = jobs(1)
for server in 0, 1: jobs(server).enqueue("invoice")
{steps}
print("let go")
{IDLE}""", "--grant", "queue-1")
    printed(site, "let go")
    printed(site, "holds 1")
    site.refusal("upgrade", "p", "--timeout", 1, *python("v2", IDLE))


def test_a_point_does_not_count_while_another_thread_has_peeked_at_a_job(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import select, threading
def work():
    jobs = perdure.Queue.open("queue-0", "jobs")
    coming = jobs.start_take()
    select.select([jobs.handle], [], [])
    print(perdure._calls._Receiver().peek(coming._number))
    while not os.path.exists("/d/done"): time.sleep(0.05)
    coming.close()
    time.sleep(1e6)
threading.Thread(target=work).start()
{IDLE}""")
    printed(lone, "True")
    lone.refusal("upgrade", "p", "--timeout", 1, *python("v2", IDLE))

    raise_flag(lone, "done")
    lone.run("upgrade", "p", "--watch", 0, *python("v2", IDLE))


IN_CHILD = "os.wait() if os.fork() else (work(), os._exit(1))"
# Python's `join` returns a little before its thread has ended.
IN_THREAD = """thread = threading.Thread(target=work); thread.start(); thread.join()
while len(os.listdir("/proc/self/task")) > 1: time.sleep(0.01)"""


@pytest.mark.parametrize("taker, change, options, left", [
    (IN_CHILD, PAY, (), "0 0"),
    (IN_CHILD, PAY, ("--parallel=2",), "0 0"),
    (IN_CHILD, "pass", (), "1 0"),
    (IN_THREAD, PAY, (), "0 0"),
])
def test_an_upgrade_judges_an_ended_takers_job_as_an_exit_does(lone, taker, change, options, left):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
jobs = perdure.Queue.open("queue-0", "jobs")
def work(): jobs.take(); {change}
{taker}
perdure.upgrade_point()
print("idle")
jobs.take()""", *options)
    printed(lone, "idle")
    lone.run("checkpoint", "p")
    lone.kill("node-0")
    lone.run("up")

    lone.run("upgrade", "p", "--watch", 3600,
             *python("v2", "print(*perdure.Queue.open('queue-0', 'jobs').length())"))
    assert lone.run("logs", "p").stdout.splitlines()[-1] == left
    assert lone.json("queue", "length", "jobs").get("set_aside", 0) == (change == PAY)


def test_a_busy_program_is_not_upgraded_with_a_job_that_an_ended_thread_has_fetched(lone):
    lone.run("queue", "enqueue", "jobs", "invoice")
    start(lone, f"""
import threading
jobs = perdure.Queue.open("queue-0", "jobs")
work = jobs.take
{IN_THREAD}
print("fetched")
{IDLE}""")
    printed(lone, "fetched")
    lone.refusal("upgrade", "p", "--timeout", 1, *python("v2", IDLE))


def test_the_boot_clock_keeps_past_outages_through_upgrades(lone):
    code = f"print(time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic())\n{IDLE}"
    start(lone, code)
    lone.wait_for_lines("p", 2)
    lone.kill()
    up_later(lone, DAY_S)
    for release, lines in ("v2", 4), ("v3", 6):
        lone.run("upgrade", "p", "--watch", 0, *python(release, code))
        lone.wait_for_lines("p", lines)

    leads = lone.run("logs", "p").stdout.split()[1::2]
    assert [round(float(lead) / DAY_S) for lead in leads] == [0, 1, 1]


def test_the_new_program_does_not_find_the_old_ones_lock(lone):
    code = f"""
import fcntl, struct
file = open("/d/pid", "a+")
query = struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)
print(fcntl.fcntl(file, fcntl.F_GETLK, query)[0] == fcntl.F_UNLCK)
fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
print("locked")
{IDLE}"""
    start(lone, code)
    printed(lone, "locked")
    with upgrading(lone, "v2", code):
        lone.wait_for_lines("p", 6)
    assert lone.run("logs", "p").stdout.split() == ["v1", "True", "locked", "v2", "True", "locked"]


def test_a_take_is_no_change_if_the_old_program_holds_no_job(lone):
    for body in "ab":
        lone.run("queue", "enqueue", "jobs", body)
    taking = "jobs = perdure.Queue.open('queue-0', 'jobs')\njob = jobs.take()"
    start(lone, f"{taking}\njob.ack()\n{IDLE}")
    assert "so the old one carries on" in lone.refusal(
        "upgrade", "p", "--watch", 3600, *python("v2", f"{taking}\nsys.exit(3)"))


@pytest.mark.parametrize("options", [(), ("--parallel=2",)])
def test_a_program_fails_its_watch_though_a_helper_outlives_it(lone, options):
    start(lone, IDLE, *options)
    refusal = lone.refusal("upgrade", "p", "--watch", 3600, "--", "sh", "-c", "sleep 1d & exit 3")
    assert "the new program exited with status 3, so the old one carries on" in refusal


def test_a_late_failure_is_told_in_the_same_words_while_the_job_has_yet_to_end(lone):
    start(lone, IDLE)
    script = "echo x > /d/new; sleep 1d & exit 3"
    refusal = lone.refusal("upgrade", "p", "--watch", 3600, "--", "sh", "-c", script)
    assert "the new program exited with status 3, too late to go back" in refusal


def test_a_program_fails_its_watch_while_its_last_write_is_unanswered(lone):
    start(lone, IDLE)
    failing = """
import threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
log = os.open("/d/log", os.O_WRONLY | os.O_CREAT)
print("opened")
signal.sigwait([signal.SIGUSR1])
threading.Thread(target=os.write, args=[log, b"bad configuration"]).start()
signal.sigwait([signal.SIGUSR2])
os._exit(3)"""
    with upgrading(lone, "v2", failing) as command:
        printed(lone, "opened")
        with frozen(lone, "storage-0"):
            lone.run("kill", "--signal", "USR1", "p")
            lone.wait_for("p", lambda one: "storage-0" in (one["waiting_for"] or ""))
            lone.run("kill", "--signal", "USR2", "p")
            assert command.wait(PATIENCE_S) == 1
    assert lone.run("wait", "p", check=False).returncode == 3
    assert (lone.dir / "storage-0/files/log").read_text() == "bad configuration"


def test_a_program_that_failed_its_watch_leaves_no_files_among_the_old_ones(lone):
    start(lone, "while not os.path.exists('/d/stop'): perdure.upgrade_point(); time.sleep(0.01)\n"
                "open('/tmp/result', 'w').write('the plan')")
    lone.refusal("upgrade", "p", "--watch", 3600, "--", "sh", "-c", "echo x > /tmp/debug; exit 3")
    raise_flag(lone, "stop")
    lone.run("wait", "p")
    archive = lone.run("leftovers", "p").stdout
    assert "the plan" in archive and "tmp/debug" not in archive


def test_a_program_does_not_pass_its_watch_while_it_waits_for_a_server(lone):
    start(lone, IDLE)
    lone.kill("ledger-0")
    watch_s, asked_at = 2, time.monotonic()
    with lone.start("upgrade", "p", "--watch", watch_s, "--", PROGRAMS / "relay", "v2",
                    "fail-at-once") as command:
        lone.wait_for("p", lambda one: "ledger-0" in (one["waiting_for"] or ""))
        # On a stalled machine the program may have run for the whole watch before its call.
        has_called_in_time = time.monotonic() - asked_at < watch_s
        lone.wait_for("p", lambda one: one["stuck"])
        lone.run("up")
        assert command.wait(PATIENCE_S) == 1 or not has_called_in_time


@pytest.mark.parametrize("frozen, has_point", [
    ("node", False), ("program", False), ("program", True)])
def test_a_freeze_does_not_count_for_the_watch(lone, frozen, has_point):
    """A frozen program stands for one that a busy host gives no core."""
    start(lone, IDLE)
    watch_s, asked_at = 3, time.monotonic()
    failing = "while not os.path.exists('/d/go'): sum(range(10**6))\ntime.sleep(0.3)\nsys.exit(3)"
    failing = "perdure.upgrade_point()\n" * has_point + f"print('computing')\n{failing}"
    with upgrading(lone, "v2", failing, watch_s) as command:
        printed(lone, "computing")
        pid = (lone.parts()["node-0"] if frozen == "node" else lone.wait_for("p", bool))["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(watch_s)
            raise_flag(lone, "go")
        finally:
            os.kill(pid, signal.SIGCONT)
        status = command.wait(PATIENCE_S)
    # On a stalled machine it may have run for the whole watch, of which a freeze can take 0.5 s.
    assert status == 1 or time.monotonic() - asked_at >= 2 * watch_s - 0.5


def test_wait_goes_on_when_a_parked_program_gives_way_to_the_old_one(lone):
    start(lone, IDLE, "--memory", "32MiB")
    with lone.start("wait", "p") as waiter:
        said = lone.refusal("upgrade", "p", "--watch", 3600, "--", PROGRAMS / "intruder", "memory")
        lone.run("kill", "p")
        assert "memory limit" in said and waiter.wait(PATIENCE_S) == 137


IDLE_WORKER = """
jobs = perdure.Queue.open("queue-0", "jobs")
while True:
    perdure.upgrade_point()
    job = jobs.take()
    print(job.body.decode())
    job.ack()
"""


def test_a_job_that_meets_the_waiting_take_of_a_parting_program_keeps_its_place(lone):
    start(lone, IDLE_WORKER)
    lone.run("run", "--detach", "--name", "producer", "--bundle", BUILD / "python", "--env",
             f"PYTHONPATH={BUILD / 'python'}", "--grant", "queue-0", *python("v1", """
jobs = perdure.Queue.open("queue-0", "jobs")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
jobs.enqueue("first")
while tuple(jobs.length()) != (0, 0): time.sleep(0.01)
print("ready")
signal.sigwait([signal.SIGUSR1])
calls = [jobs.start_enqueue(body) for body in "abc"]
print("sent")
for call in calls: call.wait()
"""))
    lone.wait_for_lines("producer", 2)
    old = lone.wait_for("p", lambda one: one["pid"])
    server = lone.parts()["queue-0"]["pid"]
    os.kill(server, signal.SIGSTOP)
    try:
        lone.run("kill", "-s", "USR1", "producer")
        lone.wait_for_lines("producer", 3)
        with upgrading(lone, "v2", IDLE_WORKER):
            lone.wait_for("p", lambda one: one["pid"] != old["pid"])
            os.kill(server, signal.SIGCONT)
            lone.wait_for_lines("p", 6)
    finally:
        os.kill(server, signal.SIGCONT)
    assert lone.run("logs", "p").stdout.split() == ["v1", "first", "v2", "a", "b", "c"]


def test_the_old_program_takes_a_signal_that_comes_while_its_queue_is_asked(lone):
    code = f"""
signal.signal(signal.SIGUSR1, lambda *_: print("signal"))
coming = perdure.Queue.open("queue-0", "jobs").start_take()
print("waiting")
{IDLE}"""
    start(lone, code)
    printed(lone, "waiting")
    old = lone.wait_for("p", lambda one: one["pid"])
    server = lone.parts()["queue-0"]["pid"]
    os.kill(server, signal.SIGSTOP)
    try:
        with upgrading(lone, "v2", code):
            lone.wait_for("p", lambda one: one["pid"] != old["pid"])
            lone.run("kill", "-s", "USR1", "p")
            os.kill(server, signal.SIGCONT)
            printed(lone, "v2")
    finally:
        os.kill(server, signal.SIGCONT)
    assert lone.run("logs", "p").stdout.split()[:4] == ["v1", "waiting", "signal", "v2"]


def test_a_take_is_no_change_if_the_old_program_waited_for_a_job_in_vain(lone):
    lone.run("queue", "enqueue", "spare", "job")
    lone.run("queue", "enqueue", "jobs", "first")
    start(lone, IDLE_WORKER)
    printed(lone, "first")
    assert "so the old one carries on" in lone.refusal(
        "upgrade", "p", "--watch", 3600,
        *python("v2", "perdure.Queue.open('queue-0', 'spare').take()\nsys.exit(3)"))
    lone.run("queue", "enqueue", "jobs", "second")
    printed(lone, "second")


def test_a_take_is_no_change_once_a_silent_queue_denies_that_the_old_program_holds_a_job(lone):
    lone.run("queue", "enqueue", "spare", "job")
    start(lone, f"""
coming = perdure.Queue.open("queue-0", "jobs").start_take()
print("waiting")
{IDLE}""")
    printed(lone, "waiting")
    lone.kill("queue-0")
    with upgrading(lone, "v2", "perdure.Queue.open('queue-0', 'spare').take()\nexit(3)") as command:
        printed(lone, "v2")
        lone.run("up")
        assert command.wait(PATIENCE_S) == 1
    assert lone.wait_for_state("p", "running", "exited")["state"] == "running"


def test_an_outage_that_ends_within_the_watch_does_not_count_for_it(lone):
    start(lone, IDLE)
    failing = "perdure.Ledger.open('ledger-0')\ntime.sleep(3)\nexit(3)"
    with contextlib.ExitStack() as stack:
        with frozen(lone, "ledger-0"):
            command = stack.enter_context(upgrading(lone, "v2", failing, watch=8))
            printed(lone, "v2")
            time.sleep(6)
        assert command.wait(PATIENCE_S) == 1


def test_a_wait_for_a_job_does_not_count_for_the_watch_while_its_queue_is_down(lone):
    start(lone, IDLE)
    failing = f"""jobs = perdure.Queue.open("queue-0", "jobs")
print("open")
{AWAIT_GO}
jobs.take()
os._exit(3)"""
    watch_s, asked_at = 6, time.monotonic()
    with upgrading(lone, "v2", failing, watch=watch_s) as command:
        printed(lone, "open")
        lone.run("down", "--only", "queue-0")
        raise_flag(lone, "go")
        lone.wait_for("p", lambda one: "queue-0" in (one["waiting_for"] or ""))
        # On a stalled machine most of the watch may have passed by then.
        has_called_in_time = time.monotonic() - asked_at < watch_s / 2
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(watch_s + 2)
        is_still_watched = lone.processes()["p"]["upgrade"] == "watched"
        assert is_still_watched or not has_called_in_time


@pytest.fixture
def freezable(empty_site, image):
    """A site whose one node has a file system to itself, and that node's folder."""
    folder = empty_site.dir / "node-0"
    folder.mkdir(parents=True)
    if subprocess.run(["mount", *image, folder], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a file system")
    try:
        yield empty_site.up(nodes=1), folder
    finally:
        empty_site.kill()
        subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.mark.parametrize("change", ["perdure.journal('notes').append('v2')",
                                    "ledger.open_account('v2', 0)"])
def test_a_program_does_not_pass_its_watch_while_it_waits_for_its_log(freezable, change):
    site, folder = freezable
    start(site, IDLE)
    failing = f"""
ledger = perdure.Ledger.open("ledger-0")
perdure.upgrade_point()
print("ready")
while not os.path.exists("/d/go"): time.sleep(0.05)
{change}
sys.exit(3)"""
    watch_s, asked_at = 3, time.monotonic()
    with upgrading(site, "v2", failing, watch_s) as command:
        printed(site, "ready")
        subprocess.run(["/sbin/fsfreeze", "--freeze", folder], check=True)
        try:
            raise_flag(site, "go")
            # On a stalled machine the program may have run for the whole watch before its call.
            has_called_in_time = time.monotonic() - asked_at < watch_s / 2
            time.sleep(watch_s + 1)
        finally:
            subprocess.run(["/sbin/fsfreeze", "--unfreeze", folder], check=True)
        assert command.wait(PATIENCE_S) == 1 or not has_called_in_time
