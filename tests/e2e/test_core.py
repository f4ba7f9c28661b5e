"""`perdure core`, with the real gdb."""

import os
import re
import shlex
import shutil
import signal
import stat
import subprocess
import time

from conftest import PATIENCE_S, PROGRAMS, eventually

FRAME = re.compile(r"^#\d+ +(?:0x\w+ in )?(\w+) \((.*?)\)", re.MULTILINE)
OWN = {"main", "descend", "rest_here", "resting_thread", "busy_thread", "through_library",
       "in_child"}


def start_stacks(site, *arguments, options=("--bundle", "app")):
    """Runs `stacks` from a folder that is then deleted."""
    app = site.work / "app"
    app.mkdir()
    for name in ("stacks", "libstacks.so"):
        shutil.copy(PROGRAMS / name, app)
    site.run("run", "--detach", "--name", "stacks", *options, "--", "app/stacks", *arguments)
    site.wait_for_lines("stacks", 1)
    site.run("checkpoint", "stacks")
    shutil.rmtree(app)


def gdb(site, command, *steps):
    done = subprocess.run([*command, "-nx", "-batch", *(f"-ex={step}" for step in steps)],
                          cwd=site.work, text=True, capture_output=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done.stdout


def debug(site, arguments, *steps):
    """Runs gdb as `perdure core ARGUMENTS` says to."""
    return gdb(site, shlex.split(site.run("core", *arguments).stdout.splitlines()[-1]), *steps)


def own_frames(text):
    """The program's own functions on each thread's stack, innermost first."""
    stacks = re.split(r"^Thread \d+ .*$", text, flags=re.MULTILINE)[1:]
    return sorted([name for name, _ in FRAME.findall(stack) if name in OWN] for stack in stacks)


def values(text):
    return re.findall(r"^\$\d+ = (?:0x\w+ )?(.*)$", text, re.MULTILINE)


STACKS = [["busy_thread"], ["rest_here", *["descend"] * 4, "main"],
          ["rest_here", "through_library", "resting_thread"]]


def test_gdb_shows_every_thread_and_the_data_although_the_files_are_gone(lone):
    start_stacks(lone)

    shown = debug(lone, ["stacks"], "thread apply all bt", "p own_number", "p on_heap", "p shared",
                  "p sparse + (200 << 20)", "p sparse[100 << 20] + 0", "p library_calls",
                  "p $mxcsr & 0x1f80", "thread 2", "p own_number")

    assert own_frames(shown) == STACKS and "?? ()" not in shown
    assert re.search(r"through_library \(.*argument=41\) at \S*library.c:\d", shown)
    assert values(shown) == ["7", '"the parent\'s"', '"from the child"', '"far in"', "0", "1",
                             "8064", "41"]
    # A terabyte is mapped.
    assert (lone.work / "stacks.core").stat().st_size < 16 << 20
    for written in lone.work.rglob("*"):
        assert stat.S_IMODE(written.stat().st_mode) & 0o077 == 0, written


def test_a_child_has_a_core_of_its_own(lone):
    start_stacks(lone)
    child = int(re.search(r"--pid (\d+): ", lone.run("core", "stacks").stdout)[1])

    shown = debug(lone, ["stacks", "--pid", child], "thread apply all bt", "p on_heap", "p shared")

    assert own_frames(shown) == [["in_child", "through_library", "main"]]
    assert values(shown) == ['"the child\'s"', '"from the child"']
    assert (lone.work / f"stacks.{child}.core").exists()
    assert re.search(rf"no process 9; it has {child - 1} \(.*stacks\), {child} ",
                     lone.refusal("core", "stacks", "--pid", 9))


def test_a_core_is_of_one_instant_while_later_checkpoints_are_taken(lone):
    start_stacks(lone, 64, options=("--bundle", "app", "--checkpoint-every", 0.02))

    with lone.start("core", "stacks", "-o", "it's here") as command:
        # By then it has chosen its checkpoint. Unless it is kept, its blobs go within 4 s.
        while command.poll() is None and not os.listdir(lone.work):
            pass
        command.send_signal(signal.SIGSTOP)
        time.sleep(4)
        command.send_signal(signal.SIGCONT)
        said, trouble = command.communicate(timeout=PATIENCE_S)
    # On a busy machine it takes long enough to report its progress.
    assert re.fullmatch(r"(perdure: \d+ MiB read\n)*", trouble)
    gdb(lone, shlex.split(said.splitlines()[-1]), "dump memory pages churned churned + (8 << 20)")

    pages = (lone.work / "pages").read_bytes()
    rounds = [int.from_bytes(pages[at:at + 8], "little") for at in range(0, len(pages), 4096)]
    assert len(rounds) == 64 * 256 and rounds == sorted(rounds, reverse=True)
    assert rounds[0] > 0 and rounds[0] - rounds[-1] <= 1


def test_a_paused_process_gives_its_core_after_a_restart_of_the_site(lone):
    start_stacks(lone)
    lone.run("pause", "stacks")
    lone.kill()
    lone.run("up")

    assert own_frames(debug(lone, ["stacks"], "thread apply all bt")) == STACKS
    assert lone.processes()["stacks"]["state"] == "paused"


def test_plain_gdb_follows_an_interpreter_into_a_module_that_it_has_loaded(lone):
    lone.run("run", "--detach", "--name", "py", "--", "python3", "-c",
             "import ctypes; ctypes.CDLL(None).pause()")
    eventually(lambda: [thread["waits_in"] for thread in lone.json("inspect", "py")["threads"]]
               == ["pause"])
    lone.run("checkpoint", "py")
    lone.run("core", "py")

    shown = gdb(lone, ["gdb", "/usr/bin/python3", "py.core"], "bt")

    assert re.search(r"(?s)pause .*ffi_call .*_ctypes.*PyEval_EvalCode .*Py_BytesMain", shown)


def test_a_parked_process_gives_the_checkpoint_before_its_trouble(lone):
    lone.run("run", "--detach", "--name", "hog", "--memory", "32MiB", "--checkpoint-every", 0.1,
             "--mount", "/report=storage-0", "--", PROGRAMS / "hog", "hidden_memory")
    lone.wait_for_state("hog", "parked")

    assert re.search(r"^#\d+ .* main ", debug(lone, ["hog"], "bt"), re.MULTILINE)


def test_what_cannot_be_dumped_or_replaced_is_refused_and_nothing_is_left(lone):
    lone.run("run", "--name", "over", "--", "true")
    lone.run("run", "--detach", "--name", "nap", "--checkpoint-every", 999, "--", "sh", "-c",
             "echo; sleep 999")
    lone.wait_for_lines("nap", 1)
    (lone.work / "notes").write_text("mine")
    (lone.work / "old.files").mkdir()

    assert "has exited" in lone.refusal("core", "over")
    assert "no process is named" in lone.refusal("core", "nobody")
    assert "is not a core file" in lone.refusal("core", "nap", "-o", "notes")
    assert "is not a core's folder" in lone.refusal("core", "nap", "-o", "old")
    assert "No such file or directory" in lone.refusal("core", "nap", "-o", "nowhere/core")

    assert sorted(os.listdir(lone.work)) == ["notes", "old.files"]
    assert (lone.work / "notes").read_text() == "mine"
    lone.run("core", "nap")
    lone.run("core", "nap")
    assert sorted(os.listdir(lone.work)) == ["nap.core", "nap.core.files", "notes", "old.files"]
