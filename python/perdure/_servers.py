"""Queues and ledgers."""

import contextlib
import errno
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, Self

from ._calls import Call, CallError, Data, Handle, Reply, T, encode, first_number, status
from ._interrupts import watch_handlers
from ._lease import Lease
from ._library import WAIT_BIT, Op
from ._unclaimed import Unclaimed

# A timeout may be too short for any answer, so the queue gets one more look.
_LAST_LOOK_S = 1
_REMOVAL_GIVEN_UP = "the removal was given up, and any message that it has got goes back"


@dataclass(frozen=True)
class Message:
    id: int
    body: bytes


class _Unread(Message):
    """A dequeued message. It becomes a plain one as soon as the program looks at it."""

    def __getattribute__(self, name: str) -> Any:
        fields = object.__getattribute__(self, "__dict__")
        if (unclaimed := fields.get("_unclaimed")) is not None:
            unclaimed.settle()
        fields.pop("_unclaimed", None)
        object.__setattr__(self, "__class__", Message)
        return getattr(self, name)


def _message(reply: Reply) -> Message:
    return Message(reply.numbers[0], reply.strings[0])


def _claim_when_read(message: Message, unclaimed: Unclaimed) -> bool:
    """False in a thread where no handler can run, so that nothing can drop the message."""
    if not watch_handlers():
        return False
    object.__setattr__(message, "_unclaimed", unclaimed)
    object.__setattr__(message, "__class__", _Unread)
    return True


@dataclass(frozen=True)
class Job(Message):
    """A taken message.

    If its queue closes, or the process ends, before `ack`, it returns to its place. It is set aside
    for an operator instead if the process has changed anything since it took it, or if it has been
    taken as often as the queue allows. A change after the close counts too, so give it back
    with `release`. `deliveries` counts this time too.
    """

    _queue: Handle = field(repr=False)
    deliveries: int = 1

    def ack(self, result: Data | None = None) -> None:
        """Whoever enqueued it under a key can fetch the result. EMSGSIZE past 64 KiB."""
        self._queue.call(Op.ACK, [self.id, 0, self.deliveries], [] if result is None else [result])

    def release(self) -> None:
        """Gives it back for another try, whatever the process has changed."""
        self._queue.call(Op.RELEASE, [self.id, 0, self.deliveries])

    def set_aside(self, reason: Data) -> None:
        self._queue.call(Op.SET_ASIDE, [self.id, 0, self.deliveries], [reason])


@dataclass(frozen=True)
class SetAside(Message):
    """A message that waits for an operator. `taker` names the process that had it last."""

    deliveries: int
    taker: str
    reason: str


class Length(NamedTuple):
    waiting: int
    taken: int


class Enqueued(NamedTuple):
    """If it is `repeated`, nothing was added. The other messages of a batch follow `id`."""

    id: int
    jobs: int
    repeated: bool


def _enqueued(reply: Reply) -> Enqueued:
    return Enqueued(reply.numbers[0], reply.numbers[1], bool(reply.numbers[2]))


_JOB_STATES = ("waiting", "taken", "set_aside", "done", "discarded", "dequeued")


class JobStatus(NamedTuple):
    """`result` is what was passed to `ack`, or why the job is set aside."""

    id: int
    state: str
    result: bytes


def _job_status(reply: Reply) -> JobStatus:
    return JobStatus(reply.numbers[0], _JOB_STATES[reply.numbers[1]], reply.strings[0])


class Transfer(NamedTuple):
    entry: int
    from_balance: int
    to_balance: int


class KeyedTransfer(NamedTuple):
    """If it is `repeated`, nothing has moved, and the balances are the present ones."""

    entry: int
    from_balance: int
    to_balance: int
    repeated: bool


def _keyed_transfer(reply: Reply) -> KeyedTransfer:
    entry, from_balance, to_balance, repeated = reply.numbers[:4]
    return KeyedTransfer(entry, from_balance, to_balance, bool(repeated))


@dataclass(frozen=True)
class _Client:
    handle: Handle

    def under(self, lease: Lease) -> Self:
        """The same, but the server refuses its calls with ENOLCK once the lease has ended."""
        return replace(self, handle=self.handle.under(lease.token))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.handle.close()


@dataclass
class _Outage:
    # The last take that timed out was given up without a word from the server.
    is_suspected: bool = False


@dataclass(frozen=True)
class Queue(_Client):
    """One named queue.

    Its calls apply in order, so one that waits for a message holds up later ones: a thread that
    waits should open the queue for itself.
    """

    _server_and_name: tuple[str, str] | None = field(default=None, repr=False, compare=False)
    # How long `try_dequeue` waits for the server before it gives its call up.
    _patience_s: float | None = field(default=None, repr=False, compare=False)
    _outage: _Outage = field(default_factory=_Outage, repr=False, compare=False)

    @classmethod
    def open(cls, server: str, name: str) -> Self:
        """Makes the queue if it is new."""
        opened = Handle.attach(server).call(Op.OPEN_QUEUE, [], [name]).opened
        assert opened is not None
        return cls(opened, (server, name))

    def enqueue(self, body: Data) -> int:
        """Gives the message's ID."""
        return first_number(self.handle.call(Op.ENQUEUE, [], [body]))

    def start_enqueue(self, body: Data) -> Call[int]:
        return self.handle.start(Op.ENQUEUE, [], [body], decode=first_number)

    def enqueue_once(self, key: Data, body: Data) -> Enqueued:
        """An enqueue that happens once for its key, whichever process or command sends it.

        EEXIST if the key was used with another body, and EDQUOT if the queue has no space for more.
        """
        return _enqueued(self.handle.call(Op.ENQUEUE_ONCE, [], [body, key]))

    def start_enqueue_once(self, key: Data, body: Data) -> Call[Enqueued]:
        return self.handle.start(Op.ENQUEUE_ONCE, [], [body, key], decode=_enqueued)

    def enqueue_batch_once(self, key: Data, bodies: Iterable[Data]) -> Enqueued:
        """The same for up to 1,000 messages, which are added together or not at all."""
        packed = b"".join(len(body).to_bytes(4, "little") + body for body in map(encode, bodies))
        return _enqueued(self.handle.call(Op.ENQUEUE_BATCH_ONCE, [], [packed, key]))

    def job(self, key: Data, index: int = 0) -> JobStatus:
        """How the job under a key stands. `index` is its place in a batch. ENOENT if unknown."""
        return _job_status(self.handle.call(Op.JOB, [index], [key]))

    def await_job(self, key: Data, index: int = 0, timeout: float | None = None) -> JobStatus:
        """The same, once it is neither waiting nor taken."""
        with self.handle.start(Op.JOB_WAIT, [index], [key], decode=_job_status) as wait:
            return wait.wait_or_cancel(timeout)

    def dequeue(self, timeout: float | None = None) -> Message:
        """Waits for the oldest message, and removes it. ETIMEDOUT means that none is gone."""
        if timeout is None:
            return self._remove(self._prepare_dequeue(Op.DEQUEUE_WAIT), Op.DEQUEUE_WAIT, None)
        # The wait is a read, since a removal that is given up can hide a message for a while.
        deadline = status().running_s + timeout
        while True:
            self._await_message(deadline - status().running_s)
            try:
                patience_s = max(deadline - status().running_s, _LAST_LOOK_S)
                return replace(self, _patience_s=patience_s).try_dequeue()
            except CallError as error:
                if error.errno == errno.ETIMEDOUT:
                    raise CallError(errno.ETIMEDOUT, _REMOVAL_GIVEN_UP) from None
                if error.errno != errno.EAGAIN:
                    raise
            if status().running_s >= deadline:
                raise CallError(errno.ETIMEDOUT)

    def try_dequeue(self) -> Message:
        """EAGAIN if the queue is empty."""
        return self._remove(self._prepare_dequeue(Op.DEQUEUE), Op.DEQUEUE, self._patience_s)

    def start_dequeue(self) -> Call[Message]:
        return self._start_dequeue(Op.DEQUEUE_WAIT)

    def take(self, timeout: float | None = None) -> Job:
        """Like `dequeue`, but the message is only lent until it is acknowledged."""
        if timeout is not None and self._outage.is_suspected:
            # A take that is given up stays in the node until the server is back. A read does not.
            deadline = status().running_s + timeout
            try:
                self._look_for_message(max(timeout, _LAST_LOOK_S))
            except CallError as error:
                if error.errno == errno.ETIMEDOUT:
                    raise
            self._outage.is_suspected = False
            timeout = deadline - status().running_s
        call = self._prepare_take(Op.TAKE_WAIT)
        try:
            return self._remove(call, Op.TAKE_WAIT, timeout)
        except CallError:
            self._outage.is_suspected = call._cancel_took_s >= _LAST_LOOK_S
            raise

    def try_take(self) -> Job:
        """EAGAIN if the queue is empty."""
        return self._remove(self._prepare_take(Op.TAKE), Op.TAKE, None)

    def start_take(self) -> Call[Job]:
        return self._start_take(Op.TAKE_WAIT)

    def length(self) -> Length:
        return Length(*self.handle.call(Op.QUEUE_LENGTH).numbers)

    def list_set_aside(self, after: int = 0, most: int = 100) -> list[SetAside]:
        """The messages that are set aside, oldest first: at most `most`, with IDs above `after`.

        One that is damaged has an empty body.
        """
        found: list[SetAside] = []
        while len(found) < most and (reply := self._find(Op.NEXT_MESSAGE, after)):
            after, deliveries = reply.numbers[:2]
            taker, reason = (text.decode(errors="replace") for text in reply.strings[:2])
            if (body := self._body_of(after)) is not None:
                found.append(SetAside(after, body, deliveries, taker, reason))
        return found

    def requeue(self, message_id: int) -> None:
        """ENOENT unless that message is set aside."""
        self.handle.call(Op.REQUEUE, [message_id])

    def discard(self, message_id: int) -> None:
        """ENOENT unless that message is set aside."""
        self.handle.call(Op.DISCARD, [message_id])

    def limit_deliveries(self, most: int) -> None:
        """How often a message may be taken before it is set aside."""
        self.handle.call(Op.LIMIT_DELIVERIES, [most])

    def _find(self, code: Op, message_id: int) -> Reply | None:
        try:
            return self.handle.call(code, [message_id])
        except CallError as error:
            if error.errno != errno.ENOENT:
                raise
        return None

    def _body_of(self, message_id: int) -> bytes | None:
        try:
            reply = self._find(Op.PEEK, message_id)
        except CallError as error:
            if error.errno != errno.EBADMSG:
                raise
            return b""
        return reply.strings[0] if reply else None

    def _await_message(self, timeout: float) -> None:
        try:
            with self.handle.start(Op.AWAIT_MESSAGE, decode=bool) as wait:
                wait.wait_or_cancel(timeout)
            return
        except CallError as error:
            if error.errno != errno.ETIMEDOUT:
                raise
        try:
            self._look_for_message(_LAST_LOOK_S)
        except CallError as error:
            if error.errno == errno.EAGAIN:
                raise CallError(errno.ETIMEDOUT) from None
            raise

    def _look_for_message(self, timeout: float) -> None:
        self.handle.start(Op.AWAIT_MESSAGE & ~WAIT_BIT, decode=bool).wait_or_cancel(timeout)

    def _start_dequeue(self, code: Op) -> Call[Message]:
        call = self._prepare_dequeue(code)
        self.handle._start(call, code)
        return call

    def _start_take(self, code: Op) -> Call[Job]:
        return self.handle.start(code, decode=self._job, give_back=self._release)

    def _prepare_dequeue(self, code: Op) -> Call[Message]:
        call = self.handle._prepare(code, _message, self._put_back)
        call._lend = _claim_when_read
        return call

    def _prepare_take(self, code: Op) -> Call[Job]:
        return self.handle._prepare(code, self._job, self._release)

    def _remove(self, call: Call[T], code: Op, timeout: float | None) -> T:
        """An exception keeps its frames' calls alive, so no finalizer may be left to close this."""
        try:
            self.handle._start(call, code)
            return call.wait_or_cancel(timeout)
        except BaseException:
            call.close()
            raise

    def _put_back(self, message: Message) -> None:
        self._call_apart(Op.ENQUEUE, [1], [message.body])

    def _release(self, job: Job) -> None:
        # A queue that has been closed has let go of it already.
        if self.handle.fileno() >= 0:
            self._call_apart(Op.RELEASE, [job.id, 1, job.deliveries], [])

    def _call_apart(self, code: Op, numbers: Sequence[int], strings: Sequence[Data]) -> None:
        """This queue's own handle may be closed, under an ended lease, or held up by a wait."""
        handle = self.handle.under(0)
        try:
            with contextlib.suppress(CallError):
                if self._server_and_name is not None:
                    handle = Queue.open(*self._server_and_name).handle
        finally:
            # Also if a signal's handler has raised meanwhile.
            handle.call(code, numbers, strings)

    def _job(self, reply: Reply) -> Job:
        if self.handle.fileno() < 0:
            raise CallError(errno.EBADF, "the queue has been closed, and has let go of the job")
        return Job(reply.numbers[0], reply.strings[0], self.handle, *reply.numbers[1:2])


class Ledger(_Client):
    """Accounts of whole cents, which never go below zero."""

    @classmethod
    def open(cls, server: str) -> Self:
        return cls(Handle.attach(server))

    def open_account(self, account: str, cents: int = 0) -> None:
        """EEXIST if it is open."""
        self.handle.call(Op.OPEN_ACCOUNT, [cents], [account])

    def transfer(self, source: str, target: str, cents: int, memo: Data = "") -> Transfer:
        """ENOENT for an unknown account, and EDQUOT for an overdraft."""
        return Transfer(*self.handle.call(Op.TRANSFER, [cents], [source, target, memo]).numbers)

    def start_transfer(self, source: str, target: str, cents: int,
                       memo: Data = "") -> Call[Transfer]:
        return self.handle.start(Op.TRANSFER, [cents], [source, target, memo],
                                 decode=lambda reply: Transfer(*reply.numbers))

    def transfer_once(self, key: Data, source: str, target: str, cents: int,
                      memo: Data = "") -> KeyedTransfer:
        """A transfer that happens once for its key, whichever process or command sends it.

        EEXIST if the key was used with other accounts or another amount. A refusal does not use it
        up.
        """
        return _keyed_transfer(
            self.handle.call(Op.TRANSFER_ONCE, [cents], [source, target, memo, key]))

    def start_transfer_once(self, key: Data, source: str, target: str, cents: int,
                            memo: Data = "") -> Call[KeyedTransfer]:
        return self.handle.start(Op.TRANSFER_ONCE, [cents], [source, target, memo, key],
                                 decode=_keyed_transfer)

    def balance(self, account: str) -> int:
        return first_number(self.handle.call(Op.BALANCE, [], [account]))
