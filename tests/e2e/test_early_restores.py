"""A restarted node restores and replays its processes before it is elected again."""

import contextlib
from pathlib import Path

from conftest import eventually
from payments import paying


def programs_of(pid):
    """A node's children, but for the host of its servers."""
    with contextlib.suppress(OSError):
        children = [child for thread in Path(f"/proc/{pid}/task").iterdir()
                    for child in (thread / "children").read_text().split()]
        return [child for child in children
                if b"--node-folder" not in Path(f"/proc/{child}/cmdline").read_bytes()]
    return []


def start_only(site, node):
    """Returns once it has restored a process. The command would wait for a quorum."""
    others = [name for name in site.parts() if name.startswith("node") and name != node]
    with site.start("up", "--except", *others) as waiting:
        pid = eventually(lambda: site.parts()[node]["pid"], "the node's start")
        eventually(lambda: programs_of(pid), "the restore")
        waiting.kill()


def test_a_process_is_restored_while_its_nodes_peers_are_still_off(site):
    site.run("run", "--detach", "--name", "nap", "--", "sleep", "1000")
    site.run("checkpoint", "nap")
    owner = site.processes()["nap"]["node"]
    with paying(site, 300):
        site.kill()

        start_only(site, owner)
        site.run("up")

    assert site.wait_for_state("nap", "running")["resumes"] == 1
