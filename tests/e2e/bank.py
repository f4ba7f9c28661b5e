"""Payers that keep paying while a test breaks their site, and the check that nothing was lost."""

import re

from conftest import PROGRAMS
from payments import paid_by

PAYERS = [f"pay-{index}" for index in range(6)]


def start_bank(site, nodes, of_each="", **sizes):
    """A site that repairs without delay, with programs that pay until they are stopped. `of_each`
    is added to what site.toml says of each machine."""
    site.run("up", "--nodes", nodes, "--only", "names-0", *["--pinned"] * site.is_pinned,
             *(f"--{option}={size}" for option, size in sizes.items()))
    described = site.dir / "site.toml"
    text = described.read_text().replace("[[machine]]\n", "[[machine]]\n" + of_each)
    described.write_text("repair_after_s = 2\nbalance_after_s = 1\n" +
                         re.sub(r"shards = \d+", f"shards = {2 * nodes}", text))
    site.up()
    site.run("ledger", "open", "customer", 10**15)
    site.run("ledger", "open", "carrier")
    site.run("run", "--detach", "--name", "pay", "--count", len(PAYERS), "--grant", "ledger-0",
             "--checkpoint-every", 1, "--", PROGRAMS / "payer", 10**6)
    expect_payments(site)
    return site


def expect_payments(site):
    for name in PAYERS:
        lines = site.run("logs", name, check=False).stdout.count("\n")
        site.wait_for_lines(name, lines + 5)


def assert_nothing_lost(site):
    expect_payments(site)
    site.run("pause", "pay-*")
    for name in PAYERS:
        site.wait_for_state(name, "paused")
        paid = paid_by(site, name)
        journalled = site.run("journal", name, "paid").stdout.splitlines()
        assert [line.split()[0] for line in paid] == [str(i) for i in range(len(paid))]
        assert journalled == paid[:len(journalled)] and len(paid) - len(journalled) <= 1
