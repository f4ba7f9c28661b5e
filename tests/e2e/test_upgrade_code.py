"""An upgrade that reports success has deployed the code that is there now."""

import shutil
import tempfile
from pathlib import Path

import pytest
from conftest import BUILD, eventually

SCRIPT = """import perdure, time
print("{}", flush=True)
while True:
    perdure.upgrade_point()
    time.sleep(0.05)
"""


def command(script):
    return ["--", "/usr/bin/python3", script]


def upgraded(site, *words):
    """What the new program prints."""
    before = site.run("logs", "p").stdout
    assert site.run("upgrade", "p", "--watch", 0, *words).stdout == "1 upgraded\n"
    site.wait_for_lines("p", before.count("\n") + 1)
    return site.run("logs", "p").stdout.removeprefix(before)


@pytest.fixture
def script(lone):
    shutil.copytree(BUILD / "python/perdure", lone.work / "app/perdure")
    (lone.work / "app/pay.py").write_text(SCRIPT.format("v1"))
    return lone.work / "app/pay.py"


def test_an_upgrade_packs_the_same_bundles_again(lone, script):
    lone.run("run", "--detach", "--name", "p", "--bundle", "app", *command(script))
    lone.wait_for_lines("p", 1)
    assert "had this program already" in lone.run("upgrade", "p", "--skip-same",
                                                  *command(script)).stdout

    script.write_text(SCRIPT.format("v2"))
    assert upgraded(lone, "--skip-same", *command(script)) == "v2\n"

    lone.run("run", "--detach", "--name", "q", "--", "sleep", 1000)
    assert "different bundles" in lone.refusal("upgrade", "p", "q", *command(script))
    shutil.rmtree(script.parent)
    assert "--keep-bundles" in lone.refusal("upgrade", "p", "--env", "A=1", *command(script))
    assert upgraded(lone, "--keep-bundles", "--env", "A=1", *command(script)) == "v2\n"


def test_skip_same_skips_only_those_that_the_repeated_command_has_upgraded(lone, script):
    def release(version):
        lone.run("storage", "put", "-", "pay.py", input=SCRIPT.format(version))

    words = command("/m/pay.py")
    release("v1")
    lone.run("run", "--detach", "--name", "p", "--count", 2, "--bundle", "app", "--env",
             f"PYTHONPATH={script.parent}", "--mount", "/m=storage-0", *words)
    for name in ("p-0", "p-1"):
        lone.wait_for_lines(name, 1)
    for version in ("v2", "v3"):
        release(version)
        lone.run("pause", "p-1")
        assert "--skip-same" in lone.refusal("upgrade", "p-*", "--watch", 0, *words)
        lone.run("resume", "--detach", "p-1")

        repeat = lone.run("upgrade", "p-*", "--watch", 0, "--skip-same", *words)

        assert repeat.stdout == "1 upgraded, 1 had this program already\n"
        eventually(lambda: lone.run("logs", "p-1").stdout.endswith(f"{version}\n"))


def test_skip_same_does_not_skip_one_that_was_watched_when_its_script_changed(lone, script):
    def release(version):
        lone.run("storage", "put", "-", "pay.py", input=SCRIPT.format(version))

    words = command("/m/pay.py")
    release("v1")
    lone.run("run", "--detach", "--name", "p", "--bundle", "app", "--env",
             f"PYTHONPATH={script.parent}", "--mount", "/m=storage-0", *words)
    lone.wait_for_lines("p", 1)
    release("v2")
    with lone.start("upgrade", "p", "--watch", 2, *words):
        lone.wait_for_lines("p", 2)
        lone.run("pause", "p")
    release("v3")
    assert "--skip-same" in lone.refusal("upgrade", "p", *words)
    lone.run("resume", "--detach", "p")

    assert lone.run("upgrade", "p", "--watch", 0, "--skip-same", *words).stdout == "1 upgraded\n"
    eventually(lambda: lone.run("logs", "p").stdout == "v1\nv2\nv3\n", "the third version")


def test_a_name_that_means_another_file_in_the_working_folder_is_refused(empty_site):
    site, elsewhere = empty_site, empty_site.work / "next"
    shutil.copytree(BUILD / "python/perdure", site.work / "perdure")
    (site.work / "pay.py").write_text(SCRIPT.format("v1"))
    elsewhere.mkdir()
    (elsewhere / "pay.py").write_text(SCRIPT.format("v2"))
    site.run("run", "--detach", "--name", "p", "--env", "PYTHONPATH=.", *command("pay.py"))
    site.wait_for_lines("p", 1)

    assert "keeps its working folder" in site.refusal("upgrade", "p", "--watch", 0,
                                                      *command("pay.py"), cwd=elsewhere)
    for words in (["sh", "-c", "exec python3 pay.py"], ["python3", "-m", "pay"]):
        assert "not the pay.py here" in site.refusal("upgrade", "p", "--watch", 0, "--", *words,
                                                     cwd=elsewhere)
    assert upgraded(site, *command("pay.py")) == "v1\n"
    assert upgraded(site, *command("next/pay.py")) == "v2\n"


def test_a_script_in_tmp_is_uploaded_again(lone, script):
    with tempfile.NamedTemporaryFile(dir="/tmp", suffix=".py") as file:
        loose = Path(file.name)
        loose.write_text(SCRIPT.format("v1"))
        lone.run("run", "--detach", "--name", "p", "--bundle", "app", "--env",
                 f"PYTHONPATH={script.parent}", *command(loose))
        lone.wait_for_lines("p", 1)

        loose.write_text(SCRIPT.format("v2"))
        assert upgraded(lone, *command(loose)) == "v2\n"
    assert "cannot upload" in lone.refusal("upgrade", "p", "--env", "A=1", *command(loose))


def test_a_script_on_a_mount_is_started_again_under_the_same_command_line(lone, script):
    shutil.move(script.parent, lone.dir / "storage-0/files")
    lone.run("run", "--detach", "--name", "p", "--mount", "/app=storage-0:app", "--workdir", "/app",
             *command("pay.py"))
    lone.wait_for_lines("p", 1)

    lone.run("storage", "put", "-", "app/pay.py", input=SCRIPT.format("v2"))
    assert upgraded(lone, *command("pay.py")) == "v2\n"
    lone.run("storage", "put", "-", "app/pay.py", input=SCRIPT.format("v3"))
    assert upgraded(lone, "--skip-same", *command("pay.py")) == "v3\n"


@pytest.mark.parametrize("is_mounted", [False, True])
def test_skip_same_sees_an_edit_to_an_imported_module(lone, script, host_folder, is_mounted):
    home = lone.dir / "storage-0/files" if is_mounted else host_folder
    app = Path(shutil.move(script.parent, home))
    words = ["--", "/usr/bin/python3", "-Bc", "import pay"]
    lone.run("run", "--detach", "--name", "p", "--mount", "/m=storage-0", "--env",
             f"PYTHONPATH={'/m/app' if is_mounted else app}", *words)
    lone.wait_for_lines("p", 1)
    assert "had this program already" in lone.run("upgrade", "p", "--skip-same", *words).stdout

    (app / "pay.py").write_text(SCRIPT.format("v2.0"))
    assert upgraded(lone, "--skip-same", *words) == "v2.0\n"


def test_skip_same_sees_a_mounted_link_that_was_turned_to_other_code(lone, script):
    files = lone.dir / "storage-0/files"
    for release in "v1", "v2":
        script.write_text(SCRIPT.format(release))
        shutil.copytree(script.parent, files / release)
    (files / "current").symlink_to("v1")
    words = ["--", "/usr/bin/python3", "-Bc", "import pay"]
    lone.run("run", "--detach", "--name", "p", "--mount", "/m=storage-0", "--env",
             "PYTHONPATH=/m/current", *words)
    lone.wait_for_lines("p", 1)
    assert "had this program already" in lone.run("upgrade", "p", "--skip-same", *words).stdout

    (files / "current").unlink()
    (files / "current").symlink_to("v2")
    assert upgraded(lone, "--skip-same", *words) == "v2\n"


@pytest.mark.parametrize("edited, output", [("job.sh", "v2\n"), ("result.txt", "v1\n")])
def test_a_replace_with_an_edited_script_is_no_repeat(lone, edited, output):
    words = ["run", "--replace", "--name", "p", "--mount", "/m=storage-0", "--", "sh", "/m/job.sh",
             "/m/result.txt"]
    for name, version, first_line in ("job.sh", "v1", "v1\n"), (edited, "v2", output):
        lone.run("storage", "put", "-", name, input=f"echo {version}; sleep 1d")
        with lone.start(*words) as front:
            line = front.stdout.readline()
            front.kill()
        assert line == first_line


@pytest.mark.parametrize("words", [("/usr/bin/python3", "-c", "import pay"),
                                   ("sh", "-c", "exec python3 $SCRIPT")], ids=["module", "wrapper"])
def test_code_that_no_argument_names_is_deployed_even_after_a_bad_edit(lone, script, words):
    shutil.move(script.parent, lone.dir / "storage-0/files")
    lone.run("run", "--detach", "--name", "p", "--mount", "/app=storage-0:app", "--workdir", "/app",
             "--env", "SCRIPT=pay.py", "--env", "PYTHONDONTWRITEBYTECODE=1", "--", *words)
    lone.wait_for_lines("p", 1)

    lone.run("storage", "put", "-", "app/pay.py", input="1 / 0")
    assert "the old one carries on" in lone.refusal("upgrade", "p", "--watch", 100, "--", *words)
    lone.run("storage", "put", "-", "app/pay.py", input=SCRIPT.format("v2"))
    assert upgraded(lone, "--", *words) == "v2\n"
