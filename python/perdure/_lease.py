import contextlib
import errno
import itertools
import mmap
import os
import weakref
from collections.abc import Callable
from typing import Self

from ._calls import CallError, Handle, LeaseToken, Status, Unique, status, to_ns
from ._library import Op

# As in abi.h.
_MAP_LEASES = 0x1800


class _Endings:
    """A byte for each lease, which is set when that ends. Children share this memory."""

    _by_key: "weakref.WeakValueDictionary[bytes, _Endings]" = weakref.WeakValueDictionary()
    _latest: "_Endings | None" = None

    def __init__(self) -> None:
        self.flags = mmap.mmap(-1, mmap.PAGESIZE, mmap.MAP_SHARED | _MAP_LEASES)
        self._key, self._maker, self._places = os.urandom(16), os.getpid(), itertools.count()
        self._by_key[self._key] = self

    @classmethod
    def reserve(cls) -> tuple["_Endings", int]:
        page = cls._latest
        while not page or page._maker != os.getpid() or (
                place := next(page._places)) >= len(page.flags):
            page = cls._latest = cls()
        return page, place

    @classmethod
    def find(cls, key: bytes) -> "_Endings | None":
        """None, unless this process has made or inherited it."""
        return cls._by_key.get(key)

    def __reduce__(self) -> tuple[Callable[[bytes], "_Endings | None"], tuple[bytes]]:
        return self.find, (self._key,)


class Lease(Unique):
    """The sole right to a name on a server's object, for a term. A `with` block releases it.

    `held` is only the holder's own view. What keeps a late holder from doing harm is the server's
    check of the token, so make every call that needs the lease `under` it.
    """

    def __init__(self, handle: Handle, token: int, term: float, sent: Status,
                 ending: tuple[_Endings | None, int]) -> None:
        self.token = token
        # It may outlast a lease under which it was acquired.
        self._handle = handle.under(0)
        self._term = term
        self._sent: Status | None = sent
        self._endings, self._place = ending
        self._sent_by = self._entered_by = os.getpid()

    @classmethod
    def acquire(cls, handle: Handle, name: str, term: float) -> Self:
        """EAGAIN if it is held, even by this process."""
        sent, ending = status(), _Endings.reserve()
        reply = handle.call(Op.LEASE_ACQUIRE, [to_ns(term)], [name])
        token = LeaseToken(reply.numbers[0])
        token.subject = (*reply.strings, name)
        return cls(handle, token, term, sent, ending)

    def remaining(self) -> float:
        """The term counts from when the last confirmed request was sent.

        Running time misses the time spent down, so after a resume nothing is left until a renewal
        that was sent since then succeeds. The same goes for a child after a fork.
        """
        sent, now = self._sent, status()
        if not self._endings or self._endings.flags[self._place] or self._handle.fileno() < 0:
            return 0
        if sent is None or now.resumes != sent.resumes or os.getpid() != self._sent_by:
            return 0
        return max(self._term - (now.running_s - sent.running_s), 0)

    def held(self) -> bool:
        return self.remaining() > 0

    def renew(self) -> None:
        """Starts a new term. ENOLCK, or ESTALE after a rebind, says that it has ended for good."""
        if self._endings and self._endings.flags[self._place]:
            raise CallError(errno.ENOLCK, "the lease has ended")
        sent = status()
        try:
            self._handle.call(Op.LEASE_RENEW, [self.token])
        except CallError as error:
            if error.errno in (errno.ENOLCK, errno.ESTALE) and self._endings:
                self._endings.flags[self._place] = 1
            raise
        self._sent, self._sent_by = sent, os.getpid()

    def release(self) -> None:
        """ENOLCK if the lease had ended already. EPERM from a copy that cannot tell the others."""
        if not self._endings:
            raise CallError(errno.EPERM, "this process has not acquired or inherited the lease")
        # Before a rival can have it.
        self._endings.flags[self._place] = 1
        self._handle.call(Op.LEASE_RELEASE, [self.token])

    def __getstate__(self) -> dict[str, object]:
        """A pickled one is not held until it is renewed, and never where it has no endings."""
        return vars(self) | {"_sent": None}

    def __enter__(self) -> Self:
        self._entered_by = os.getpid()
        return self

    def __exit__(self, *_: object) -> None:
        # A child that was forked inside the block leaves the lease to its parent.
        if os.getpid() != self._entered_by:
            return
        with contextlib.suppress(CallError):
            self.release()
