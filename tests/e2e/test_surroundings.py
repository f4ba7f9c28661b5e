"""What `perdure run` gives a program besides its code: bundles, variables, memory and input."""

import os
import random
import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest
from crashes import await_life, crash, crash_until_done

# Waits until the test lets it go on, and keeps making checkpoints meanwhile.
AWAIT_GO = "while [ ! -e /job/go ]; do sleep 0.05; done"


def start_waiting(site, options, script):
    site.run("run", "--detach", "--name", "job", "--mount", "/job=storage-0",
             "--checkpoint-every", 0.1, *options, "--", "sh", "-ec", script)


def crash_and_go(site):
    assert crash_until_done(site, "job", ("process", "node", "site"), lambda: 0)[0] == 3
    site.run("storage", "put", "-", "go", input="")
    site.run("wait", "job", check=False)
    logs = site.run("logs", "job")
    return logs.stdout + logs.stderr


def test_a_bundle_serves_a_process_after_the_tree_is_gone(site):
    tree = site.work / "app"
    (tree / "data" / "empty").mkdir(parents=True)
    for number in range(1500):
        (tree / "data" / f"{number}.txt").write_text(f"{number}\n")
    (tree / "data" / "large").write_bytes(random.Random(1).randbytes(3_000_001))
    (tree / "latest").symlink_to("data/1499.txt")
    (tree / "system").symlink_to("/usr/bin")
    shutil.copy("/usr/bin/sha256sum", tree)
    shutil.copy(next(Path(sysconfig.get_config_var("DESTSHARED")).glob("_decimal.*")), tree)
    (tree / "main.py").write_text("import _decimal as d; print(d.__file__, d.Decimal(2).sqrt())")
    work = (f"cd {tree}; cat latest - <&3; find . -type f | sort | xargs ./sha256sum; "
            "stat -c '%A %s %Y %N' latest data/large; system/python3 -B main.py")
    opening = f"exec 3< {tree}/data/7.txt"
    expected = subprocess.run(["sh", "-ec", f"{opening}; {work}"], capture_output=True, text=True,
                              env={"PATH": "/usr/bin", "LANG": "C.UTF-8"}, check=True).stdout

    start_waiting(site, ["--bundle", "app/"],
                  f"{opening}; {AWAIT_GO}; {work}; touch new || rm latest || true")
    shutil.rmtree(tree)

    assert crash_and_go(site) == expected + ("touch: cannot touch 'new': Read-only file system\n"
                                             "rm: cannot remove 'latest': Read-only file system\n")


def test_a_bundle_leaves_out_the_sites_own_files(site):
    os.mkfifo(site.work / "pipe")

    done = site.run("run", "--bundle", site.dir.parent, "--", "find", site.dir.parent)

    assert done.stdout.split() == [str(site.dir.parent), str(site.dir), str(site.work)]


@pytest.mark.parametrize("options, cause", [
    (["--bundle", "absent"], "No such file"),
    (["--bundle", "/usr/bin/sh"], "Not a directory"),
    (["--bundle", "/usr/share", "--mount", "/usr/share=storage-0"], "both a mount and a bundle")])
def test_a_bad_bundle_is_refused(empty_site, options, cause):
    assert cause in empty_site.refusal("run", *options, "--", "true")


def test_variables_and_the_memory_limit_hold_across_crashes(site):
    site.env["PASSED"] = "on"
    site.env["SECRET"] = "kept"
    allocate = ("python3 -Sc 'bytearray(20 << 20); print(\"some\"); bytearray(200 << 20)' "
                "2>&1 | grep -x -e some -e MemoryError | sort")

    start_waiting(site, ["--env", "WORDS=a b=c", "-e", "PASSED", "--memory", "100MiB"],
                  f'{AWAIT_GO}; echo "$WORDS/$PASSED/$SECRET"; {allocate}')

    assert crash_and_go(site) == "a b=c/on/\nMemoryError\nsome\n"


def test_input_arrives_once_through_crashes(site):
    front = site.start("run", "--name", "job", "--checkpoint-every", 0.1, "--", "cat",
                       stdin=subprocess.PIPE)
    for turn, kind in enumerate(("process", "node", "site") * 2):
        lines = [f"turn {turn} line {number}\n" for number in range(2000)]
        front.stdin.writelines(lines)
        front.stdin.flush()
        assert front.stdout.readline() == lines[0]
        crash(site, await_life(site, "job", 0, 0), kind)
        site.run("up")
        assert [front.stdout.readline() for _ in lines[1:]] == lines[1:]

    front.stdin.close()
    assert (front.stdout.read(), front.wait()) == ("", 0)
