"""What the stored sites of workers hold."""

import itertools

NODES = {"pinned": 1, "replicated": 3}
# The ways of worker.c. At the crash its work was only in the log, or in a checkpoint.
NAMES = ["-".join(parts) for parts in itertools.product(
    ["locks", "job", "reopened", "mapping", "journal", "rdrand"], ["logged", "saved"])]
DATA = "a" * 4096 + "z" * 4096


def jobs_set_aside(release: str, name: str) -> int:
    """0.3.1 gave a closed queue's job to the next take. Later releases set it aside."""
    return int(name.startswith("reopened") and release != "0.3.1")
