"""A site with gateways, in private mount and network namespaces, and an HTTP client for it."""
import json
from failover_site import (
    PYTHON,
    new_disk,
    attempt,
    up,
    part,
    logs,
    state,
    start,
    say,
    primary,
    until,
    status,
    sh,
    case,
    verdict,
    python,
    TMP,
    CONTROL,
    LIBRARY,
    SITE,
    perdure,
    unable,
)
import http.client
import os
import re
import socket
import sys
import threading
import urllib.parse

WORKER = [*LIBRARY, "--grant", "queue-0", "--grant", "ledger-0"]
JOBS = "/v1/queues/queue-0/jobs/jobs"


def gateways():
    """The port of each, by name."""
    text = open(SITE + "/site.toml").read()
    return {
        name: int(port)
        for name, port in re.findall(r"^(gateway-\d+) = \{.*port = (\d+)", text, re.M)
    }


def token(name, *rights):
    return perdure("token", "create", name, *rights).stdout.strip()


class Answer:
    def __init__(self, code, body, headers=()):
        self.status, self.body, self.headers = code, body, dict(headers)

    @property
    def json(self):
        return json.loads(self.body)

    def __repr__(self):
        return f"{self.status} {self.body[:200].decode(errors='replace').strip()}"


class Client:
    """One connection, which is made again after a failure. Status 0 means that no answer came."""

    def __init__(self, secret, gateway="gateway-0", timeout=80):
        self.secret, self.connection = secret, http.client.HTTPConnection(
            "127.0.0.1", gateways()[gateway], timeout=timeout
        )

    def ask(self, method, path, body=None, **headers):
        try:
            self.connection.request(
                method, path, body, {"Authorization": "Bearer " + self.secret, **headers}
            )
            answer = self.connection.getresponse()
            return Answer(answer.status, answer.read(), answer.getheaders())
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return Answer(0, repr(error).encode())

    def get(self, path):
        return self.ask("GET", path)

    def post(self, path, key, body):
        return self.ask(
            "POST",
            path,
            json.dumps(body).encode() if isinstance(body, dict) else body,
            **{"Idempotency-Key": key},
        )


def need(condition, text):
    if not condition:
        unable(text)


def together(count, work):
    """The results of work(0) to work(count - 1), each in its own thread."""
    results = [None] * count
    threads = [
        threading.Thread(target=lambda n=n: results.__setitem__(n, work(n)), daemon=True)
        for n in range(count)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results
