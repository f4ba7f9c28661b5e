import contextlib
import sys

from . import _library
from ._unclaimed import move_on


def upgrade_point() -> None:
    """Says that another program could take this one's place here.

    If `perdure upgrade` has asked for that, this never returns, and no `finally` runs. It first
    flushes standard output and error, but no other file. Outside Perdure it does nothing more.
    """
    for stream in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__):
        # One that is closed or detached raises this.
        with contextlib.suppress(ValueError):
            if flush := getattr(stream, "flush", None):
                flush()
    move_on()
    _library.upgrade_point()


def upgrade_wanted() -> bool:
    """Whether an upgrade waits for an upgrade point: for a program that has to get ready."""
    return bool(_library.upgrade_wanted() > 0)
