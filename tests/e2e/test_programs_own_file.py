"""What a program sees of its own file, and of the descriptors that `run` has inherited."""

import os


def write_script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o750)
    return path


def test_it_has_its_time_and_is_no_more_open_than_it_was(lone):
    script = write_script(lone.work / "plan", 'stat -c "%Y %a" "$0"')
    os.utime(script, (0, 1_700_000_000))

    assert lone.run("run", script).stdout == "1700000000 550\n"


def test_a_run_is_still_a_repeat_once_its_file_has_been_touched(lone):
    script = write_script(lone.work / "plan", "sleep 3600")
    for time in 1, 2:
        os.utime(script, (0, time))
        lone.run("run", "--detach", "--name", "plan", script)


def test_a_script_keeps_the_name_of_its_link_which_leads_to_it(lone):
    script = write_script(lone.work / "plan", 'echo "$0"; readlink -f "$0"; stat -c %F "$0"')
    (lone.work / "links").mkdir()
    link = lone.work / "links" / "dry-run"
    link.symlink_to("../plan")

    assert lone.run("run", link).stdout == f"{link}\n{script}\nsymbolic link\n"


def test_dots_after_a_link_lead_where_they_do_on_linux(lone):
    (lone.work / "release" / "etc").mkdir(parents=True)
    (lone.work / "current").symlink_to("release/etc")
    write_script(lone.work / "plan", "echo old")
    write_script(lone.work / "release" / "plan", "echo new")

    assert lone.run("run", "current/../plan").stdout == "new\n"


def test_dots_after_a_link_in_a_working_folder_follow_that_link(empty_site):
    work = empty_site.work
    (work / "release" / "etc").mkdir(parents=True)
    (work / "current").symlink_to("release/etc")
    del empty_site.env["PERDURE_DIR"]
    empty_site.env["XDG_STATE_HOME"] = str(empty_site.dir.parent)
    empty_site.dir = empty_site.dir.parent / "perdure"

    assert empty_site.run("run", "--workdir", "current/..", "pwd").stdout == f"{work}/release\n"


def test_on_any_site_they_do_so_or_are_refused_within_a_mount(lone):
    (lone.work / "release" / "etc").mkdir(parents=True)
    (lone.work / "current").symlink_to("release/etc")

    shown = lone.run("run", "--bundle", "release", "--workdir", lone.work / "current/..", "--",
                     "pwd")

    assert shown.stdout == f"{lone.work}/release\n"
    assert "within the mount" in lone.refusal("run", "--mount", "/m=storage-0", "--workdir",
                                              "/m/current/..", "--", "pwd")


OPENER = """
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
number = int(sys.argv[1])
opened = [os.open("/dev/null", os.O_RDONLY) for _ in range(number)]
print(number in opened, os.path.exists(f"/dev/fd/{number}"))
os.close(os.dup2(0, number))
print(os.open("/dev/null", os.O_RDONLY) == number)
"""


def test_no_file_gets_the_number_of_an_inherited_descriptor_by_chance(lone):
    with open(lone.work / "numbers", "w") as inherited:
        lone.run("run", "--detach", "--name", "opener", "--", "python3", "-Sc", OPENER,
                 inherited.fileno(), pass_fds=[inherited.fileno()])
    lone.wait_for_lines("opener", 1)
    lone.run("pause", "opener")
    lone.run("resume", "--detach", "opener")
    lone.run("kill", "--signal", "USR1", "opener")
    lone.run("wait", "opener")

    assert lone.run("logs", "opener").stdout.split() == ["ready", "False", "False", "True"]


def test_a_program_runs_within_a_bundle_that_is_named_by_a_link(lone):
    real, link = lone.work / "release-1", lone.work / "app"
    real.mkdir()
    link.symlink_to(real.name)
    (real / "tariff.py").write_text("print(250)")
    (real / "worker.py").write_text("#!/usr/bin/python3\nimport tariff")
    (real / "worker.py").chmod(0o755)

    assert lone.run("run", "--bundle", link, "--", link / "worker.py").stdout == "250\n"
