"""include/perdure/perdure.h and ops.h, as ctypes sees them."""

import ctypes
from ctypes import POINTER, c_char_p, c_int, c_int32, c_int64, c_size_t, c_uint32, c_uint64
from enum import IntEnum
from pathlib import Path
from typing import Any

SEVERAL_LEASES = 1 << 63
NUMBERS_MAX = 16
STRINGS_MAX = 4
READ_BIT = 0x10000
WAIT_BIT = 0x20000
TIMED_OUT = 1
EFFECT_UNKNOWN = 2


class Op(IntEnum):
    LEASE_ACQUIRE = 0x05
    LEASE_RENEW = 0x06
    LEASE_RELEASE = 0x07
    OPEN_QUEUE = 0x200
    ENQUEUE = 0x201
    DEQUEUE = 0x202
    DEQUEUE_WAIT = 0x202 | WAIT_BIT
    TAKE = 0x203
    TAKE_WAIT = 0x203 | WAIT_BIT
    ACK = 0x204
    QUEUE_LENGTH = 0x205 | READ_BIT
    RELEASE = 0x208
    SET_ASIDE = 0x209
    NEXT_MESSAGE = 0x20b | READ_BIT
    PEEK = 0x20c | READ_BIT
    REQUEUE = 0x20d
    DISCARD = 0x20e
    LIMIT_DELIVERIES = 0x20f
    UNDO_DEQUEUE = 0x210
    AWAIT_MESSAGE = 0x211 | READ_BIT | WAIT_BIT
    ENQUEUE_ONCE = 0x212
    ENQUEUE_BATCH_ONCE = 0x213
    JOB = 0x214 | READ_BIT
    JOB_WAIT = 0x214 | READ_BIT | WAIT_BIT
    OPEN_ACCOUNT = 0x300
    TRANSFER = 0x301
    BALANCE = 0x302 | READ_BIT
    TRANSFER_ONCE = 0x304


class Bytes(ctypes.Structure):
    _fields_ = [("data", POINTER(ctypes.c_char)), ("size", c_size_t)]

    @staticmethod
    def of(data: bytes) -> "Bytes":
        """The caller keeps `data` alive."""
        return Bytes(ctypes.cast(c_char_p(data), POINTER(ctypes.c_char)), len(data))

    def copy(self) -> bytes:
        return ctypes.string_at(self.data, self.size)


class Request(ctypes.Structure):
    _fields_ = [
        ("handle", c_int32), ("code", c_uint32),
        ("number_count", c_uint32), ("string_count", c_uint32),
        ("numbers", c_int64 * NUMBERS_MAX), ("strings", Bytes * STRINGS_MAX),
        ("tag", Bytes), ("lease_token", c_uint64), ("timeout_ns", c_int64),
    ]


class Result(ctypes.Structure):
    _fields_ = [
        ("call", c_int64), ("error", c_int32), ("flags", c_uint32), ("opened", c_int32),
        ("number_count", c_uint32), ("string_count", c_uint32),
        ("numbers", c_int64 * NUMBERS_MAX), ("strings", Bytes * STRINGS_MAX), ("message", Bytes),
    ]


class Status(ctypes.Structure):
    _fields_ = [("running_ns", c_int64), ("resumes", c_uint64), ("away_ns", c_int64)]


# ctypes releases the interpreter's lock for the length of each call.
_library = ctypes.CDLL(str(Path(__file__).with_name("libperdure.so")))


def _function(name: str, result: Any, *arguments: Any) -> Any:
    return ctypes.CFUNCTYPE(result, *arguments)((f"perdure_{name}", _library))


attach = _function("attach", c_int, c_char_p)
start = _function("start", c_int, POINTER(Request), c_size_t, POINTER(c_int64))
finish = _function("finish", c_int, c_int64, c_int64, POINTER(Result), ctypes.c_void_p, c_size_t)
peek = _function("peek", c_int, c_int64, POINTER(Result), ctypes.c_void_p, c_size_t)
call = _function("call", c_int, POINTER(Request), POINTER(Result), ctypes.c_void_p, c_size_t)
cancel = _function("cancel", c_int, c_int64)
borrow = _function("borrow", c_int, c_int64)
abandon = _function("abandon", c_int, c_int64)
give_back = _function("give_back", c_int, c_int64)
journal_start = _function("journal_start", c_int64, c_char_p, c_char_p, c_size_t)
journal_trim = _function("journal_trim", c_int, c_char_p, c_uint64)
get_status = _function("get_status", c_int, POINTER(Status))
upgrade_point = _function("upgrade_point", c_int)
upgrade_wanted = _function("upgrade_wanted", c_int)
