"""Handles, and calls on them, for any kind of server."""

import ctypes
import errno
import functools
import itertools
import operator
import os
import sys
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Generic, NamedTuple, NoReturn, Self, TypeVar

from . import _library
from ._unclaimed import NOTHING, Unclaimed, move_on, this_thread

T = TypeVar("T")
# Text is sent as UTF-8.
Data = bytes | str

_USUAL_REPLY_BYTES = 4096
_NUMBER_LIMIT = 2**63


class CallError(OSError):
    """A refusal. The call had no effect, unless it only timed out or `effect_unknown` is set."""

    def __init__(self, code: int, message: str = "", effect_unknown: bool = False) -> None:
        if not message and code == errno.ENOSYS:
            message = "not running under Perdure; start this with `perdure run`"
        super().__init__(code, message or os.strerror(code))
        self.effect_unknown = effect_unknown


def checked(value: int) -> int:
    if value < 0:
        raise CallError(-value)
    return value


def encode(data: Data) -> bytes:
    return data.encode() if isinstance(data, str) else data


def encode_name(name: str) -> bytes:
    if "\0" in name:
        raise ValueError("a name cannot hold a zero byte")
    return name.encode()


def to_ns(seconds: float) -> int:
    return round(min(seconds * 1e9, _NUMBER_LIMIT // 2))


class Status(NamedTuple):
    running_s: float
    resumes: int
    away_s: float


def status() -> Status:
    """How long the process has run, how often it has been resumed, and how long it was away."""
    raw = _library.Status()
    checked(_library.get_status(raw))
    return Status(raw.running_ns / 1e9, raw.resumes, raw.away_ns / 1e9)


class Unique:
    """It stands for one thing in the runtime or on a server, so a copy is the object itself."""

    def __copy__(self) -> Self:
        return self

    def __deepcopy__(self, _: object) -> Self:
        return self


class _Descriptor(Unique):
    """It is pickled as a key, since its number may be another file's where that is loaded."""

    _by_key: "weakref.WeakValueDictionary[bytes, _Descriptor]" = weakref.WeakValueDictionary()

    def __init__(self, number: int, key: bytes = b"") -> None:
        self.number = number
        self._key = key or os.urandom(16)
        self._by_key[self._key] = self

    @classmethod
    def find(cls, key: bytes) -> "_Descriptor":
        """A closed one, unless this process has opened or inherited it."""
        return cls._by_key.get(key) or cls(-1, key)

    def __reduce__(self) -> tuple[Callable[[bytes], "_Descriptor"], tuple[bytes]]:
        return self.find, (self._key,)

    def close(self) -> None:
        number, self.number = self.number, -1
        if number >= 0:
            os.close(number)

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # Files may yet be flushed, and a queue should close only after the last change.
        if not is_finalizing():
            self.close()


class Reply(NamedTuple):
    numbers: list[int]
    strings: list[bytes]
    opened: "Handle | None"


def first_number(reply: Reply) -> int:
    return reply.numbers[0]


class _Receiver:
    """Where the runtime puts a result, so that it outlasts a signal's handler that raises."""

    def __init__(self) -> None:
        self.result = _library.Result()
        self._buffer = ctypes.create_string_buffer(_USUAL_REPLY_BYTES)

    def has_outcome(self) -> bool:
        # Neither a timeout nor a request for a larger buffer points into the buffer.
        return bool(self.result.message.data)

    def receive(self, wait: Callable[[_library.Result, object, int], int]) -> None:
        ending = wait(self.result, self._buffer, len(self._buffer))
        if ending == -errno.ERANGE:
            self._buffer = ctypes.create_string_buffer(self.result.message.size)
            ending = _library.finish(self.result.call, 0, self.result, self._buffer,
                                     len(self._buffer))
        if ending == -errno.ENOENT:
            raise CallError(errno.ECHILD, "the call belongs to the process that started it", True)
        checked(ending)

    def peek(self, number: ctypes.c_int64) -> bool:
        """Copies a successful result, which the runtime keeps. False if that cannot be done."""
        while (ending := _library.peek(number, self.result, self._buffer,
                                       len(self._buffer))) == -errno.ERANGE:
            self._buffer = ctypes.create_string_buffer(self.result.message.size)
        return bool(ending == 0)

    def claim(self, number: ctypes.c_int64) -> Iterator[int]:
        """Takes the result from the runtime when it is unpacked.

        Python runs signals' handlers after a call of C code, but not after an unpacking.
        """
        return itertools.starmap(self.claimer(number), [()])

    def claimer(self, number: ctypes.c_int64) -> Callable[[], int]:
        return functools.partial(_library.finish, number, 0, self.result, self._buffer,
                                 len(self._buffer))


def _error_of(result: _library.Result) -> CallError:
    return CallError(result.error, result.message.copy().decode(errors="replace"),
                     bool(result.flags & _library.EFFECT_UNKNOWN))


def _reply_of(result: _library.Result) -> Reply:
    if result.error != 0:
        raise _error_of(result)
    return Reply(result.numbers[:result.number_count],
                 [text.copy() for text in result.strings[:result.string_count]],
                 Handle(result.opened) if result.opened >= 0 else None)


class Call(Unique, Generic[T]):
    """A call in flight, for one thread at a time.

    The runtime keeps a result until it is read, so `close` waits for it. That also happens at the
    end of a `with` block, and when the call is dropped. If a signal's handler raises during `wait`,
    the call stays in flight.
    """

    def __init__(self, number: int, decode: Callable[[Reply], T], handle: "Handle | None" = None,
                 may_wait_for_ever: bool = False,
                 give_back: Callable[[T], object] | None = None) -> None:
        self._number = ctypes.c_int64(number)
        self._decode = decode
        # It must stay open.
        self._handle = handle
        self._may_wait_for_ever = may_wait_for_ever
        self._give_back = give_back
        self._receiver = _Receiver()
        self._reply: Reply | None = None
        self._cancel_took_s = 0.0
        # Passes the claim of the result on to its value, if that can take it.
        self._lend: Callable[[T, Unclaimed], bool] | None = None

    @property
    def in_flight(self) -> bool:
        return self._number.value > 0 and self._on_drop is not NOTHING

    def wait(self, timeout: float | None = None) -> T:
        """The outcome, which is given once.

        A timeout gives up the wait, not the call: the error is ETIMEDOUT, the call is still in
        flight, and a later wait gets its outcome.
        """
        if not self.in_flight:
            # A handler may have raised as that was returned, so this must not deny its effect.
            given = self._receiver.result
            had_effect = self._receiver.has_outcome() and given.error == 0
            raise CallError(errno.EALREADY, "the call's outcome has been given already",
                            had_effect or bool(given.flags & _library.EFFECT_UNKNOWN))
        # A handler that raises should find a message still with the runtime.
        self._collect(timeout, self._may_wait_for_ever or self._give_back is not None)
        result = self._receiver.result
        # No handler runs between the claim or the mark and the raise or the return.
        if result.error != 0:
            # In a variable, the error would keep this call alive in a cycle.
            try:
                raise _error_of(result)
            except CallError:
                if not result.flags & _library.TIMED_OUT:
                    self._on_drop = NOTHING
                raise
        self._reply = self._reply or _reply_of(result)
        try:
            value = self._decode(self._reply)
        except CallError:
            # The runtime may still keep the result.
            (_,) = self._receiver.claim(self._number)
            self._reply, self._on_drop = None, NOTHING
            raise
        if (unclaimed := self._leave_unclaimed(value)) is not None:
            this_thread.latest = weakref.ref(unclaimed)
            (_,) = itertools.starmap(_library.borrow, [(self._number,)])
            unclaimed.on_drop = unclaimed.claim
        elif self._give_back is not None:
            (_,) = self._receiver.claim(self._number)
        self._reply, self._on_drop = None, NOTHING
        return value

    def wait_or_cancel(self, timeout: float | None) -> T:
        """Like `wait`, but ETIMEDOUT means that the call had no effect and never will.

        If a signal's handler raises, the call is cancelled. A message that it has got goes back,
        and any other outcome is kept for a later `wait`.
        """
        try:
            try:
                return self.wait(timeout)
            except CallError:
                if not self.in_flight or not self._receiver.result.flags & _library.TIMED_OUT:
                    raise
            cancelled_s = status().running_s
            self.cancel()
            try:
                return self.wait()
            except CallError as error:
                if error.errno != errno.ECANCELED:
                    raise
            self._cancel_took_s = status().running_s - cancelled_s
            raise CallError(errno.ETIMEDOUT)
        except BaseException:
            if self._give_back is None:
                self.cancel()
            else:
                self.close()
            raise

    def cancel(self) -> None:
        """The outcome becomes ECANCELED, unless the server has already run the call."""
        if self.in_flight:
            _library.cancel(self._number)

    def close(self) -> None:
        """Discards the outcome. A call that could wait for ever, such as a take, is cancelled.

        A message that it had got already goes back to its queue.
        """
        if not self.in_flight:
            return
        try:
            if self._may_wait_for_ever:
                self.cancel()
            if self._give_back is not None and _library.give_back(self._number) == 0:
                self._on_drop = NOTHING
                return
            self._collect(None, False)
        except CallError:
            pass
        finally:
            # Also if a handler has raised meanwhile.
            if self._receiver.has_outcome():
                self._discard()

    # What a handler raises in a finalizer is lost, so a call that has ended runs no Python there.
    _on_drop: Callable[..., object] = close
    __del__ = property(operator.attrgetter("_on_drop"))

    def __reduce__(self) -> NoReturn:
        raise TypeError("cannot pickle a perdure.Call")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _start(self, request: _library.Request) -> None:
        try:
            checked(_library.start(request, 1, self._number))
            checked(self._number.value)
        except BaseException:
            self.close()
            raise

    def _leave_unclaimed(self, value: T) -> Unclaimed | None:
        if self._lend is None:
            return None
        move_on()
        unclaimed = Unclaimed(self._receiver.claimer(self._number),
                              functools.partial(_library.abandon, self._number))
        return unclaimed if self._lend(value, unclaimed) else None

    def _collect(self, timeout: float | None, runs_handlers: bool) -> None:
        if self._receiver.has_outcome():
            return
        timeout_ns = -1 if timeout is None else max(to_ns(timeout), 1)
        if runs_handlers:
            # Each later attempt has what is left of the timeout.
            while _library.finish(self._number, timeout_ns, None, None, 0) == -errno.EINTR:
                timeout_ns = 0
            timeout_ns = 0
        if self._give_back is not None and self._receiver.peek(self._number):
            return
        self._receiver.receive(functools.partial(_library.finish, self._number, timeout_ns))

    def _discard(self) -> None:
        try:
            value = self.wait()
        except CallError:
            return
        if self._give_back is not None:
            self._give_back(value)


class LeaseToken(int):
    """A token that knows what its lease is on."""

    subject: object


class Handle:
    """An object on a server. Calls on it apply in the order started."""

    def __init__(self, descriptor: int) -> None:
        """Takes over a descriptor from the C library."""
        self._descriptor = _Descriptor(descriptor)
        self._leases: dict[object, int] = {}

    @staticmethod
    def attach(server: str) -> "Handle":
        """Opens the root of a server that `perdure run --grant` named."""
        descriptor = _library.attach(encode_name(server))
        if descriptor < 0:
            cause = CallError(-descriptor).strerror
            raise CallError(-descriptor, f"cannot attach to {server}: {cause}")
        return Handle(descriptor)

    def start(self, code: int, numbers: Sequence[int] = (), strings: Sequence[Data] = (), *,
              decode: Callable[[Reply], T], tag: Data = b"",
              give_back: Callable[[T], object] | None = None) -> Call[T]:
        """Starts any operation of ops.h. `decode` turns a successful reply into its value.

        `give_back` gets that value if the call is closed before `wait` has given it, unless the
        runtime can give it back.
        """
        call = self._prepare(code, decode, give_back)
        self._start(call, code, numbers, strings, tag)
        return call

    def _prepare(self, code: int, decode: Callable[[Reply], T],
                 give_back: Callable[[T], object] | None) -> Call[T]:
        return Call(0, decode, self, bool(code & _library.WAIT_BIT), give_back)

    def _start(self, call: Call[T], code: int, numbers: Sequence[int] = (),
               strings: Sequence[Data] = (), tag: Data = b"") -> None:
        request, _texts = self._request(code, numbers, strings, tag)
        call._start(request)

    def call(self, code: int, numbers: Sequence[int] = (), strings: Sequence[Data] = (), *,
             tag: Data = b"") -> Reply:
        if code & _library.WAIT_BIT:
            with self.start(code, numbers, strings, decode=lambda reply: reply, tag=tag) as started:
                return started.wait_or_cancel(None)
        request, _texts = self._request(code, numbers, strings, tag)
        receiver = _Receiver()
        receiver.receive(functools.partial(_library.call, request))
        return _reply_of(receiver.result)

    def _request(self, code: int, numbers: Sequence[int], strings: Sequence[Data],
                 tag: Data) -> tuple[_library.Request, object]:
        """The request, and the bytes that it points into."""
        move_on()
        tokens = list(self._leases.values())
        if len(tokens) > 1:
            numbers, tokens = [*numbers, *tokens], [_library.SEVERAL_LEASES + len(tokens)]
        if len(numbers) > _library.NUMBERS_MAX or len(strings) > _library.STRINGS_MAX:
            raise CallError(errno.EINVAL, "the call has too many numbers or strings")
        # ctypes would silently keep only the low bits.
        if not all(-_NUMBER_LIMIT <= number < _NUMBER_LIMIT for number in numbers):
            raise CallError(errno.EOVERFLOW, "a number does not fit in 64 bits")
        texts, label = [encode(text) for text in strings], encode(tag)
        request = _library.Request(self.fileno(), code, len(numbers), len(texts), tuple(numbers),
                                   tuple(map(_library.Bytes.of, texts)), _library.Bytes.of(label),
                                   tokens[0] if tokens else 0)
        return request, (texts, label)

    def under(self, lease_token: int) -> "Handle":
        """The same handle, but the server refuses its calls with ENOLCK once the lease ends.

        It stays under its other leases, but for an earlier one of the same name. 0 lifts them all.
        """
        added = {getattr(lease_token, "subject", lease_token): lease_token}
        # `copy.copy` imports a module, which fails in a finalizer as the interpreter ends.
        guarded = object.__new__(type(self))
        vars(guarded).update(vars(self), _leases=self._leases | added if lease_token else {})
        return guarded

    def fileno(self) -> int:
        """Polls as readable while a result waits."""
        return self._descriptor.number

    def close(self) -> None:
        """Gives up its leases, and its taken messages as `Job` says. So does dropping it."""
        self._descriptor.close()
