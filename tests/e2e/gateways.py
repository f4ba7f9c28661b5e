"""A gateway's client, which holds every answer to docs/openapi.json."""

import contextlib
import http.client
import json
import re
from typing import NamedTuple
from urllib.parse import parse_qs, urlsplit

from conftest import PATIENCE_S, ROOT

API = json.loads((ROOT / "docs" / "openapi.json").read_text())
JOBS = "/v1/queues/queue-0/jobs"
TYPES = {"object": dict, "array": list, "string": str, "integer": int}


def resolved(node):
    if "$ref" not in node:
        return node
    _, _, kind, name = node["$ref"].split("/")
    return API["components"][kind][name]


def check_value(value, schema):
    schema = resolved(schema)
    assert type(value) is TYPES[schema["type"]] and value in schema.get("enum", [value]), value
    if schema["type"] == "object":
        assert set(schema["required"]) <= set(value) <= set(schema["properties"]), value
        for name, field in value.items():
            check_value(field, schema["properties"][name])
    for item in value if schema["type"] == "array" else ():
        check_value(item, schema["items"])


def operation_for(method, path):
    for template, operations in API["paths"].items():
        pattern = re.sub(r"{\w+}", "[^/]+", template.replace("{path}", ".+"))
        if re.fullmatch(pattern, path):
            return operations.get(method.lower())
    return None


class Answer(NamedTuple):
    status: int
    body: object
    headers: object

    @property
    def refusal(self):
        return self.status, self.body["error"]


class Client:
    """`seen` gathers the operations and statuses that any client has met."""

    seen = set()

    def __init__(self, url, token, context=None):
        self.address, self.token, self.context = urlsplit(url), token, context

    def connect(self):
        host, port = self.address.hostname, self.address.port
        if self.address.scheme == "http":
            return http.client.HTTPConnection(host, port, timeout=PATIENCE_S)
        return http.client.HTTPSConnection(host, port, timeout=PATIENCE_S, context=self.context)

    def send(self, method, target, body=None, key=None):
        """Gives the connection, on which `receive` then reads the answer."""
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        if key is not None:
            headers["Idempotency-Key"] = key
        line = self.connect()
        line.asked = method, urlsplit(target), body
        line.request(method, target, json.dumps(body) if type(body) is dict else body, headers)
        return line

    def receive(self, line):
        with contextlib.closing(line):
            response = line.getresponse()
            body = response.read()
        kind = response.headers["Content-Type"]
        answer = Answer(response.status, json.loads(body) if "json" in kind else body,
                        response.headers)
        method, target, sent = line.asked
        operation = operation_for(method, target.path)
        if not operation:
            assert answer.status in (400, 401, 404, 405)
            return answer
        described = resolved(operation["responses"][str(answer.status)])
        schema = described["content"][kind]["schema"]
        if "json" in kind:
            check_value(answer.body, schema)
        for name, header in described.get("headers", {}).items():
            check_value(answer.headers[name], header["schema"])
        if answer.status < 300:
            known = {resolved(one)["name"] for one in operation["parameters"]}
            assert set(parse_qs(target.query)) <= known
            if type(sent) is dict:
                check_value(sent, operation["requestBody"]["content"]["application/json"]["schema"])
        self.seen.add((operation["operationId"], answer.status))
        return answer

    def get(self, target):
        return self.receive(self.send("GET", target))

    def post(self, target, key, body):
        return self.receive(self.send("POST", target, body, key))


def urls_of(site):
    return [part["url"] for part in site.parts().values() if part["kind"] == "gateway"]


def client_of(site, name, *options):
    """With a new token, for the first gateway."""
    return Client(urls_of(site)[0], site.run("token", "create", name, *options).stdout.strip())
