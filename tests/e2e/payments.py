"""Programs that move money, and the check that each payment was made once."""

import contextlib
import random

import pytest
from conftest import PROGRAMS

PAYER = PROGRAMS / "payer"


def open_accounts(site):
    site.run("ledger", "open", "customer", 10**15)
    site.run("ledger", "open", "carrier")
    return site


def paid_by(site, name):
    rows = site.query("ledger-0", "SELECT memo, cents FROM entries "
                                  f"WHERE process_name = '{name}' ORDER BY id")
    return [f"{int(memo)} {cents}" for memo, cents in rows]


def assert_paid_once(site, name, count):
    site.run("wait", name)
    paid = paid_by(site, name)
    assert [line.split()[0] for line in paid] == [str(i) for i in range(count)]
    assert site.run("logs", name).stdout.splitlines() == paid
    assert site.run("journal", name, "paid").stdout.splitlines() == paid


@contextlib.contextmanager
def paying(site, payments, *options, payers=1):
    """Payers start before the block, and each must have paid exactly once in the end."""
    open_accounts(site)
    site.run("run", "--detach", "--name", "pay", "--count", payers, "--grant", "ledger-0", *options,
             "--", PAYER, payments)
    site.wait_for_lines("pay-0", 1)
    yield
    for index in range(payers):
        assert_paid_once(site, f"pay-{index}", payments)


@contextlib.contextmanager
def neighbours(site):
    """Whatever the block does, no part restarts, and another process is not even resumed.

    The site should have one node, so that a busy test machine cannot cause a failover.
    """
    def pids():
        return {name: part["pid"] for name, part in site.parts().items()}

    before = pids()
    with paying(site, 200):
        yield
    assert site.processes()["pay-0"]["resumes"] == 0
    assert pids() == before


def balance(site):
    return int(site.run("ledger", "balance", "carrier").stdout.split()[0])


def pay(site, cents):
    site.run("ledger", "transfer", "customer", "carrier", cents)


@pytest.fixture
def site_with_accounts(empty_site):
    return open_accounts(empty_site.up(nodes=4, replicated=True))


@contextlib.contextmanager
def in_use(site):
    """A payer runs through the block, and what each server had before it is there afterwards."""
    text = random.Random(1).randbytes(1 << 20).hex()
    site.run("storage", "put", "-", "large", input=text)
    site.run("queue", "enqueue", "jobs", "köln")
    site.run("run", "--detach", "--name", "pay", "--grant", "ledger-0",
             "--", PROGRAMS / "payer", 200)
    site.wait_for_lines("pay", 1)
    yield
    site.run("wait", "pay")
    paid = [line.split() for line in site.run("logs", "pay").stdout.splitlines()]
    assert [int(number) for number, _ in paid] == list(range(200))
    balance = site.run("ledger", "balance", "carrier").stdout.split()[0]
    assert int(balance) == sum(int(cents) for _, cents in paid)
    assert site.run("queue", "dequeue", "jobs").stdout.strip() == "köln"
    assert site.run("storage", "cat", "large").stdout == text
