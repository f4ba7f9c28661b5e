"""Reads a server's database together with its redo log: src/kit/sqlite/redo_log.h."""

import contextlib
import ctypes
import sqlite3
import struct

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
XXH3.restype = ctypes.c_uint64
HEADER = struct.Struct("<QQQ")
BLOCK_BYTES = 4096
WRAP_BYTES = 2 << 20
SQL, RUN, NUMBER, TEXT, BLOB = range(1, 6)


def segments_in(log, salt, start):
    """The records of each, joined."""
    while True:
        at, records = start, []
        while at + HEADER.size <= len(log):
            found, checksum, size = HEADER.unpack_from(log, at)
            record = log[at + HEADER.size:at + HEADER.size + size]
            if found != salt or XXH3(record, len(record), (salt + at) % 2**64) != checksum:
                break
            records.append(record)
            at += HEADER.size + size
        if not records:
            return
        yield b"".join(records)
        salt = XXH3(struct.pack("<Q", at), 8, salt)
        start = 0 if start >= WRAP_BYTES else at + -at % BLOCK_BYTES


def fields_in(message):
    at = 0

    def varint():
        nonlocal at
        value = shift = 0
        while True:
            value |= (message[at] & 0x7f) << shift
            at, shift = at + 1, shift + 7
            if message[at - 1] < 0x80:
                return value

    while at < len(message):
        field, value = varint() >> 3, varint()
        if field not in (RUN, NUMBER):
            value, at = message[at:at + value], at + value
        yield field, value


def redo(database, records):
    texts, arguments = [], []
    for field, value in fields_in(records):
        if field == SQL:
            texts.append(value.decode())
        elif field == RUN:
            database.execute(texts[value], arguments)
            arguments = []
        elif field == NUMBER:
            arguments.append(value >> 1 ^ -(value & 1))
        else:
            arguments.append(value.decode(errors="replace") if field == TEXT else value)


def query(folder, sql):
    """The server may be running. It moves records from the log, so that is read first."""
    file = folder / "server.db-redo"
    log = file.read_bytes() if file.exists() else b""
    with (contextlib.closing(sqlite3.connect(f"file:{folder / 'server.db'}?mode=ro", uri=True))
          as stored, contextlib.closing(sqlite3.connect(":memory:")) as database):
        stored.backup(database)
        if log:
            # Release 0.2.0 has no column for the start.
            for _, salt, *start in database.execute("SELECT * FROM kit_redo").fetchall():
                for records in segments_in(log, salt % 2**64, sum(start)):
                    redo(database, records)
        return database.execute(sql).fetchall()
