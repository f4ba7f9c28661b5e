"""Counts what the checkpoints of real programs write and keep, with all four replicas.

Usage: /usr/bin/python3 tools/benchmark/checkpoints.py [PROGRAM...]. They are in checkpointed.py.
`routing` needs SOLVER_PYTHON, a Python that has OR-Tools. COUNT copies run. The site is made in
TMPDIR.
"""

import json
import os
import sys
import time
from pathlib import Path

from checkpointed import PROGRAMS
from scratch_site import BIN, Site, scratch_site, seconds

COUNT = int(os.environ.get("COUNT", 2))
SPAN_S = 30


def io_of_nodes(site: Site, field: str) -> int:
    parts = json.loads(site.perdure("status", "--json"))["parts"]
    counts = (Path(f"/proc/{part['pid']}/io").read_text().split()
              for part in parts if part["name"].startswith("node-"))
    return sum(int(words[words.index(field + ":") + 1]) for words in counts)


def kept_bytes(site: Site) -> int:
    files = Path(site.env["PERDURE_DIR"]).glob("node-*/store/blobs-*")
    return sum(file.stat().st_blocks * 512 for file in files)


def wait_for_output(site: Site, name: str) -> None:
    while not site.perdure("logs", name):
        if any(process["state"] in ("exited", "parked") for process in site.processes()):
            sys.exit(site.native("sh", "-c", '"$0" ps; "$0" logs "$1" 2>&1', BIN / "perdure", name))
        time.sleep(0.2)


def measure(program: str) -> None:
    python = os.environ["SOLVER_PYTHON"] if program == "routing" else "/usr/bin/python3"
    with scratch_site("--nodes", 4, "--racks", 4) as site:
        site.perdure("run", "--detach", "--name", "load", "--count", COUNT, "--", python,
                     Path(__file__).resolve().with_name("checkpointed.py"), program)
        for process in site.processes():
            wait_for_output(site, process["name"])
        time.sleep(SPAN_S)
        first = io_of_nodes(site, "write_bytes")
        time.sleep(SPAN_S)
        rate = (io_of_nodes(site, "write_bytes") - first) / SPAN_S
        kept = kept_bytes(site)
        site.crash()
        back_s = seconds(lambda: site.perdure("up"))
        back_s += seconds(lambda: site.wait_until_running(COUNT))
        print(f"{program}: each writes {rate / COUNT / 1e6:.2f} MB/s. The site keeps "
              f"{kept / 1e6:.0f} MB. A restart takes {back_s:.1f} s, "
              f"and reads {io_of_nodes(site, 'read_bytes') / 1e6:.0f} MB", flush=True)


if __name__ == "__main__":
    for name in sys.argv[1:] or PROGRAMS:
        measure(name)
