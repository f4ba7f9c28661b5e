"""A dequeued message stays with the runtime until the program reads it, drops it or moves on.

A signal's handler that raises can drop a value on its way to the program. The message then goes
back. The runtime also returns it if the process ends, so that needs no finalizer.
"""

import atexit
import operator
import os
import threading
import weakref
from collections.abc import Callable
from types import FrameType

Handler = Callable[[int, FrameType | None], object]

# It does nothing, and runs no Python code.
NOTHING: Callable[[], object] = tuple


class Unclaimed:
    """Only its message refers to it. `claim` and `abandon` must run no Python code."""

    _all: "weakref.WeakSet[Unclaimed]" = weakref.WeakSet()

    def __init__(self, claim: Callable[[], object], abandon: Callable[[], object]) -> None:
        self.claim = claim
        self._abandon = abandon
        # The call sets it to `claim` as it gives the message away.
        self.on_drop = NOTHING
        self._all.add(self)

    # What a handler raises in a finalizer is lost, so no Python code runs there.
    __del__ = property(operator.attrgetter("on_drop"))

    def interrupt(self) -> None:
        if self.on_drop is self.claim:
            self.on_drop = self._abandon

    def settle(self) -> None:
        if self.on_drop is not NOTHING:
            self.on_drop = NOTHING
            self.claim()

    @classmethod
    def before_fork(cls) -> None:
        """A child may use a message that its parent never looks at."""
        this_thread.forks += 1
        spared = [reference() for reference in this_thread.suspended if reference is not None]
        for each in list(cls._all):
            if each not in spared:
                each.settle()


class _Thread(threading.local):
    # From the thread's last call to a server. Only the main thread runs handlers, and has one.
    latest: "weakref.ref[Unclaimed] | None" = None
    # What that was as each of the handlers that are running began.
    suspended: "tuple[weakref.ref[Unclaimed] | None, ...]" = ()
    forks = 0


this_thread = _Thread()


def run_handler(handler: Handler, number: int, frame: FrameType | None) -> object:
    """Nothing that a handler does shows that the code which it interrupted has its message.

    Another handler can run at any call here, and sees to its own raise.
    """
    outer, suspended, forks = this_thread.latest, this_thread.suspended, this_thread.forks
    try:
        this_thread.latest, this_thread.suspended = None, suspended + (outer,)
        try:
            result = handler(number, frame)
            if this_thread.latest is not None:
                move_on()
        except BaseException:
            _on_raise()
            raise
        finally:
            this_thread.latest, this_thread.suspended = outer, suspended
    except BaseException:
        _on_raise()
        raise
    if this_thread.forks != forks:
        Unclaimed.before_fork()
    return result


def _on_raise() -> None:
    if this_thread.latest is not None and (latest := this_thread.latest()) is not None:
        latest.interrupt()


def move_on() -> None:
    """The program has come this far, so it has its last message unless a handler has raised."""
    if this_thread.latest is not None and (latest := this_thread.latest()) is not None:
        if latest.on_drop is latest.claim:
            latest.settle()
    this_thread.latest = None


atexit.register(move_on)
os.register_at_fork(before=Unclaimed.before_fork)
