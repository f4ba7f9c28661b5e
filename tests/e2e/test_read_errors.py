"""A command's lookups, opens, reads and listings fail in turn. Every confirmed write is there
once the command has succeeded, at that try or the next.

That takes many minutes, so without THOROUGH=1 it fails only the first calls on the files whose
absence would change what the command does."""

import collections
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Site

CALLS = "openat,access,newfstatat,statx,read,pread64,getdents64"
DECISIVE = r"/backup/manifest$|^statx .*/(site.toml|storage-0/server.db)$"
IS_THOROUGH = os.environ.get("THOROUGH") == "1"
LARGE = "x" * 100_000


def under_strace(site: Site, options: list[str], *args: object) -> subprocess.CompletedProcess[str]:
    plain = site.command
    # LeakSanitizer cannot work under a tracer.
    site.command = ["strace", "-f", "-y", "-E", "LSAN_OPTIONS=detect_leaks=0", *options, *plain]
    try:
        return site.run(*args, check=False)
    finally:
        site.command = plain


def faults_of(site: Site, below: Path, *args: object) -> Iterator[list[str]]:
    """Runs the command, and then gives strace's options for failing each call that it has made on
    a file below that folder. One file stands for all whose names differ only in their numbers."""
    trace = site.work / "trace"
    assert under_strace(site, [f"--output={trace}", f"--trace={CALLS}"], *args).returncode == 0
    calls = re.findall(rf'^\d+ +(\w+)\((?:AT_FDCWD<[^>]*>, "|\d+<|")({below}[^">]*)',
                       trace.read_text(), re.MULTILINE)
    if not IS_THOROUGH:
        calls = [(call, path) for call, path in calls if re.search(DECISIVE, f"{call} {path}")]
    kinds = {(call, re.sub(r"[0-9a-f]{2,}\b|\d", "", path)): (call, path) for call, path in calls}
    counts = collections.Counter(calls)
    assert kinds
    for call, path in kinds.values():
        count = counts[call, path]
        for when in range(1, (count if IS_THOROUGH else min(count, 3)) + 1):
            print(f"{call} number {when} of {path}")
            yield ["--output=/dev/null", f"--trace={call}", f"--trace-path={path}",
                   f"--inject={call}:error=EIO:when={when}"]


def run_through(site: Site, fault: list[str], *args: object) -> None:
    done = under_strace(site, fault, *args)
    assert done.returncode >= 0, done.stderr
    if done.returncode != 0:
        # It may have failed only after its last change, and a restore then refuses the folder.
        again = site.run(*args, check=False)
        assert again.returncode == 0 or "is not empty" in again.stderr, again.stderr


def assert_has_all(site: Site) -> None:
    assert site.run("storage", "cat", "small").stdout == "kept"
    assert site.run("storage", "cat", "large").stdout == LARGE


@pytest.fixture
def site(empty_site: Site) -> Site:
    site = empty_site.up(nodes=3, queue=0, ledger=0, replicated=True)
    site.run("storage", "put", "-", "small", input="kept")
    site.run("storage", "put", "-", "large", input=LARGE)
    return site


def test_in_a_backup(site: Site, make_site) -> None:
    backup = site.work / "backup"
    site.run("backup", backup)
    for fault in faults_of(site, backup, "backup", backup):
        under_strace(site, fault, "backup", backup)
        site.run("backup", "--verify", backup)

    restored = make_site()
    restored.run("restore", backup)
    assert_has_all(restored.up())


def test_in_a_restore(site: Site, make_site, tmp_path: Path) -> None:
    backup = site.work / "backup"
    site.run("backup", backup)
    site.run("down")
    restored = make_site()
    for fault in faults_of(restored, tmp_path, "restore", backup):
        shutil.rmtree(restored.dir)
        run_through(restored, fault, "restore", backup)
        assert_has_all(restored.up())
        restored.kill()


def test_in_a_rebind(site: Site) -> None:
    site.run("down", "--only", "storage-0")
    for fault in faults_of(site, site.dir / "storage-0", "server", "rebind", "storage-0"):
        run_through(site, fault, "server", "rebind", "storage-0")
        assert_has_all(site.up())
        site.run("down", "--only", "storage-0")
