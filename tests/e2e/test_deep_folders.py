"""Relative steps can lead to a folder whose whole path is longer than PATH_MAX."""

import subprocess
import tarfile

import pytest

DESCEND = """
import os, subprocess, sys
NAME = "d" * 100
def descend(top):
    os.chdir(top)
    for _ in range(45):
        os.mkdir(NAME)
        os.chdir(NAME)
"""
THERE_AND_BACK = DESCEND + """
os.mkdir("top")
top = os.path.abspath("top")
descend(top)
os.mkdir("last")
print(len(os.getcwd()) - len(top), os.listdir(), os.listdir("../..") == [NAME])
os.chdir("..")
print(len(os.getcwd()) - len(top), os.path.isdir(f"{NAME}/last"))
os.chdir("/")
print(subprocess.run(["rm", "-r", top]).returncode, os.path.exists(top))
"""
MOUNT = ["--mount", "/m=storage-0", "--workdir", "/m"]


@pytest.mark.parametrize("where", [MOUNT, pytest.param(MOUNT, marks=pytest.mark.pinned),
                                   ["--workdir", "/tmp"]], ids=["replicated", "pinned", "private"])
def test_they_can_be_made_entered_left_and_removed(site, tmp_path, where):
    program = ["python3", "-Sc", THERE_AND_BACK]
    (tmp_path / "native").mkdir()
    native = subprocess.check_output(program, cwd=tmp_path / "native", env=site.env, text=True)

    assert site.run("run", *where, "--", *program).stdout == native


def test_a_file_that_is_left_in_one_is_among_the_leftovers(site):
    site.run("run", "--name", "deep", "--", "python3", "-Sc",
             DESCEND + "descend('/tmp'); open('result', 'w').write('routes')")

    with open(site.work / "left.tar", "wb") as archive:
        site.run("leftovers", "deep", stdout=archive)

    with tarfile.open(site.work / "left.tar") as left:
        assert left.extractfile("tmp/" + ("d" * 100 + "/") * 45 + "result").read() == b"routes"
