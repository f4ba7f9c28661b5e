"""Which parts go ahead when a machine is short of CPU."""

import os


def test_a_pinned_server_ranks_with_its_node(lone) -> None:
    parts = lone.parts()

    ranks = {os.getpriority(os.PRIO_PROCESS, parts[name]["pid"]) for name in ("node-0", "queue-0")}

    assert len(ranks) == 1
