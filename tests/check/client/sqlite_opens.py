"""Why SQLite could not open a file. It tries again for reading only, and keeps just that errno."""

import ctypes
import os

OPEN = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_int, ctypes.c_int, use_errno=True)
SET_CALL = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, OPEN)
errors: list[int] = []


class Vfs(ctypes.Structure):
    """sqlite3_vfs, up to xSetSystemCall."""
    _fields_ = [("numbers", ctypes.c_int * 3), ("pointers", ctypes.c_void_p * 16),
                ("set_system_call", SET_CALL)]


@OPEN
def open_and_note(path: bytes, flags: int, mode: int) -> int:
    try:
        return os.open(path, flags, mode)
    except OSError as error:
        if flags & os.O_CREAT:
            errors.append(error.errno)
        ctypes.set_errno(error.errno)
        return -1


def watch() -> None:
    """From now on, `errors` gets the errno of each failed open that could have made a file."""
    find = ctypes.CDLL("libsqlite3.so.0").sqlite3_vfs_find
    find.restype = ctypes.POINTER(Vfs)
    vfs = find(None)
    assert vfs.contents.set_system_call(vfs, b"open", open_and_note) == 0
