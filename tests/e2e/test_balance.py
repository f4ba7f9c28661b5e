"""Shards follow the sizes of machines, and what their processes use."""

import collections
import socket

from bank import assert_nothing_lost, start_bank
from conftest import eventually
from site_state import is_in_order

# Leaves the cores out of it, since the payers use whatever they can get.
MANY_CORES = "cores = 10000\n"
# It is never idle for long enough to give up its pages.
HOLDER = """
import time
held = b'x' * (96 << 20)
print('full', flush=True)
while True:
    time.sleep(0.2)
"""


def owned(site):
    listing = site.json("shard", "list", "--all")
    return collections.Counter(shard["owner"] for shard in listing["shards"])


def test_a_large_machine_that_is_added_takes_a_large_share(empty_site):
    site = start_bank(empty_site, 4, of_each="memory_mib = 4096\ncores = 100\n")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with (site.dir / "site.toml").open("a") as described:
        described.write('[[machine]]\nname = "new"\nrack = "rack-new"\nhost = "127.0.0.1"\n'
                        f'port = {port}\nmemory_mib = 16384\ncores = 400\nparts = ["node-4"]\n')

    site.up()

    shares = {"node-0": 1, "node-1": 1, "node-2": 1, "node-3": 1, "node-4": 5}
    eventually(lambda: owned(site) == shares and is_in_order(site))
    assert "node-4" in {one["node"] for one in site.processes().values()}
    assert_nothing_lost(site)


def test_two_large_processes_on_one_node_are_parted(empty_site):
    site = start_bank(empty_site, 4, of_each="memory_mib = 256\n" + MANY_CORES)
    # Of eight shards on four nodes, those that are four apart have the same home.
    names = ["holder-0", "holder-4"]
    for name in names:
        site.run("run", "--detach", "--name", name, "--", "/usr/bin/python3", "-c", HOLDER)

    def nodes():
        return {site.processes()[name]["node"] for name in names}
    assert len(nodes()) == 1

    eventually(lambda: len(nodes()) == 2 and is_in_order(site))
    for name in names:
        site.wait_for_state(name, "running")
        assert site.run("logs", name).stdout == "full\n"
    assert_nothing_lost(site)
