"""What is typed in a fleet's file reaches the program as it was typed, or `apply` says why not."""

import os
import shutil
import subprocess

import pytest
from conftest import eventually

PYTHON = "/usr/bin/python3"
HEAD = 'name = "w"\ncommand = ["sleep", 1000]\n'
REFUSED = {
    "[env]\nA = 1e2": "4: A would be read as 100;",
    "[env]\nA = 1e-2": "4: A would be read as 0.01;",
    "[env]\nA = 0o644": "4: A would be read as 420;",
    "[env]\nA = +4930123": "4: A would be read as 4930123;",
    "env = {'é' = 7, A = 1_000}": "3: A would be read as 1000;",
    "bundle = [2.10]": "3: bundle would be read as 2.1;",
    "[env]\nA = 'b'\n\ncount = 3\nclock = 'wall'": "6: count belongs above [env]",
    "[env]\nKeep_Output = '1MiB'": "4: Keep_Output belongs above [env]",
    "[env]\njobs = 5": "4: jobs belongs under [rollout]",
    'env = ["REGION = north"]': "3: env 'REGION ' has a space",
    '[env]\n" A" = "b"': "4: env ' A' has a space",
    'mount = ["/plans =storage-0"]': "3: mount '/plans =storage-0' has a space",
    'grant = ["queue-0:queue=jobs "]': "3: grant 'queue-0:queue=jobs ' has a space",
}


def apply(site, text, *options):
    (site.work / "f.toml").write_text(text)
    return site.run("apply", "f.toml", *options)


def output_of(site, name):
    eventually(lambda: site.processes().get(name, {}).get("state") == "exited")
    return site.run("logs", name).stdout


def test_what_would_reach_the_program_changed_is_refused_with_its_line(lone):
    for text, complaint in REFUSED.items():
        (lone.work / "f.toml").write_text(HEAD + text + "\n")
        assert f"perdure: f.toml:{complaint}" in lone.refusal("apply", "f.toml"), text


def test_a_key_of_very_many_parts_is_refused_in_either_file(lone):
    key = "a." * 300_000 + "a = 1\n"
    (lone.work / "f.toml").write_text(HEAD + key)
    (lone.work / "site.toml").write_text(key)

    assert "f.toml:3: a key may have at most 16" in lone.refusal("apply", "f.toml")
    assert "site.toml:1: a key may have at most 16" in lone.refusal("ps", "--site", "site.toml")


def test_plain_numbers_and_variables_arrive_as_they_were_typed(lone):
    apply(lone, '\ufeffenv = {"é" = -7, COUNT = 2.5, http_proxy = " a = b "}\r\nname = "w"\r\n'
                'restart = "no"\r\ncommand = ["env"]\r\ncount = 0x1\r\n')

    assert {"é=-7", "COUNT=2.5", "http_proxy= a = b "} <= set(output_of(lone, "w-0").splitlines())


def test_a_name_may_have_a_space_beside_its_own_colon(lone):
    lone.run("run", "--mount", "/m=storage-0", "--", "mkdir", "/m/2026: plans")
    lone.run("run", "--mount", "/m=storage-0:2026: plans:ro", "--grant", "queue-0:queue=a = b: c",
             "--", "true")


@pytest.mark.parametrize("program", ["venv/bin/python", "python3"])
def test_python_stays_in_its_virtual_environment(lone, program):
    venv = lone.work / "venv"
    subprocess.run([PYTHON, "-m", "venv", "--without-pip", venv], check=True)
    active = {**lone.env, "PATH": f"{venv}/bin:/usr/bin:/bin"}
    source = "import sys; print(sys.prefix)"
    (lone.work / "f.toml").write_text(
        f'name = "w"\nrestart = "no"\ncommand = ["{program}", "-c", "{source}"]\nbundle = ["venv"]')

    lone.run("apply", "f.toml", env=active)
    ran = lone.run("run", "--bundle", "venv", "--", program, "-c", source, env=active)

    assert output_of(lone, "w-0") == ran.stdout == f"{venv}\n"


def test_a_program_that_the_process_finds_too_keeps_its_name(lone):
    assert lone.run("run", "--", "sh", "-c", "echo $0").stdout == "sh\n"


def test_a_repeated_run_adopts_a_process_that_has_the_programs_short_name(lone):
    """As those of release 0.4.0 have, whatever their surroundings."""
    program = os.path.realpath(shutil.which("sleep"))
    (lone.work / "sleep").symlink_to(program)
    run = ["run", "--detach", "--name", "job", "--"]
    lone.run(*run, "sleep", 1000)

    lone.run(*run, program, 1000)

    assert "another program" in lone.refusal(*run, "./sleep", 1000)


def test_code_that_no_revision_holds_is_warned_of(lone):
    app, linked = lone.work / "app", lone.work / "linked"
    app.mkdir(), linked.mkdir()
    (app / "planner.py").write_text("")
    (app / "main").write_text(f"#!{PYTHON}\nimport planner\n")
    (app / "main").chmod(0o755)
    (linked / "planner.py").symlink_to(app / "planner.py")
    for settings, bundles in (
        ('command = ["app/main"]', []),
        (f'command = ["{PYTHON}", "-c", "import planner"]\nenv = ["PYTHONPATH={app}"]', []),
        (f'command = ["{PYTHON}", "{linked}/planner.py"]', ["linked"]),
    ):
        text = f'name = "w"\n{settings}\nbundle = '
        assert "not in a bundle" in apply(lone, text + str(bundles), "--diff").stderr, settings
        assert apply(lone, text + str([*bundles, "app"]), "--diff").stderr == "", settings


def test_a_module_on_a_mount_is_warned_of(lone):
    (lone.work / "planner.py").write_text("print(1)")
    lone.run("storage", "put", "planner.py", "/planner.py")

    done = apply(lone, f'name = "w"\ncommand = ["{PYTHON}", "-m", "planner"]\n'
                       'mount = ["/code=storage-0"]\nworkdir = "/code"', "--diff")

    assert "not in a bundle" in done.stderr
