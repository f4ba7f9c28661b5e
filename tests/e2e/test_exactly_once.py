"""A program that moves money, on a site of several nodes whose parts are killed."""

import random

import pytest
from conftest import eventually
from payments import PAYER, assert_paid_once, open_accounts, paid_by


@pytest.fixture
def bank(site):
    return open_accounts(site)


def test_each_transfer_happens_once_whichever_parts_are_killed(bank):
    bank.run("run", "--detach", "--name", "pay", "--count", 8, "--grant", "ledger-0",
             "--checkpoint-every", 0.5, "--", PAYER, 1000)
    chance = random.Random(1)
    everything = ()
    crashes = [everything, ("ledger-0",), ("node-1", "ledger-0"), everything, ("node-0", "node-2")]
    for turn, victims in enumerate(crashes):
        bank.wait_for_lines("pay-0", turn * 100 + chance.randrange(1, 50))
        bank.kill(*victims)
        bank.run("up")

    for index in range(8):
        assert_paid_once(bank, f"pay-{index}", 1000)
    assert bank.processes()["pay-0"]["resumes"] >= 1


def test_a_dead_nodes_processes_carry_on_elsewhere(bank):
    bank.run("run", "--detach", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 600)
    bank.wait_for_lines("pay", 20)
    home = bank.processes()["pay"]["node"]

    bank.kill(home)

    assert_paid_once(bank, "pay", 600)
    assert bank.processes()["pay"]["node"] != home


def test_down_and_up_moves_no_process(bank):
    bank.run("run", "--detach", "--name", "pay", "--count", 8, "--grant", "ledger-0",
             "--", PAYER, 600)
    bank.wait_for_lines("pay-0", 20)
    homes = {name: one["node"] for name, one in bank.processes().items()}

    bank.run("down")
    bank.run("up")

    for name in homes:
        assert_paid_once(bank, name, 600)
    assert {name: one["node"] for name, one in bank.processes().items()} == homes


def test_a_call_to_a_server_that_is_down_waits_and_says_so(bank):
    bank.run("run", "--detach", "--name", "pay", "--grant", "ledger-0", "--", PAYER, 400)
    bank.wait_for_lines("pay", 5)
    bank.run("down", "--only", "ledger-0")

    bank.wait_for("pay", lambda one: (one["waiting_for"] or "").startswith("ledger-0: "))
    bank.run("up")

    assert_paid_once(bank, "pay", 400)


def test_a_program_that_pays_by_rdrand_is_parked_and_pays_nothing_twice(bank):
    bank.run("run", "--detach", "--name", "pay", "--grant", "ledger-0", "--checkpoint-every", 3600,
             "--", PAYER, 10**6, "rdrand")
    bank.wait_for_lines("pay", 5)
    bank.kill()
    bank.run("up")

    assert "rdrand" in bank.wait_for_state("pay", "parked")["reason"]
    assert bank.run("wait", "pay", check=False).returncode == 125
    paid, journalled = paid_by(bank, "pay"), bank.run("journal", "pay").stdout.splitlines()
    assert [line.split()[0] for line in paid] == [str(i) for i in range(len(paid))]
    assert len(journalled) >= 5 and paid[:len(journalled)] == journalled

    bank.run("kill", "pay")
    eventually(lambda: bank.processes()["pay"]["state"] == "exited")
    assert bank.run("journal", "pay").stdout.splitlines() == journalled
    assert paid_by(bank, "pay") == paid


def test_a_server_that_has_yet_to_register_is_waited_for(empty_site):
    site = empty_site.up(nodes=1)
    site.run("down")
    described = site.dir / "site.toml"
    described.write_text(described.read_text().replace('"ledger-0"', '"ledger-0", "ledger-1"'))
    site.run("up", "--except", "ledger-1")

    site.run("run", "--detach", "--name", "early", "--grant", "ledger-1", "--", "true")

    site.run("wait", "early")
    assert "no server is named" in site.refusal("run", "--grant", "ledger-2", "--", "true")


def test_a_server_that_was_not_granted_is_out_of_reach(bank):
    done = bank.run("run", "--grant", "queue-*", "--", PAYER, 1, check=False)

    assert (done.returncode, done.stdout) == (1, "cannot attach: Permission denied\n")
