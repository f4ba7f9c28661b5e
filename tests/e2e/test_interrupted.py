"""Commands that are interrupted or killed half way leave nothing frozen, stranded or half done."""

import os
import signal
import subprocess
import time

import pytest
from conftest import PATIENCE_S, eventually

COUNTER = ["bash", "-c", "for ((i = 0; ; i++)); do echo $i; sleep 0.05; done"]


# Preloaded into `down`, which it freezes just before that ends its first part.
FREEZER = """
#include <dlfcn.h>
#include <signal.h>
#include <sys/syscall.h>
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  if (number == SYS_pidfd_send_signal && (int)b != SIGCONT) raise(SIGSTOP);
  return ((long (*)(long, ...))dlsym(RTLD_NEXT, "syscall"))(number, a, b, c, d, e, f);
}
"""
# Its checkpoints take a while.
BULKY = ["python3", "-uc", """if True:
    import itertools, os, time
    for i in itertools.count():
        heap = os.urandom(1 << 20) * 32
        print(i)
        time.sleep(0.05)"""]


def drafts(site):
    names = [entry["name"] for entry in site.json("storage", "ls", "/")["entries"]]
    return [name for name in names + os.listdir(site.work) if name.startswith((".put-", ".get-"))]


def has_event(site, kind):
    return kind in site.run("events", check=False).stdout


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_put_leaves_the_old_file_and_no_draft(lone, number):
    lone.run("storage", "put", "-", "/plan", input="old")
    with lone.start("storage", "put", "-", "/plan", stdin=subprocess.PIPE,
                    preexec_fn=lambda: signal.signal(number, signal.SIG_DFL)) as put:
        put.stdin.write("half")
        put.stdin.flush()
        eventually(lambda: drafts(lone), "the draft")
        put.send_signal(number)
        assert put.wait(PATIENCE_S) == -number

    assert drafts(lone) == []
    assert lone.run("storage", "cat", "/plan").stdout == "old"


def test_a_get_leaves_the_old_file_and_no_draft(lone):
    lone.run("run", "--mount", "/d=storage-0", "--", "truncate", "--size=8G", "/d/plan")
    (lone.work / "plan").write_text("old")
    with lone.start("storage", "get", "/plan") as get:
        eventually(lambda: len(os.listdir(lone.work)) == 2, "the draft")
        get.terminate()
        assert get.wait(PATIENCE_S) == -signal.SIGTERM

    assert drafts(lone) == []
    assert (lone.work / "plan").read_text() == "old"


def test_a_replacement_starts_once_the_old_process_has_been_killed_for_it(lone):
    lone.run("run", "--detach", "--name", "job", "--grant", "ledger-0", "--mount", "/d=storage-0",
             "--", "bash", "-c", "exec 3>/d/file; while echo >&3; do echo wrote; done")
    lone.wait_for_lines("job", 1)
    # Its last write cannot end, so it is slow to die.
    storage = lone.parts()["storage-0"]["pid"]
    os.kill(storage, signal.SIGSTOP)
    lone.wait_for("job", lambda process: process["waiting_for"])

    with lone.start("run", "--detach", "--replace", "--name", "job", "--", "echo", "new") as run:
        eventually(lambda: has_event(lone, "killed"), "the kill")
        run.kill()
    os.kill(storage, signal.SIGCONT)

    eventually(lambda: lone.run("logs", "job").stdout == "new\n", "the replacement")


@pytest.fixture
def start_down(site):
    """Starts a `down` that never gets to end a part, on a site that has work."""
    freezer = site.work / "freezer.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", freezer], input=FREEZER,
                   text=True, check=True)
    site.run("run", "--detach", "--name", "count", "--count", 4, "--", *COUNTER)
    site.run("run", "--detach", "--name", "bulky", "--", *BULKY)
    site.run("run", "--detach", "--name", "paused", "--", *COUNTER)
    site.run("pause", "paused")
    assert_all_count_on(site)
    started = []

    def start(*options):
        env = {**site.env, "LD_PRELOAD": str(freezer), "ASAN_OPTIONS": "verify_asan_link_order=0"}
        started.append(site.start("down", *options, env=env))
        return started[-1]

    yield start
    for down in started:
        down.kill()
        down.communicate()


def assert_all_count_on(site):
    for name in site.processes().keys() - {"paused"}:
        site.wait_for_lines(name, site.run("logs", name).stdout.count("\n") + 3)
        lines = site.run("logs", name).stdout.split()
        assert lines == [str(i) for i in range(len(lines))]
    assert site.processes()["paused"]["state"] == "paused"


def await_freeze(down):
    assert os.WIFSTOPPED(os.waitpid(down.pid, os.WUNTRACED)[1])


@pytest.mark.parametrize("options", [[], ["--machine", "machine-1"]], ids=["site", "machine"])
def test_processes_run_on_after_a_down_that_is_killed_at_any_step(site, start_down, options):
    for delay_s in (0.01, 0.02, 0.04, 0.08, None):
        down = start_down(*options)
        time.sleep(delay_s) if delay_s else await_freeze(down)
        down.kill()
        assert_all_count_on(site)
    eventually(lambda: has_event(site, "node-staying"), "the event")


def test_processes_run_on_after_a_down_that_stays_frozen(site, start_down):
    await_freeze(start_down())
    assert_all_count_on(site)


def test_a_resume_undoes_a_pause_that_was_killed_before_its_checkpoint(lone):
    lone.run("run", "--detach", "--name", "count", "--", *COUNTER)
    lone.run("run", "--detach", "--name", "bulky", "--checkpoint-every", 1000, "--",
             "python3", "-uc",
             "import itertools, random, time\n"
             "heap = [random.randbytes(1 << 20) for _ in range(500)]\n"
             "for i in itertools.count(): print(i); time.sleep(0.05)")
    lone.wait_for_lines("bulky", 1)

    with lone.start("pause", "bulky", "count") as pause:
        lone.wait_for_state("count", "paused")
        pause.kill()
    lone.run("resume", "--detach", "bulky", "count")

    lone.run("checkpoint", "bulky")
    assert {process["state"] for process in lone.processes().values()} <= {"running", "resuming"}
    lone.wait_for_lines("bulky", lone.run("logs", "bulky").stdout.count("\n") + 3)
