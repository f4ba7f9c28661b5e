"""Tells when a signal's handler has raised, which can drop a value on its way to the program.

Python has no hook for that, so `watch_handlers` puts a wrapper around each handler.
"""

import ctypes
import functools
import itertools
import signal
import threading
from types import FrameType

# It is many times as quick as `signal.getsignal`, which looks each handler up in an enum.
from _signal import getsignal  # type: ignore[import]

from ._unclaimed import Handler, run_handler

_SIGNALS = sorted(signal.valid_signals())
# Room for a struct sigaction.
_Action = ctypes.c_uint64 * 32
_sigaction = ctypes.PyDLL(None).sigaction


class _Watched:
    """It equals the handler that it wraps."""

    def __init__(self, handler: Handler) -> None:
        functools.update_wrapper(self, handler, updated=())
        self._handler = handler

    def __call__(self, number: int, frame: FrameType | None) -> object:
        return run_handler(self._handler, number, frame)

    def __eq__(self, other: object) -> bool:
        return self._handler == other

    def __hash__(self) -> int:
        return hash(self._handler)


def watch_handlers() -> bool:
    """False in a thread where none can run."""
    if threading.get_ident() != threading.main_thread().ident:
        return False
    for number in itertools.compress(_SIGNALS, map(callable, map(getsignal, _SIGNALS))):
        if not isinstance(handler := getsignal(number), _Watched):
            _replace(number, _Watched(handler))
    return True


def _replace(number: int, handler: Handler) -> None:
    """`signal.signal` alone would clear SA_RESTART, and displace a handler that C code has set."""
    action = _Action()
    if _sigaction(number, None, action) != 0:
        return
    try:
        signal.signal(number, handler)
    except ValueError as error:
        # `threading` takes the thread that first imports it for the main one.
        if "main thread" not in str(error):
            raise
    finally:
        _sigaction(number, action, None)
