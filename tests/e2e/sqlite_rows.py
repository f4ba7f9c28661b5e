"""Rows that programs insert into a SQLite database on a mount, and their check."""

import contextlib
import sqlite3

from crashes import stored

SCHEMA = "CREATE TABLE rows (writer, number, seen, filler); CREATE INDEX late ON rows (number);"


def inserts(writer, count):
    """Each is a transaction of its own, and reads what the one before it wrote."""
    return "".join(
        f"INSERT INTO rows SELECT '{writer}', {number}, count(*), randomblob(900) FROM rows;\n"
        for number in range(count))


def read_database(site):
    """The writer and number of each row, once the database has proved whole."""
    (site.work / "db").write_bytes(stored(site, "db"))
    with contextlib.closing(sqlite3.connect(site.work / "db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = database.execute("SELECT writer, number, seen FROM rows ORDER BY rowid").fetchall()
    assert [seen for _, _, seen in rows] == list(range(len(rows)))
    return [(writer, number) for writer, number, _ in rows]


def check_database(site, writers, count):
    assert sorted(read_database(site)) == [(who, n) for who in writers for n in range(count)]
