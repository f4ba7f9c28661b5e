"""`up --one-machine` spreads processes over several nodes, with no replicas and no etcd."""

from conftest import PROGRAMS
from payments import open_accounts

PAYERS = [f"pay-{index}" for index in range(24)]


def test_its_processes_outlive_one_node_and_then_all(empty_site):
    site = empty_site
    site.run("up", "--one-machine", "--nodes", 3)
    open_accounts(site)
    assert not any(name.startswith("etcd") for name in site.parts())
    site.run("run", "--detach", "--name", "pay", "--count", len(PAYERS), "--grant", "ledger-0",
             "--", PROGRAMS / "payer", 20)
    assert len({process["node"] for process in site.processes().values()}) > 1

    for victims in (["node-1"], list(site.parts())):
        site.kill(*victims)
        site.run("up")
    site.run("wait", *PAYERS)

    paid = [line.split() for name in PAYERS for line in site.run("logs", name).stdout.splitlines()]
    assert [int(number) for number, _ in paid] == list(range(20)) * len(PAYERS)
    balance = site.run("ledger", "balance", "carrier").stdout.split()[0]
    assert int(balance) == sum(int(cents) for _, cents in paid)


def test_it_goes_with_neither_racks_nor_replicas(empty_site):
    assert "--racks" in empty_site.refusal("up", "--one-machine", "--racks", 2)
    assert "--racks" in empty_site.refusal("up", "--one-machine", "--replicated")
