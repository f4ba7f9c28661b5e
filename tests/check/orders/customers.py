"""Outside systems, which know only a token and the gateways' addresses. Each request is recorded
with its answer, or with the lack of one."""

import http.client
import itertools
import json
import random
import ssl
import threading
import time
from typing import Any
from urllib.parse import urlsplit

from world import PATIENCE, Stuck

Json = dict[str, Any]
# Both use the same keys, for different orders.
CLIENTS = ["north", "south"]
QUEUES, LEDGER = "/v1/queues/queue-0", "/v1/ledgers/ledger-0"
# The first gives up on requests that then arrive late. The second outlasts a gateway's own 10 s.
TIMEOUTS_S = [3, 3, 3, 13]
REPEATABLE = (None, 429, 503)


class Doors:
    """What all customers share."""

    def __init__(self, urls: list[str], tls: ssl.SSLContext | None, exchanges: list[Json]) -> None:
        self.addresses = [urlsplit(url).netloc for url in urls]
        self.tls, self.exchanges = tls, exchanges
        # Each token by its name; the one that each client uses now; those that each gateway has
        # refused since they were revoked.
        self.secrets: dict[str, str] = {"forged": "pd_" + "0" * 64}
        self.present: dict[str, str] = {}
        self.revoked: list[str] = []
        self.closed = threading.Event()

    def connect(self, door: int) -> http.client.HTTPConnection:
        if self.tls:
            return http.client.HTTPSConnection(self.addresses[door], context=self.tls)
        return http.client.HTTPConnection(self.addresses[door])


def posting(queue: str, key: str, bodies: list[str]) -> Json:
    is_batch = len(bodies) > 1
    return dict(op="enqueue", queue=queue, key=key, bodies=bodies,
                target=f"{QUEUES}/{queue}/{'batches' if is_batch else 'jobs'}",
                text=json.dumps({"jobs": bodies}) if is_batch else bodies[0])


def tipping(key: str, memo: str, cents: int, payer: str = "till") -> Json:
    return dict(op="transfer", key=key, memo=memo, cents=cents, target=f"{LEDGER}/transfers",
                text=json.dumps({"from": payer, "to": "tips", "cents": cents, "memo": memo}))


def asking(queue: str, key: str, index: int = 0, wait: int = 0) -> Json:
    return dict(op="job", queue=queue, key=key, index=index,
                target=f"{QUEUES}/{queue}/jobs/{key}?index={index}&wait={wait}")


class Customer:
    """One thread's requests. It keeps a connection open to each gateway."""

    def __init__(self, doors: Doors, client: str, rng: random.Random) -> None:
        self.doors, self.client, self.rng = doors, client, rng
        self.lines = [doors.connect(door) for door in range(len(doors.addresses))]

    def close(self) -> None:
        for line in self.lines:
            line.close()

    def begin(self, door: int, request: Json) -> Json:
        """`request` may name a `token`, and the refusal that is `due` to it."""
        exchange = {"client": self.client, "token": self.doors.present[self.client], "due": None,
                    **request, "door": door, "sent": time.time(), "status": None}
        target, text = exchange.pop("target"), exchange.pop("text", None)
        headers = {"Authorization": f"Bearer {self.doors.secrets[exchange['token']]}"}
        if text:
            headers["Idempotency-Key"] = request["key"]
        self.doors.exchanges.append(exchange)
        line = self.lines[door]
        line.timeout = self.rng.choice(TIMEOUTS_S)
        try:
            if line.sock:
                line.sock.settimeout(line.timeout)
            line.request("POST" if text else "GET", target, text, headers)
        except OSError:
            line.close()
        return exchange

    def end(self, exchange: Json) -> Json:
        line = self.lines[exchange["door"]]
        try:
            response = line.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException):
            line.close()
            return exchange
        exchange.update(
            got=time.time(), replayed=response.headers["Idempotent-Replayed"] == "true",
            answer=json.loads(text) if "json" in response.headers["Content-Type"] else text,
            status=response.status)
        return exchange

    def insist(self, request: Json) -> Json:
        """Through each gateway in turn, until it has an answer."""
        for turn in itertools.count(self.rng.randrange(len(self.lines))):
            exchange = self.end(self.begin(turn % len(self.lines), request))
            if exchange["status"] not in REPEATABLE:
                break
            if self.doors.closed.wait(0.1):
                raise Stuck("progress", f"no gateway has answered {request['target']}")
        return exchange

    def post(self, request: Json) -> bool:
        """The first attempt may be abandoned, or go to both gateways at once."""
        chance = self.rng.random()
        if chance < 0.15:
            self.begin(door := self.rng.randrange(len(self.lines)), request)
            self.lines[door].close()
        elif chance < 0.3:
            for exchange in [self.begin(door, request) for door in range(len(self.lines))]:
                self.end(exchange)
        return self.insist(request)["status"] < 300

    def bodies(self, key: str, count: int) -> list[str]:
        return [f"{self.client} {key} {index} {self.rng.randint(1, 99)}" for index in range(count)]

    def collect(self, order: Json, index: int) -> None:
        """Waits until a job has ended or is set aside, and then reads its plan."""
        request = asking(order["queue"], order["key"], index, wait=2)
        while (state := (answer := self.insist(request)["answer"]).get("state")) in ("waiting",
                                                                                     "taken"):
            if self.doors.closed.is_set():
                raise Stuck("progress", f"{order['bodies'][index]} is still {state}")
        if state == "done":
            body = order["bodies"][index]
            name = f"{body}@{json.loads(answer['result'] or '{}').get('release')}".replace(" ", "_")
            self.insist(dict(op="plan", body=body, target=f"/v1/files/storage-0/{name}"))

    def order(self, queue: str, key: str, count: int = 1) -> Json:
        order = posting(queue, key, self.bodies(key, count))
        if self.post(order):
            for index in range(count):
                self.collect(order, index)
        return order

    def go_back_to(self, request: Json) -> None:
        """Repeats an earlier request, as it was and then with another body."""
        key = request["key"]
        self.insist(request)
        if request["op"] == "transfer":
            self.insist(tipping(key, request["memo"], request["cents"] + 1) | {"due": 422})
        else:
            self.insist(posting(request["queue"], key, self.bodies(f"{key}-reused", 1))
                        | {"due": 422})
            self.insist(asking(request["queue"], key, self.rng.randrange(len(request["bodies"]))))

    def oversteps(self, key: str) -> list[Json]:
        """Each of these must be refused, and have no effect."""
        key += "-refused"
        job = posting("jobs", key, self.bodies(key, 1))
        return [
            posting("payroll", key, job["bodies"]) | {"due": 403},
            tipping(key, f"{self.client} {key}", 1, payer="bank") | {"due": 403},
            dict(op="balance", target=f"{LEDGER}/accounts/bank", due=403),
            dict(op="plan", target="/v1/files/storage-1/secret", due=403),
            asking("jobs", "stranger") | {"due": 404},
            *(job | {"token": token, "due": 401} for token in ["forged", *self.doors.revoked])]

    def await_refusal(self, token: str) -> None:
        """By each gateway, of a token that has just been revoked."""
        deadline = time.time() + PATIENCE
        request = dict(op="revoked", target=f"{QUEUES}/jobs", token=token)
        for door in range(len(self.lines)):
            while self.end(self.begin(door, request))["status"] != 401:
                if time.time() > deadline:
                    raise Stuck("tokens", f"gateway-{door} has not refused the revoked {token}")
                time.sleep(0.05)


class Regular(Customer):
    """Orders one thing after another, until it is told to leave."""

    def __init__(self, doors: Doors, client: str, number: int, rng: random.Random) -> None:
        super().__init__(doors, client, rng)
        self.number, self.leaving = number, threading.Event()
        # When it began the last order that it has seen to its end.
        self.served = 0.0

    def run(self) -> None:
        orders, tips = [], []
        for turn in itertools.count():
            if self.leaving.wait(self.rng.uniform(0, 0.2)):
                return
            key, began = f"k{self.number}-{turn}", time.time()
            orders.append(self.order("jobs", key, self.rng.choice([1, 1, 2, 6])))
            tips.append(tipping(key, f"{self.client} {key}", self.rng.randint(1, 99)))
            self.post(tips[-1])
            self.insist(dict(op="balance", target=f"{LEDGER}/accounts/tips"))
            for earlier in (orders, tips):
                self.go_back_to(self.rng.choice(earlier[-self.rng.choice([3, len(earlier)]):]))
            self.insist(self.rng.choice(self.oversteps(key)))
            self.served = began
