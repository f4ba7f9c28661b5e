"""Programs that move money, and the check that each payment was made once."""

import contextlib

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
