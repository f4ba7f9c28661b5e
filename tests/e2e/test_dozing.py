"""Waits and starts that the stub serves by itself, through the real log, checkpoints and replay."""

import pytest
from conftest import PROGRAMS
from crashes import give, run_with_crashes


@pytest.mark.parametrize("checkpoint_every", [0.02, 0.4], ids=["many checkpoints", "long logs"])
def test_payments_that_depend_on_when_waits_ended_survive_crashes(lone, checkpoint_every):
    lone.run("ledger", "open", "customer", 10**15)
    lone.run("ledger", "open", "carrier")

    survivor = run_with_crashes(lone, "dozer", [PROGRAMS / "dozer"], seed=1, gap_s=0.3,
                                kinds=("process",) * 5, checkpoint_every=checkpoint_every,
                                options=["--grant", "ledger-0"],
                                then=lambda: give(lone, "enough", b""))

    assert survivor.status == 0, survivor.stderr
    assert survivor.resumes == 5
    amounts = [int(line) for line in survivor.stdout.split()]
    assert int(lone.run("ledger", "balance", "carrier").stdout) == sum(amounts) > 0
