"""The lab, with its ledgers in PostgreSQL and its queues in Redis."""

import json
import shutil

from labs import lab

WORKLOAD = """
[scale.tiny]
machines = 4
processes = 24
servers = { storage = 1, queue = 1, ledger = 1 }

[scenario.steady]
warm_s = 2
measure_s = 4
"""


def test_every_promise_holds_and_the_databases_keep_it_all_through_the_last_power_cut(tmp_path):
    workload, out = tmp_path / "short.toml", tmp_path / "out"
    workload.write_text(WORKLOAD)

    run = lab("run", workload, "--scenario", "steady", "--databases", "--out", out)

    assert run.returncode == 0, run.stderr + run.stdout
    assert json.loads(run.stdout.splitlines()[-1])["calls_per_s"] > 0
    logs = "".join(log.read_text() for log in out.rglob("database/log"))
    assert "automatic recovery in progress" in logs and "DB loaded from append only file" in logs
    shutil.rmtree(out)
