"""Keeps pytest's workers apart. Each has its own network and disk, and only failures keep files."""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path

import own_network
import pytest
from own_disk import own_disk, remove, slow_disk

# For each worker, so that a defect that fails every test does not fill the machine's disk. Later
# failures keep only their logs and small files.
KEPT_FAILURES_MAX = 5
FOLDER = pytest.StashKey[Path]()
kept: list[Path] = []


def pytest_sessionstart(session):
    is_worker = hasattr(session.config, "workerinput")
    if not is_worker and not session.config.pluginmanager.has_plugin("dsession"):
        own_network.enter()


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(specs):
    """A worker has several threads from its start, so it cannot enter a user namespace itself."""
    for spec in specs:
        spec.python = shlex.join([own_network.__file__, sys.executable])


@pytest.fixture(scope="session")
def workers_disk(tmp_path_factory):
    """`tempfile` makes its files there too."""
    needed = [Path(__file__), Path(os.environ.get("PERDURE_BUILD", ".")),
              tmp_path_factory.getbasetemp()]
    with own_disk(needed) as disk, pytest.MonkeyPatch.context() as patch:
        patch.setattr(tempfile, "tempdir", str(disk))
        if (usage := shutil.disk_usage(disk)).free < usage.total / 10:
            warnings.warn(f"The disk of {disk} is over 90% full, so tests that expect a healthy "
                          "site will fail. Make room, or set TMPDIR.")
        yield disk


@pytest.fixture(scope="session")
def workers_slow_disk(workers_disk):
    with slow_disk(workers_disk) as disk:
        yield disk


@pytest.fixture
def disk_for_test(workers_disk):
    """Where `tmp_path` lies."""
    return workers_disk


@pytest.fixture
def tmp_path(disk_for_test, request):
    name = re.sub(r"\W", "_", request.node.name)[:30]
    folder = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=disk_for_test)).resolve()
    request.node.stash[FOLDER] = folder
    yield folder
    remove(folder)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Copies a failed test's `tmp_path` to pytest's own folder, before its sites are removed."""
    report = (yield).get_result()
    folder = item.stash.get(FOLDER, None)
    if report.failed and folder and folder.exists():
        kept.append(item.config._tmp_path_factory.getbasetemp() / f"failed-{folder.name}")
        subprocess.run(["cp", "-axT", "--sparse=always", folder, kept[-1]],
                       stderr=subprocess.DEVNULL)
        if len(kept) > KEPT_FAILURES_MAX:
            subprocess.run(["find", kept[-1], "-type", "f", "-size", "+64k", "!", "-name", "*log",
                            "-delete"])
        report.sections.append(("Kept files", str(kept[-1])))
