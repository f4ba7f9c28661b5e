import contextlib
import errno
import os
from typing import Self

from ._calls import CallError, Handle, Status, Unique, status, to_ns
from ._library import Op


class Lease(Unique):
    """The sole right to a name on a server's object, for a term. A `with` block releases it.

    `held` is only the holder's own view. What keeps a late holder from doing harm is the server's
    check of the token, so make every call that needs the lease `under` it.
    """

    def __init__(self, handle: Handle, token: int, term: float, sent: Status) -> None:
        self.token = token
        # It may outlast a lease under which it was acquired.
        self._handle = handle.under(0)
        self._term = term
        self._sent: Status | None = sent
        self._has_ended = False
        self._sent_by = self._entered_by = os.getpid()

    @classmethod
    def acquire(cls, handle: Handle, name: str, term: float) -> Self:
        """EAGAIN if it is held, even by this process."""
        sent = status()
        [token] = handle.call(Op.LEASE_ACQUIRE, [to_ns(term)], [name]).numbers
        return cls(handle, token, term, sent)

    def remaining(self) -> float:
        """The term counts from when the last confirmed request was sent.

        Running time misses the time spent down, so after a resume nothing is left until a renewal
        that was sent since then succeeds. The same goes for a child after a fork.
        """
        sent, now = self._sent, status()
        if self._has_ended or self._handle.fileno() < 0:
            return 0
        if sent is None or now.resumes != sent.resumes or os.getpid() != self._sent_by:
            return 0
        return max(self._term - (now.running_s - sent.running_s), 0)

    def held(self) -> bool:
        return self.remaining() > 0

    def renew(self) -> None:
        """Starts a new term. ENOLCK if the lease has ended, which is for good."""
        sent = status()
        try:
            self._handle.call(Op.LEASE_RENEW, [self.token])
        except CallError as error:
            if error.errno == errno.ENOLCK:
                self._has_ended = True
            raise
        self._sent, self._sent_by = sent, os.getpid()

    def release(self) -> None:
        """ENOLCK if the lease had ended already."""
        self._has_ended = True
        self._handle.call(Op.LEASE_RELEASE, [self.token])

    def __getstate__(self) -> dict[str, object]:
        """A pickled one would not hear of a release, so it is not held until it is renewed."""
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
