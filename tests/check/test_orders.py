"""A short run of the customers' load, which needs no root, and proof that its judge can fail."""

import json
import random
import shutil
from pathlib import Path

from orders.judge import OrdersJudge
from orders.load import OrdersLoad
from orders.operations import Shopkeeping
from orders.sites import LoopbackShop
from orders.spoil import SPOILERS

KINDS = """replace_token kill_gateways scale_to_nothing fails_after_paying wake_in_a_crash"""


def record_of(folder: Path) -> str:
    folder.mkdir()
    load = OrdersLoad(site := LoopbackShop(folder), seed="1")
    try:
        load.begin()
        faults = Shopkeeping(site, load, random.Random(1))
        for kind in KINDS.split():
            faults.strike(kind)
        load.settle()
        load.finish(lambda: site.kill(load.parts))
    finally:
        load.close()
        (folder / "record.json").write_text(text := json.dumps(load.record))
    return text


def test_each_order_is_paid_once_through_faults_and_the_judge_fails_on_a_spoiled_record(
        tmp_path: Path) -> None:
    text = record_of(tmp_path / "run")

    judge = OrdersJudge(json.loads(text)).run()
    assert judge.broken == []
    shutil.rmtree(tmp_path / "run")
    for promise, spoilers in SPOILERS.items():
        assert judge.checks[promise], promise
        for spoiler in spoilers:
            spoiler(spoiled := json.loads(text))
            assert promise in dict(OrdersJudge(spoiled).run().broken), spoiler.__name__
