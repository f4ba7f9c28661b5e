"""A durable program: `client.py KIND add FIRST END`, or `client.py KIND check END`.

A server holds the items from 0 on, each of 64 KiB that depend only on its number.
"""

import itertools
import json
import os
import random
import sys
from collections.abc import Iterator

import perdure

ITEM_BYTES = 64 << 10
ENTRIES = 0x10303


def item(number: int) -> bytes:
    return random.Random(number).randbytes(ITEM_BYTES // 2).hex().encode()


class Ledger:
    """An item is the memo of a transfer of one cent."""

    def __init__(self) -> None:
        self.ledger = perdure.Ledger.open("ledger-0")

    def add(self, number: int) -> None:
        if number == 0:
            self.ledger.open_account("firm", 10**12)
            self.ledger.open_account("carrier")
        self.ledger.transfer("firm", "carrier", 1, item(number))

    def items(self) -> Iterator[bytes]:
        last = count = 0
        while entries := json.loads(self.ledger.handle.call(ENTRIES, [last, 100]).strings[0]):
            last = entries[-1]["id"]
            memos = [entry["memo"].encode() for entry in entries if entry["cents"] == 1]
            count += len(memos)
            yield from memos
        assert self.ledger.balance("carrier") == count
        assert self.ledger.balance("firm") == 10**12 - count


class Queue:
    """An item is a message. Reading it sends it to the back."""

    def __init__(self) -> None:
        self.queue = perdure.Queue.open("queue-0", "items")

    def add(self, number: int) -> None:
        self.queue.enqueue(item(number))

    def items(self) -> Iterator[bytes]:
        self.queue.enqueue(b"end")
        while (body := self.queue.dequeue().body) != b"end":
            self.queue.enqueue(body)
            yield body


class Storage:
    """One large file has all items. Each has a small file too, which is kept in the database."""

    def __init__(self) -> None:
        self.large = os.open("/data/large", os.O_RDWR | os.O_CREAT | os.O_APPEND)

    def add(self, number: int) -> None:
        assert os.write(self.large, item(number)) == ITEM_BYTES
        with open(f"/data/{number}", "xb") as small:
            small.write(item(number)[:4096])

    def items(self) -> Iterator[bytes]:
        number = 0
        while found := os.pread(self.large, ITEM_BYTES, number * ITEM_BYTES):
            with open(f"/data/{number}", "rb") as small:
                assert small.read() == found[:4096], f"small file {number} is wrong"
            yield found
            number += 1
        assert len(os.listdir("/data")) == number + 1


def main(kind: str, action: str, *bounds: str) -> None:
    server = {"ledger": Ledger, "queue": Queue, "storage": Storage}[kind]()
    numbers = range(*map(int, bounds))
    if action == "add":
        for number in numbers:
            server.add(number)
        return
    for number, found in itertools.zip_longest(numbers, server.items()):
        assert number is not None, "there are too many items"
        assert found == item(number), f"item {number} is wrong or missing"


if __name__ == "__main__":
    main(*sys.argv[1:])
