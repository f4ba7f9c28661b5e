"""tools/demo.py, which `./run demo` runs."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from conftest import PATIENCE_S, ROOT, eventually


def start_demo(scratch):
    return subprocess.Popen([sys.executable, ROOT / "tools" / "demo.py"], text=True,
                            stdout=subprocess.PIPE, env={**os.environ, "TMPDIR": str(scratch)})


def processes_in(folder):
    def command_of(process):
        try:
            return (process / "cmdline").read_bytes()
        except OSError:
            return b""

    return [process for process in Path("/proc").glob("[0-9]*")
            if bytes(folder) in command_of(process)]


def test_the_demo_passes_its_checks_and_leaves_nothing_behind(tmp_path):
    with start_demo(tmp_path) as demo:
        output, _ = demo.communicate(timeout=2 * PATIENCE_S)

    assert demo.returncode == 0, output
    assert output.count("paid once") == 9
    assert re.search(r"ledger-0 +(rack-\d) -> (?!\1)rack-\d", output), output
    assert list(tmp_path.iterdir()) == [] and processes_in(tmp_path) == []


def test_an_interrupted_demo_leaves_nothing_behind(tmp_path):
    with start_demo(tmp_path) as demo:
        eventually(lambda: demo.stdout.readline().startswith("2."), "the site to start")
        assert processes_in(tmp_path) != []
        demo.send_signal(signal.SIGTERM)
        assert demo.wait(PATIENCE_S) != 0

    assert list(tmp_path.iterdir()) == [] and processes_in(tmp_path) == []
