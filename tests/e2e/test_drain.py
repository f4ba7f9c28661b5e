"""`perdure drain` and `undrain`, under programs that pay."""

import re

from bank import assert_nothing_lost, start_bank
from conftest import eventually
from etcd_members import NO_SERVERS, await_one_cluster, place_members
from site_state import is_in_order


def drained(site):
    return {name for name, part in site.parts().items() if part["drained"]}


def busy_nodes(site):
    return {process["node"] for process in site.processes().values()}


def test_a_drained_rack_runs_nothing_until_it_is_undrained(empty_site):
    site = start_bank(empty_site, 5, racks=4)
    assert "node-0" in busy_nodes(site)
    with site.start("wait", "pay-0") as waiter:
        assert "storage-0" not in site.run("drain", "rack-0").stdout
        eventually(lambda: site.parts()["storage-0"]["rack"] != "rack-0", "the server to move")

        assert drained(site) == {"node-0", "node-4"}
        assert not drained(site) & busy_nodes(site)
        assert "0 shards moved" in site.run("drain", "rack-0").stdout
        refusal = site.refusal("drain", "node-1")
        assert "break a quorum" in refusal and "is drained, so undrain it first" in refusal
        site.run("down", "--only", "node-0")
        assert "stopped,drained" in site.run("status").stdout
        assert waiter.poll() is None
        waiter.kill()

    site.kill()
    site.up()
    assert drained(site) == {"node-0", "node-4"}
    assert not drained(site) & busy_nodes(site)

    site.run("undrain", "rack-0")
    assert not drained(site)
    eventually(lambda: is_in_order(site))
    assert_nothing_lost(site)


def test_a_drain_that_would_break_a_quorum_is_refused(site):
    assert "'rack-9' is no node" in site.refusal("drain", "rack-9")
    assert "drain fewer nodes at once" in site.refusal("drain", "node-0", "machine-1")
    site.kill("node-3")
    assert "node-3 does not answer, so start it first" in site.refusal("drain", "node-0")
    site.up()
    site.kill("etcd-2")
    assert "etcd needs 2 of its 3 members" in site.refusal("drain", "node-0")
    assert not drained(site)

    site.run("drain", "node-3")
    assert drained(site) == {"node-3"}


def test_a_repeated_drain_is_checked_as_the_first_was(site):
    site.run("drain", "node-3")
    site.kill("node-1")

    assert "node-1 does not answer, so start it first" in site.refusal("drain", "node-3")


def test_one_of_three_racks_is_drained_only_with_consent(empty_site):
    site = empty_site.up(nodes=3)

    assert "would have only two replicas" in site.refusal("drain", "rack-2")
    assert not drained(site)

    site.run("drain", "rack-2", "--yes")
    assert drained(site) == {"node-2"}


def test_one_drain_cannot_take_most_of_etcd(empty_site):
    site = empty_site
    site.run("up", "--nodes", 6, "--racks", 4, *NO_SERVERS, "--only", "names-0")
    site.run("down")
    place_members(site, [0, 4, 5], "balance_after_s = 3600\n")
    # Nodes that come later hold no shard, so only etcd stands in the way.
    described = site.dir / "site.toml"
    whole = described.read_text()
    described.write_text(re.sub(r'"node-[45]", ', "", whole))
    site.run("up")
    described.write_text(whole)
    site.run("up")
    await_one_cluster(site)

    assert "etcd needs 2 of its 3 members" in site.refusal("drain", "node-4", "node-5", "--yes")


def test_the_drain_of_a_rack_counts_its_machines_that_have_no_node(empty_site):
    site = empty_site
    site.run("up", "--nodes", 5, "--racks", 4, *NO_SERVERS, "--only", "names-0")
    site.run("down")
    place_members(site, [4, 1, 2])
    described = site.dir / "site.toml"
    described.write_text(described.read_text().replace('"node-4", ', ""))
    site.run("up")
    await_one_cluster(site)
    site.kill("etcd-2")

    assert "etcd needs 2 of its 3 members" in site.refusal("drain", "rack-0")


GROWER = """
import signal, time
held = []
signal.signal(signal.SIGUSR1, lambda *_: (held.append(b"x" * (170 << 20)), print("grown")))
print("ready")
while True:
    time.sleep(0.5)
"""


def fill_memory(site):
    """Eight processes have just grown, and need all four nodes."""
    site.run("up", "--nodes", 4, *NO_SERVERS, "--only", "names-0")
    site.run("down")
    described = site.dir / "site.toml"
    text = re.sub(r"(?m)^shards = .*", "shards = 4", described.read_text())
    described.write_text(text.replace("[[machine]]", "[[machine]]\nmemory_mib = 420"))
    site.run("up")
    site.run("run", "-d", "--name", "plan", "--count", 8, "--", "python3", "-uc", GROWER)
    names = [f"plan-{number}" for number in range(8)]
    for name in names:
        site.wait_for_lines(name, 1)
    site.run("kill", "--signal", "USR1", "--yes", "plan-*")
    for name in names:
        site.wait_for_lines(name, 2)
    return site


def test_a_retirement_does_not_succeed_while_processes_lack_memory(empty_site):
    site = fill_memory(empty_site)

    refusal = site.refusal("node", "retire", "node-3", "--yes")

    assert "waits for memory" in refusal and "node retire node-3 --undo" in refusal


def test_a_drain_does_not_succeed_while_processes_lack_memory(empty_site):
    site = fill_memory(empty_site)

    assert "waits for memory" in site.refusal("drain", "rack-3", "--yes")
    eventually(lambda: "would stand still" in site.refusal("drain", "rack-3", "--timeout", 1))
