"""`perdure run` with no set-up, on programs that know nothing of Perdure."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

import pytest
from conftest import PROGRAMS, eventually, kill_and_wait


@pytest.fixture
def site(empty_site):
    """The first `run` makes it a personal site."""
    return empty_site


def files_under(folder):
    return {str(path.relative_to(folder)): path.read_bytes()
            for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("program", ["report", "report_static"])
def test_after_kill_9_of_everything_resume_leaves_the_files_of_an_unbroken_run(site, program):
    native = site.work.parent / "native"
    native.mkdir()
    for folder in (native, site.work):
        (folder / "seed.txt").write_text("42")
    command = [PROGRAMS / program, "120"]
    expected = subprocess.run(command, cwd=native, capture_output=True, text=True)

    front = site.start("run", "--name", "plan", "--checkpoint-every", 0.1, "--", *command)
    for lines in (1, 10, 25, 40):
        for _ in range(lines):
            assert front.stdout.readline(), front.stderr.read()
        front.kill()
        site.kill()
        front = site.start("resume", "plan")
    output, errors = front.communicate()

    assert (front.returncode, output, errors) == (7, expected.stdout, "")
    assert files_under(site.work) == files_under(native)
    assert site.processes()["plan"]["resumes"] >= 1


def test_resume_needs_no_name_when_one_process_is_unfinished(site):
    site.run("run", "--", "true")
    front = site.start("run", "--", "sh", "-c", "echo ready; read word; echo $word",
                       stdin=subprocess.PIPE)
    assert front.stdout.readline() == "ready\n"
    front.kill()
    site.kill()

    assert site.run("resume", input="again\n").stdout == "ready\nagain\n"


def test_a_process_outlives_its_executable(site):
    program = site.work.parent / "sleeper"
    shutil.copy(PROGRAMS / "sleeper", program)
    site.run("run", "--detach", "--name", "nap", "--", program, 2)
    site.wait_for_lines("nap", 1)
    site.kill()
    program.unlink()

    assert '"running"' in site.run("resume", "nap").stdout


def test_input_output_errors_and_status_pass_through(site):
    text = "".join(f"line {i}\n" for i in range(300_000))

    done = site.run("run", "--", "sh", "-c", "cat; echo oops >&2; exit 3", input=text, check=False)

    assert (done.returncode, done.stdout, done.stderr) == (3, text, "oops\n")


def test_arguments_reach_the_program_as_they_were_typed(site):
    words = ["[a,b]", "", "{}", "--", "--name", "-d", "ps", "two words", "%%", "++"]

    assert site.run("run", "--", "printf", "%s|", *words).stdout == "|".join(words) + "|"
    assert site.run("run", "printf", "%s|", *words).stdout == "|".join(words) + "|"
    assert "--nmae" in site.refusal("run", "--nmae", "x", "--", "true")


def test_output_and_errors_keep_their_order(site):
    script = "for i in 1 2 3; do echo out $i; echo err $i >&2; done"

    output = site.run("run", "--", "sh", "-c", script, stderr=subprocess.STDOUT).stdout

    assert output == "".join(f"out {i}\nerr {i}\n" for i in (1, 2, 3))


def test_ctrl_c_interrupts_the_program_but_a_hang_up_does_not(site):
    script = "trap 'echo caught; exit 5' INT; echo ready; while :; do :; done"
    front = site.start("run", "--name", "busy", "--", "sh", "-c", script)
    assert front.stdout.readline() == "ready\n"
    front.send_signal(signal.SIGHUP)
    front.wait()

    front = site.start("resume", "busy")
    assert front.stdout.readline() == "ready\n"
    front.send_signal(signal.SIGINT)

    assert front.communicate() == ("caught\n", "")
    assert front.returncode == 5


def test_a_closed_pipe_ends_the_program(site):
    front = site.start("run", "--", "yes")
    assert front.stdout.readline() == "y\n"
    front.stdout.close()

    assert front.wait() == 128 + signal.SIGPIPE


def test_a_signal_from_the_host_leads_to_a_resume_and_never_reaches_the_program(site):
    front = site.start("run", "--name", "echo", "--", "cat", stdin=subprocess.PIPE)
    for life, number in enumerate([signal.SIGTERM, signal.SIGSEGV, signal.SIGKILL, signal.SIGKILL]):
        front.stdin.write(f"{life}\n")
        front.stdin.flush()
        assert front.stdout.readline() == f"{life}\n"
        pid = site.wait_for_state("echo", "running")["pid"]
        if number == signal.SIGKILL:
            kill_and_wait([pid])
        else:
            os.kill(pid, number)

    assert front.communicate("end\n") == ("end\n", "")
    assert site.processes()["echo"]["resumes"] == 2


def test_a_program_that_crashes_has_ended_and_is_not_retried(site):
    done = site.run("run", "--name", "bad", "--", "sh", "-c", "echo once; kill -SEGV $$",
                    check=False)

    assert (done.returncode, done.stdout) == (128 + signal.SIGSEGV, "once\n")
    assert "SEGV" in done.stderr
    assert site.run("wait", "bad", check=False).returncode == 128 + signal.SIGSEGV


def test_an_outage_stops_running_time_and_neither_shortens_nor_restarts_a_sleep(site):
    site.run("run", "--detach", "--name", "nap", "--checkpoint-every", 3600,
             "--", PROGRAMS / "sleeper", 8)
    site.wait_for_lines("nap", 1)
    time.sleep(4)
    killed = time.monotonic()
    site.kill()
    time.sleep(3)
    site.run("up")
    site.wait_for_state("nap", "running", "exited")
    outage = time.monotonic() - killed

    clocks = json.loads(site.run("resume", "nap").stdout.splitlines()[1])

    assert clocks["resumes"] == 1
    assert clocks["running"] >= 8 and clocks["away"] >= 3
    assert clocks["boot"] == pytest.approx(clocks["running"] + clocks["away"], abs=0.5)
    assert clocks["wall"] == pytest.approx(clocks["boot"], abs=0.5)
    # Had the sleep begun again, its first four seconds would have counted as time away.
    assert clocks["away"] < outage + 2


def test_clocks_never_go_back_and_replay_the_same_through_crashes(site):
    front = site.start("run", "--name", "watch", "--checkpoint-every", 0.2,
                       "--", PROGRAMS / "clocks", 400)
    for _ in range(8):
        shown = site.run("logs", "watch", check=False).stdout.count("\n")
        site.wait_for_lines("watch", min(shown + 10, 400))
        if pid := site.processes()["watch"]["pid"]:
            kill_and_wait([pid])
    output, errors = front.communicate()

    # A command that has waited for 5 s tells of these kills, and must say nothing else.
    told = "perdure: watch: it has been lost [3-8] times in a row: the host killed the process\n"
    assert re.fullmatch(f"({told})*", errors)
    assert (front.returncode, output.count("\n")) == (0, 400)
    assert site.processes()["watch"]["resumes"] >= 1


def test_an_unsupported_system_call_fails_and_is_named(site):
    done = site.run("run", "--", PROGRAMS / "unsupported", check=False)

    assert done.stdout == "-1 Function not implemented\n"
    assert "io_uring_setup" in done.stderr


def test_a_program_that_cannot_run_gets_a_clear_error(site):
    (site.work / "notes").write_text("not a program\n")
    (site.work / "script").write_text("#!/no/such/shell\n")
    (site.work / "script").chmod(0o755)

    assert "no program named 'nonesuch'" in site.refusal("run", "--", "nonesuch")
    assert "nonesuch: No such file" in site.refusal("run", "--", "./nonesuch")
    assert "chmod +x" in site.refusal("run", "--", "./notes")
    assert not site.dir.exists()
    assert "/no/such/shell" in site.refusal("run", "--", "./script")


def test_an_unknown_server_is_refused_and_nothing_starts(site):
    assert "no server is named ledger-9" in site.refusal("run", "--grant", "ledger-9", "--", "true")
    assert "no server is named disk" in site.refusal("run", "--mount", "/a=disk", "--", "true")
    assert "/PATH=SERVER" in site.refusal("run", "--mount", "plans", "--", "true")
    assert site.processes() == {}


def test_a_second_node_on_the_same_folder_is_refused_and_harms_nothing(site):
    front = site.start("run", "--", "cat", stdin=subprocess.PIPE)
    eventually(lambda: site.run("ps", check=False).stdout.count("running"))

    assert "already" in site.refusal("node", "--name", "node-0")
    assert front.communicate("still here\n") == ("still here\n", "")


def test_a_program_cannot_read_the_sites_key(site):
    site.run("run", "--", "true")
    assert (site.dir / "key").stat().st_size > 0

    for folder in (site.work, site.work.parent):
        done = site.run("run", "--", "cat", site.dir / "key", cwd=folder, check=False)
        assert (done.returncode, done.stdout) == (1, "")
