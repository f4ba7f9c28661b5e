"""Keeps the logs and status of a failed script's sites in $LOGS, if that is set."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

SCRIPT = Path(__file__).resolve().with_suffix(".sh")
kept: set[str] = set()


def keep(folder: str, *site: str, under: Sequence[str] = ()) -> None:
    """Only the first call counts, since later ones find the parts dead. A disk there may hang."""
    if folder not in kept:
        kept.add(folder)
        subprocess.run([*under, "timeout", "--signal", "KILL", "20", SCRIPT, folder, *site])
