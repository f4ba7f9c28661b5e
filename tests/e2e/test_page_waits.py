"""A system call waits for a page of a mapped file whose server is down. The other processes of its
shard have no mount, and must not notice."""

from collections import defaultdict

import pytest
from conftest import PATIENCE_S, Site, eventually
from disks import MIB
from large_files import MAP, put

MAPPER = MAP + """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print("mapped"); signal.sigwait([signal.SIGUSR1])
os.write({}, memoryview(view)[-1:])"""
SOLVER = "print('solving')\nwhile True: sum(range(10**6))"
# The stub copies what is written to standard output, and the node's kernel copies the rest.
pytestmark = pytest.mark.parametrize("target", ["1", "os.pipe()[1]"])


def start_neighbours(site: Site, target: str) -> tuple[str, str]:
    """The names of one that is stuck, and of one that computes."""
    put(site, b"m" * MIB)
    site.run("run", "--detach", "--name", "p", "--count", 33, "--", "/bin/true")
    site.run("wait", "p-*")
    by_shard = defaultdict(list)
    for name, process in site.processes().items():
        by_shard[process["shard"]].append(name)
    mapper, solver = max(by_shard.values(), key=len)[:2]
    for name, text, options in [(mapper, MAPPER.format(target), ["--mount", "/data=storage-0"]),
                                (solver, SOLVER, [])]:
        site.run("run", "--detach", "--replace", "--name", name, "--checkpoint-every", 0.5,
                 *options, "--", "/usr/bin/python3", "-Suc", text)
        site.wait_for_lines(name, 1)
    site.run("down", "--only", "storage-0")
    site.run("kill", "--signal", "USR1", mapper)
    site.wait_for(mapper, lambda process: process["waiting_for"] == "storage-0, for a mapped file")
    return mapper, solver


def test_its_neighbour_goes_on_taking_checkpoints(lone: Site, target: str) -> None:
    _, solver = start_neighbours(lone, target)

    for _ in range(4):
        wanted = lone.processes()[solver]["checkpoints"] + 5
        lone.wait_for(solver, lambda process: process["checkpoints"] >= wanted)


def test_a_drain_stops_no_neighbour_while_it_cannot_move_the_shard(site: Site, target: str) -> None:
    mapper, solver = start_neighbours(site, target)
    node = site.processes()[solver]["node"]

    with site.start("drain", node) as drain:
        refusal = f"{mapper} waits for storage-0, for a mapped file"
        eventually(lambda: any(refusal in log for log in site.logs(f"{node}/log").values()))
        wanted = site.processes()[solver]["checkpoints"] + 2
        site.wait_for(solver, lambda process: process["checkpoints"] >= wanted)
        site.run("up", "--only", "storage-0")
        assert drain.wait(PATIENCE_S) == 0

    site.run("wait", mapper)
