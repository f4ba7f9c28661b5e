"""A thread that computes is pre-empted at points that a replay finds again."""

import shutil
import subprocess

import pytest
from conftest import PROGRAMS, ROOT, eventually
from crashes import await_life, crash

SOURCES = ROOT / "tests" / "programs" / "heartbeat"


def in_cpp(folder):
    return [PROGRAMS / "heartbeat"]


def in_python(folder):
    return ["/usr/bin/python3", "-Sc", (SOURCES / "heartbeat.py").read_text()]


def in_java(folder):
    subprocess.run(["/usr/bin/javac", "-d", folder, SOURCES / "Heartbeat.java"], check=True)
    return ["java", "-Xmx64m", "-cp", folder, "Heartbeat"]


def in_go(folder):
    if not shutil.which("go"):
        pytest.skip("Go is not installed")
    subprocess.run(["go", "build", "-o", folder / "heartbeat", SOURCES / "heartbeat.go"],
                   env={"PATH": "/usr/bin", "HOME": folder}, check=True)
    return [folder / "heartbeat"]


def beats(site):
    *lines, _ = site.run("logs", "solver", check=False).stdout.split("\n")
    return [[int(word) for word in line.split()] for line in lines]


def await_beats_without_a_checkpoint(site, resumes):
    def look():
        before = await_life(site, "solver", resumes, 0)
        assert before, site.run("logs", "solver").stderr
        site.wait_for_lines("solver", len(eventually(lambda: beats(site))) + 15)
        after = await_life(site, "solver", resumes, 0)
        return after["checkpoints"] == before["checkpoints"] and after
    return eventually(look, "outputs that wait for no checkpoint")


@pytest.mark.parametrize("build", [in_cpp, in_python, in_java, in_go])
def test_outputs_beside_computing_threads_are_replayed_from_the_log(lone, host_folder, build):
    lone.run("run", "--detach", "--name", "solver", "--checkpoint-every", 3600, "--",
             *build(host_folder), 4, 2)

    for resumes, kind in enumerate(["process", "site", "process"]):
        if resumes == 2:
            await_life(lone, "solver", resumes, 0)
            lone.run("checkpoint", "solver")
        crash(lone, await_beats_without_a_checkpoint(lone, resumes), kind)
    await_beats_without_a_checkpoint(lone, 3)

    # Each count is where the workers were pre-empted, and each hash is of what this life has seen.
    seen = eventually(lambda: beats(lone))
    expected = 0
    for count, digest, _ in seen:
        expected = (expected * 31 + count) % 1_000_000_007
        assert digest == expected
    assert len({count for count, _, _ in seen}) > len(seen) / 4
