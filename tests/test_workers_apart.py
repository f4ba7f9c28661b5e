"""What conftest.py promises of each worker's network and disk."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import own_disk
import own_network
import pytest

BIND = """
import os, socket, sys
with socket.create_server(address := ("127.0.0.1", int(sys.argv[1]))):
    socket.create_connection(address).close()
print(os.geteuid())
"""


def test_a_command_in_its_own_network_can_use_a_port_that_is_taken_outside():
    as_user = [] if os.geteuid() == 0 else ["--map-current-user"]
    if subprocess.run(["unshare", "--net", *as_user, "true"]).returncode != 0:
        pytest.skip("namespaces are forbidden")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        command = [own_network.__file__, sys.executable, "-c", BIND, str(taken.getsockname()[1])]
        assert subprocess.check_output(command, text=True) == f"{os.geteuid()}\n"


def test_each_sync_on_the_slow_disk_takes_time(workers_slow_disk):
    if not workers_slow_disk.is_mount():
        pytest.skip("the tests are on the machine's own disk")
    took_s = []
    with (workers_slow_disk / "synced").open("wb", buffering=0) as file:
        for _ in range(50):
            os.pwrite(file.fileno(), b"x", 0)
            start = time.monotonic()
            os.fdatasync(file.fileno())
            took_s.append(time.monotonic() - start)
    assert min(took_s) >= own_disk.FLUSH_US / 1e6


ONE_OF_EACH = """
def test_passes(tmp_path):
    (tmp_path / "needless").touch()

def test_fails(tmp_path):
    (tmp_path / "evidence").touch()
    assert False
"""


def test_only_a_failed_test_leaves_files(tmp_path):
    (suite := tmp_path / "suite").mkdir()
    (suite / "test_two.py").write_text(ONE_OF_EACH)
    (left := tmp_path / "left").mkdir()
    env = {**os.environ, "TMPDIR": str(left), "PYTHONPATH": str(Path(__file__).parent)}

    done = subprocess.run([sys.executable, "-m", "pytest", "-p", "conftest"], cwd=suite, env=env,
                          capture_output=True, text=True)

    assert "1 failed, 1 passed" in done.stdout
    assert [file.name for file in left.rglob("*") if file.is_file()] == ["evidence"]
