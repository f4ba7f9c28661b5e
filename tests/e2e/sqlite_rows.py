"""Rows that programs insert into a SQLite database on a mount, and their check."""

import contextlib
import sqlite3

from crashes import stored

SCHEMA = "CREATE TABLE rows (writer, number, seen, filler); CREATE INDEX late ON rows (number);"
# About 900 bytes, which begin with the time.
FILLER = "printf('%.3f ', (julianday('now') - 2440587.5) * 86400) || hex(randomblob(442))"


def inserts(writer, count):
    """Each is a transaction of its own, and reads what the one before it wrote."""
    return "".join(
        f"INSERT INTO rows SELECT '{writer}', {number}, count(*), {FILLER} FROM rows;\n"
        for number in range(count))


def read_database(site):
    """The writer and number of each row, once the database has proved whole."""
    (site.work / "db").write_bytes(stored(site, "db"))
    with contextlib.closing(sqlite3.connect(site.work / "db")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = database.execute("SELECT writer, number, seen FROM rows ORDER BY rowid").fetchall()
    assert [seen for _, _, seen in rows] == list(range(len(rows)))
    return [(writer, number) for writer, number, _ in rows]


def times_of_rows(site) -> list[float]:
    """When each was made, in the copy that `read_database` has fetched."""
    with contextlib.closing(sqlite3.connect(site.work / "db")) as database:
        fillers = database.execute("SELECT filler FROM rows ORDER BY rowid").fetchall()
    return [float(filler.split()[0]) for [filler] in fillers]


def check_database(site, writers, count):
    assert sorted(read_database(site)) == [(who, n) for who in writers for n in range(count)]
