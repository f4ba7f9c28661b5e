"""The kernel's small test programs, through the real log, checkpoints and replay.

tests/kernel restores each of them at every step, but fakes what lies outside the kernel.
"""

import shutil
import subprocess
import time

import pytest
from conftest import BUILD, PROGRAMS, SANITIZED, eventually, kill_and_wait
from crashes import MOUNT, await_life, crash, give, run_natively, survive_ten_crashes

SMALL_PROGRAMS = ["children", "hello", "memory", "polling", "sharing", "signals", "sockets",
                  "stack", "stopping", "threads", "time", "timers"]


@pytest.mark.parametrize("checkpoint_every, gap_s, options",
                         [(0.01, 0.2, []), (0.4, 0.4, []), (0.01, 0.2, ["--parallel"])],
                         ids=["many checkpoints", "long logs", "parallel"])
def test_no_small_program_diverges_in_replay(empty_site, checkpoint_every, gap_s, options):
    site = empty_site.up(nodes=1)
    for name in SMALL_PROGRAMS:
        give(site, name, (BUILD / "tests" / "kernel_programs" / name).read_bytes(), 0o755)
    # They all run at once, over and over, so that each is caught at many points.
    rounds = 8 if checkpoint_every < 0.1 else 14
    script = f"""chmod +x *; for round in $(seq {rounds}); do
        for name in {" ".join(SMALL_PROGRAMS)}; do ./$name 1 2 > $name.out & done
        wait; cat *.out; rm *.out
      done"""
    native = run_natively(["bash", "-c", script], site.work)

    def check(survivor):
        assert survivor.status == 0, survivor.stderr
        assert survivor.stdout.decode() == native.stdout.decode()

    survive_ten_crashes(site, ["bash", "-c", script], check, native_s=10 * gap_s,
                        kinds=("site",) * 10, checkpoint_every=checkpoint_every, options=options)


def build_library(folder, word):
    source = f'const char* word(void) {{ return "{word}"; }}'
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "libword.so"],
                   input=source, text=True, check=True)


@pytest.mark.parametrize("checkpoint", [True, False], ids=["from a checkpoint", "from the log"])
def test_a_process_outlives_changes_to_its_executable_and_libraries(site, host_folder, checkpoint):
    build_library(host_folder, "first")
    shutil.copy("/lib/x86_64-linux-gnu/libc.so.6", host_folder)
    shutil.copy("/lib64/ld-linux-x86-64.so.2", host_folder / "ld.so")
    source = """#include <stdio.h>
      #include <unistd.h>
      const char* word(void);
      int main(void) {
        puts("waiting"); fflush(stdout);
        while (access("go", F_OK) != 0) usleep(50000);
        printf("%s %.1f\\n", word(), 0.5);
      }"""
    subprocess.run(["cc", "-xc", "-", "-o", host_folder / "teller", f"-L{host_folder}", "-lword",
                    f"-Wl,-rpath={host_folder},-dynamic-linker={host_folder}/ld.so"],
                   input=source, text=True, check=True)
    site.run("run", "--detach", "--name", "teller", "--checkpoint-every", 3600,
             "--mount", f"{MOUNT}=storage-0", "--workdir", MOUNT, "--", host_folder / "teller")
    site.wait_for_lines("teller", 1)
    if checkpoint:
        site.run("checkpoint", "teller")

    site.kill()
    build_library(host_folder, "second")
    (host_folder / "libc.so.6").write_bytes(b"overwritten in place")
    (host_folder / "ld.so").unlink()
    (host_folder / "teller").unlink()
    site.run("up")
    eventually(lambda: site.wait_for_state("teller", "running")["resumes"] == 1)
    give(site, "go", b"")

    assert site.run("resume", "teller").stdout == "waiting\nfirst 0.5\n"


@pytest.mark.parametrize("last_call", ["clock", "output"])
def test_no_signal_comes_before_the_calls_that_the_stub_had_answered(lone, last_call):
    lone.run("run", "--detach", "--name", "cruncher", "--", PROGRAMS / "cruncher", last_call)
    lone.wait_for_lines("cruncher", 2 if last_call == "output" else 1)
    time.sleep(1)  # Nothing shows that it has read the clock.

    crash(lone, await_life(lone, "cruncher", 0, 0), "process")
    lone.run("kill", "--signal", "usr1", "cruncher")

    status = lone.wait_for_state("cruncher", "exited")["exit_status"]
    assert lone.run("logs", "cruncher").stderr == ""
    assert status == 0 or last_call == "clock"


@pytest.mark.skipif(SANITIZED, reason="a sanitizer must be the first library")
def test_a_kill_in_the_middle_of_a_replayed_call_is_no_divergence(empty_site):
    site, order = empty_site, empty_site.work / "order"
    site.run("up", "--nodes", 1, env={**site.env, "LD_PRELOAD": PROGRAMS / "kill_at_read.so",
                                      "KILL_AT_READ": order})
    script = "test -e /usr/fatal-$0; echo; sleep inf"
    site.run("run", "--detach", "--name", "p", "--checkpoint-every", 1000,
             "--", "sh", "-c", script, "path")
    site.wait_for_lines("p", 1)

    order.touch()
    kill_and_wait([site.processes()["p"]["pid"]])
    eventually(lambda: not order.exists(), "the second kill")

    assert site.wait_for_state("p", "running", "parked")["state"] == "running"
