"""A gateway's enqueues a second, what it adds to a call, and how it holds waiting clients.

Usage: /usr/bin/python3 tools/benchmark/gateway.py [SECONDS [WAITERS]]. A site of NODES nodes
(default: 4) is made in TMPDIR. Every job has a random key and 100 bytes. What the gateway adds is
the client's time less the call's, which each answer gives, so it includes the client's own delays.
"""

import asyncio
import json
import os
import re
import resource
import sys
import time
import urllib.request
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import urlsplit

from scratch_site import BIN, Site, scratch_site

NODES = int(os.environ.get("NODES", 4))
WORKER = """
import perdure
jobs = perdure.Queue.open("queue-0", "awaited")
while True:
    jobs.take().ack("done")
"""


class Line(asyncio.Protocol):
    """One connection, with one request at a time."""

    def __init__(self, token: str) -> None:
        self.head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
        self.received = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        self.received += data
        if self.received.endswith(b"}\n"):
            self.answer.set_result(self.received)

    def ask(self, start: str, rest: str = "\r\n") -> asyncio.Future[bytes]:
        self.received = b""
        self.answer: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self.transport.write(f"{start} {self.head}{rest}".encode())
        return self.answer


def spread(values: Iterable[float]) -> str:
    ranked = sorted(values)
    return f"{ranked[len(ranked) // 2]:.2f}; {ranked[len(ranked) * 99 // 100]:.2f}"


def cpu_seconds(pid: int) -> float:
    return sum(int(task.read_text().split()[0]) for task in
               Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


class Benchmark:
    def __init__(self, site: Site) -> None:
        self.site = site
        self.token = site.perdure("token", "create", "bench", "--grant", "queue-0", "--rate",
                                  1_000_000).strip()
        parts = {one["name"]: one for one in json.loads(site.perdure("status", "--json"))["parts"]}
        self.gateway, self.server = parts["gateway-0"], parts["queue-0"]
        self.url = urlsplit(self.gateway["url"])
        site.native("g++", "-std=c++23", "-O2", "-o", "orders",
                    Path(__file__).resolve().with_name("orders.cc"))

    async def connect(self) -> Line:
        return (await asyncio.get_running_loop().create_connection(
            lambda: Line(self.token), str(self.url.hostname), self.url.port or 0))[1]

    def enqueue_for(self, seconds: float, label: str, clients: int, rate: int = 0) -> None:
        pids = self.gateway["pid"], self.server["pid"]
        cpu = [cpu_seconds(pid) for pid in pids]
        printed = self.site.native("./orders", self.url.port, self.token, seconds, clients, rate)
        times = [tuple(map(float, line.split())) for line in printed.splitlines()]
        used = (f"{(cpu_seconds(pid) - before) / len(times) * 1e6:.0f}"
                for pid, before in zip(pids, cpu))
        print(f"| {label} | {len(times) / seconds:.0f} | {spread(whole for whole, _ in times)} "
              f"| {spread(whole - call for whole, call in times)} | {'; '.join(used)} |",
              flush=True)

    def waits(self) -> int:
        with urllib.request.urlopen(f"http://{self.gateway['address']}/metrics") as page:
            return int(re.findall(rb"(?m)^perdure_gateway_waits (\d+)", page.read())[0])

    def resident_mib(self) -> int:
        return int(Path(f"/proc/{self.gateway['pid']}/statm").read_text().split()[1]) >> 8

    async def wait(self, seconds: float, count: int) -> None:
        before = self.resident_mib()
        lines = [await self.connect() for _ in range(count)]
        await asyncio.gather(*(
            line.ask("POST /v1/queues/queue-0/awaited/jobs", f"Idempotency-Key: {number}\r\n\r\n")
            for number, line in enumerate(lines)))

        async def result_of(number: int) -> None:
            target = f"GET /v1/queues/queue-0/awaited/jobs/{number}?wait=60"
            while b'"result":"done"' not in (answer := await lines[number].ask(target)):
                if not answer.startswith(b"HTTP/1.1 200"):
                    sys.exit(answer.decode())

        results = asyncio.gather(*map(result_of, range(count)))
        while self.waits() < count:
            await asyncio.sleep(0.1)
        grown = self.resident_mib() - before
        self.enqueue_for(seconds, f"1 client, while {count} wait", 1)
        began = time.monotonic()
        await asyncio.to_thread(
            self.site.perdure, "run", "--detach", "--name", "work", "--count", 8, "--grant",
            "queue-0", "--bundle", BIN.parent / "python", "--env",
            f"PYTHONPATH={BIN.parent / 'python'}", "--", "/usr/bin/python3", "-c", WORKER)
        await results
        for line in lines:
            line.transport.close()
        print(f"\nThe {count} waiting clients took {grown} MiB of the gateway's memory. All had "
              f"their results {time.monotonic() - began:.1f} s after 8 workers were started.")

    async def run(self, seconds: float, waiters: int) -> None:
        print("| Load | Enqueues a second | p50; p99, ms | Added by the gateway: p50; p99, ms "
              "| CPU for each, µs: gateway; queue server |\n|---|--:|--:|--:|--:|")
        self.enqueue_for(seconds, "1 client", 1)
        self.enqueue_for(seconds, "100 a second, from 10 clients", 10, 100)
        self.enqueue_for(seconds, "10,000 a second, from 1,000 clients", 1000, 10_000)
        self.enqueue_for(seconds, "200 clients", 200)
        await self.wait(seconds, waiters)


def main() -> None:
    seconds = float(sys.argv[1]) if len(sys.argv) > 1 else 10
    waiters = int(sys.argv[2]) if len(sys.argv) > 2 else 10_000
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with scratch_site("--nodes", NODES, "--storage", 0, "--ledger", 0, "--gateway", 1) as site:
        asyncio.run(Benchmark(site).run(seconds, waiters))


if __name__ == "__main__":
    main()
