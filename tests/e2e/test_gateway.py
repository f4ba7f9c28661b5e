"""A gateway, as an outside system sees it."""

import collections
import http.client
import itertools
import json
import os
import re
import select
import shutil
import socket
import ssl
import subprocess
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import PATIENCE_S, eventually
from gateways import API, JOBS, Client, client_of, urls_of
from health import pairs
from payments import open_accounts
from python_programs import start_python
from site_files import edit, files_with
from site_state import is_in_order, serving, shards

TRANSFERS = "/v1/ledgers/ledger-0/transfers"
ON_JOBS = ["--grant", "queue-0:queue=jobs"]
PAYING = ["--grant", "ledger-0:account=customer", "--grant", "ledger-0:payee=carrier"]
PAYMENT = {"from": "customer", "to": "carrier", "cents": 5, "memo": "tour é"}

# Its transfer has no key, so a job that was queued twice would be paid twice.
WORKER = """
import perdure
jobs, ledger = perdure.Queue.open("queue-0", "jobs"), perdure.Ledger.open("ledger-0")
while True:
    job = jobs.take()
    if job.body == b"bad":
        job.set_aside("no route")
    elif job.body == b"M\\xfcller":
        job.set_aside(job.body)
    elif job.body == b"binary":
        job.ack(b"\\xff\\0")
    else:
        job.ack(f"entry {ledger.transfer('customer', 'carrier', 1, job.body).entry}")
"""


@pytest.fixture
def site(empty_site):
    return empty_site.up(nodes=1, gateway=1)


def start_workers(site, count=1):
    (site.work / "worker.py").write_text(WORKER)
    start_python(site, "work", site.work / "worker.py", "--count", count)


def waits_at(site):
    address = site.parts()["gateway-0"]["address"]
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        return float(re.search(rb"(?m)^perdure_gateway_waits (\S+)", page.read())[1])


def test_every_operation_of_the_openapi_file(site):
    open_accounts(site).run("storage", "put", "-", "plan.sol", input="Route #1")
    shop = client_of(site, "shop", *ON_JOBS, *PAYING, "--grant", "storage-0")
    Client.seen.clear()

    first = shop.post(f"{JOBS}/jobs", "order/1", b"north")
    repeat = shop.post(f"{JOBS}/jobs", '"order/1"', b"north")
    batch = shop.post(f"{JOBS}/batches", "night", {"jobs": ["bad", "binary"]})
    assert first[:2] == repeat[:2] == (201, {"id": 1, "count": 1})
    assert [one.headers["Idempotent-Replayed"] for one in (first, repeat)] == ["false", "true"]
    assert batch.body == {"id": 2, "count": 2}
    assert shop.post(f"{JOBS}/jobs", "order/1", b"south").refusal == (422, "key_reused")
    assert shop.post(f"{JOBS}/batches", "night", {"jobs": ["bad"]}).refusal == (422, "key_reused")
    assert shop.get(JOBS).body == {"waiting": 3, "taken": 0, "set_aside": 0}
    assert shop.get(f"{JOBS}/jobs/order%2F1?wait=1s").body["state"] == "waiting"

    waiting = shop.send("GET", f"{JOBS}/jobs/order%2F1?wait=60")
    eventually(lambda: waits_at(site) == 1)
    start_workers(site)
    assert shop.receive(waiting).body == {
        "id": 1, "state": "done", "count": 1, "unfinished": 0, "result": "entry 1"}
    assert shop.get(f"{JOBS}/jobs/night?wait=60").body["reason"] == "no route"
    assert shop.get(f"{JOBS}/jobs/night?index=1&wait=60").body["result_hex"] == "ff00"
    assert site.run("queue", "result", "jobs", "order/1", "--client", "shop").stdout == "entry 1"

    paid = [shop.post(TRANSFERS, "invoice", PAYMENT) for _ in range(2)]
    assert [(one.status, one.body) for one in paid] == [(201, {"entry": 2})] * 2
    for change in ({"cents": 6}, {"memo": "other"}):
        assert shop.post(TRANSFERS, "invoice", PAYMENT | change).refusal == (422, "key_reused")
    assert shop.post(TRANSFERS, "huge", PAYMENT | {"cents": 2**62}).refusal == (409, "overdraft")
    assert shop.get("/v1/ledgers/ledger-0/accounts/customer").body == {"cents": 10**15 - 6}
    piece = shop.get("/v1/files/storage-0/plan.sol?offset=6&length=1")
    assert (piece.body, piece.headers["File-Size"]) == (b"#", "8")

    assert {name for name, status in Client.seen if status < 300} == {
        operation["operationId"] for path in API["paths"].values() for operation in path.values()}


def test_nothing_is_served_without_a_good_token(site):
    shop = client_of(site, "shop", *ON_JOBS)
    old = client_of(site, "old", *ON_JOBS, "--expires", "0")
    for token in (None, "perdure_" + "0" * 64, shop.token[:-1], old.token):
        stranger = Client(urls_of(site)[0], token)
        for target in (JOBS, "/", "/metrics"):
            assert stranger.get(target).refusal == (401, "unauthorized")
        assert stranger.post(f"{JOBS}/jobs", "k", bytes(1 << 20)).status == 401
    assert shop.get(JOBS).body["waiting"] == 0
    listed = site.json("token", "list")["tokens"]
    assert [(one["name"], one["expired"]) for one in listed] == [("shop", False), ("old", True)]
    assert "already" in site.refusal("token", "create", "shop", *ON_JOBS)
    assert "SERVER:RIGHT=NAME" in site.refusal("token", "create", "new", "--grant", "a:b")
    assert not files_with(site, shop.token[-32:])

    shop.post(f"{JOBS}/jobs", "k", b"north")
    waiting = shop.send("GET", f"{JOBS}/jobs/k?wait=60")
    eventually(lambda: waits_at(site) == 1)
    site.run("token", "revoke", "shop")
    assert shop.get(JOBS).status == 401
    site.run("queue", "dequeue", "jobs")
    assert shop.receive(waiting).status == 401
    assert "no token is named" in site.refusal("token", "revoke", "shop")


def status_for(client):
    """Once the gateway has read the tokens, and reached the server."""
    return eventually(lambda: (status := client.get(JOBS).status) != 503 and status)


@pytest.mark.parametrize("is_emptied", [True, False], ids=["emptied", "rolled back"])
def test_tokens_stay_as_they_were_whatever_becomes_of_etcd(empty_site, is_emptied):
    site = empty_site.up(nodes=4, gateway=1)
    members = [name for name in site.parts() if name.startswith("etcd")]
    old = client_of(site, "old", *ON_JOBS)
    site.run("down", "--only", *members)
    for name in members:
        shutil.copytree(site.dir / name, site.work / name)
    site.run("up")
    shop = client_of(site, "shop", *ON_JOBS)
    site.run("token", "revoke", "old")

    site.kill()
    for name in members:
        shutil.rmtree(site.dir / name)
        if not is_emptied:
            (site.work / name).rename(site.dir / name)
    site.run("up")

    assert (status_for(shop), status_for(old)) == (200, 401)


def test_commands_at_once_each_get_their_token_and_a_backup_has_them(empty_site, make_site):
    site = empty_site.up(nodes=3, gateway=1)
    names = [f"shop-{number}" for number in range(8)]
    with ThreadPoolExecutor(len(names)) as pool:
        clients = list(pool.map(lambda name: client_of(site, name, *ON_JOBS), names))
    assert [status_for(client) for client in clients] == [200] * len(names)

    site.run("backup", site.work / "backup")
    restored = make_site()
    restored.run("restore", site.work / "backup")

    assert sorted(one["name"] for one in restored.up().json("token", "list")["tokens"]) == names


def answer_once_read(client):
    """Once the gateway has read the tokens, and reached the server."""
    def look():
        answer = client.get(JOBS)
        return (answer.status != 503 or "token confirm" in answer.body["message"]) and answer.status
    return eventually(look)


def test_after_a_restore_no_token_works_until_it_is_confirmed(empty_site, make_site):
    site = empty_site.up(nodes=3, gateway=1)
    tokens = [client_of(site, name, *ON_JOBS).token for name in ("good", "leaked")]
    site.run("backup", site.work / "backup")
    site.run("token", "revoke", "leaked")
    site.run("down")
    restored = make_site()
    restored.run("restore", site.work / "backup")
    restored.up()
    good, leaked = (Client(urls_of(restored)[0], token) for token in tokens)
    new = client_of(restored, "new", *ON_JOBS)

    assert [answer_once_read(client) for client in (good, leaked, new)] == [503, 503, 200]
    assert [one["in_doubt"] for one in restored.json("token", "list")["tokens"]] == [
        True, True, False]
    assert "no token is named" in restored.refusal("token", "confirm", "good", "other")
    restored.run("token", "confirm", "good")
    restored.kill()
    restored.run("up")
    assert [answer_once_read(client) for client in (good, leaked, new)] == [200, 503, 200]


def test_nor_after_an_accepted_loss(empty_site):
    site = empty_site.up(nodes=3, gateway=1)
    leaked = client_of(site, "leaked", *ON_JOBS)
    eventually(lambda: is_in_order(site, members=3))
    site.run("down", "--only", "node-0")
    site.run("token", "revoke", "leaked")
    site.kill("node-1", "node-2")
    site.run("up", "--only", "node-0", "--no-wait")

    eventually(lambda: site.run("shard", "accept-loss", "--yes", check=False).returncode == 0)

    assert [one["in_doubt"] for one in site.json("token", "list")["tokens"]] == [True]
    eventually(lambda: "token confirm" in leaked.get(JOBS).body["message"])


def test_a_running_gateway_follows_the_tokens_to_a_node_that_was_added(empty_site):
    site = empty_site
    site.run("up", "--nodes", 2, "--gateway", 1, "--only", "names-0")
    site.run("down")
    edit(site, '["node-1", ', "[ ")
    gateway = site.up().parts()["gateway-0"]["pid"]
    edit(site, "= [ ", '= ["node-1", ')
    site.run("up")
    eventually(lambda: all(len(shard["members"]) == 2 and shard["state"] == "ok"
                           for shard in shards(site)))

    site.run("node", "retire", "node-0", "--yes")

    assert status_for(client_of(site, "shop", *ON_JOBS)) == 200
    assert site.parts()["gateway-0"]["pid"] == gateway


def test_a_token_has_only_its_grants_and_its_own_keys(site):
    open_accounts(site).run("ledger", "open", "rival", 100)
    for folder in ("plans", "plans-secret"):
        site.run("storage", "mkdir", folder)
        site.run("storage", "put", "-", f"{folder}/a", input=folder)
    site.run("run", "--mount", "/data=storage-0", "--", "ln", "-s", "../plans-secret",
             "/data/plans/link")
    shop = client_of(site, "shop", *ON_JOBS, *PAYING, "--read", "storage-0:/plans")
    rival = client_of(site, "rival", *ON_JOBS, "--grant", "ledger-0:account=rival", "--grant",
                      "ledger-0:payee=*", "--grant", "*:queue=jobs")
    heir = client_of(site, "heir", *ON_JOBS, "--client", "shop")

    shop.post(f"{JOBS}/jobs", "k", b"north")
    assert rival.get(f"{JOBS}/jobs/k").status == 404
    assert rival.post(f"{JOBS}/jobs", "k", b"south").body["id"] == 2
    assert heir.post(f"{JOBS}/jobs", "k", b"north").body["id"] == 1
    assert rival.post(TRANSFERS, "k", PAYMENT | {"from": "rival"}).status == 201
    assert shop.post(TRANSFERS, "k", PAYMENT).headers["Idempotent-Replayed"] == "false"

    assert rival.post(TRANSFERS, "other", PAYMENT).status == 403
    assert shop.post(TRANSFERS, "other", PAYMENT | {"to": "rival"}).status == 403
    assert shop.post("/v1/queues/queue-0/other/jobs", "k", b"").status == 403
    assert rival.get("/v1/files/storage-0/plans/a").status == 403
    assert rival.get("/v1/queues/storage-0/jobs").status == 404
    assert rival.get("/v1/queues/queue-9/jobs").status == 404
    assert shop.get("/v1/files/storage-0/plans/a").body == b"plans"
    for target, status in {
            "queues/queue-0/jobs%00x": 403, "queues/queue-0/other/jobs/k": 403,
            "ledgers/ledger-0/accounts/carrier": 403, "files/storage-0/plans-secret/a": 403,
            "files/storage-0/plans/../plans-secret/a": 400, "files/storage-0/plans/link/a": 404,
            "files/storage-0/plans/%2e%2e/plans-secret/a": 400, "files/storage-0/plans/b": 404,
            "files/storage-0/plans/..%2Fplans-secret%2Fa": 400}.items():
        assert shop.get(f"/v1/{target}").status == status, target


def test_what_passes_a_limit_is_refused_and_adds_nothing(site):
    shop = client_of(site, "shop", *ON_JOBS, *PAYING, "--grant", "storage-0")
    for key in (None, "", "a b", "k" * 129):
        assert shop.post(f"{JOBS}/jobs", key, b"").status == 400
    assert shop.post(f"{JOBS}/jobs", "k" * 9000, b"").status == 431
    assert shop.post(f"{JOBS}/jobs", "k", bytes((1 << 20) + 1)).status == 413
    assert shop.post(f"{JOBS}/jobs", "k", iter([bytes(1 << 20), b"x"])).status == 413
    for jobs in ([""] * 1001, ["x" * 2000] * 1000):
        assert shop.post(f"{JOBS}/batches", "k", {"jobs": jobs}).status == 413
    for body in (b"", b"[]", b"7", b"{}", b'{"jobs": []}', b'{"jobs": [1]}', b'{"job": ["a"]}',
                 b'{"jobs": ["a"], "jobs": ["b"]}', b'{"jobs": ' + b"[" * 1000000, b"\xff"):
        assert shop.post(f"{JOBS}/batches", "k", body).status == 400, body
    for cents in (0, -1, 1.5, "1", 2**63, None):
        assert shop.post(TRANSFERS, "k", PAYMENT | {"cents": cents}).status == 400
    for query in ("wait=61", "wait=-1", "wait=soon", "index=1000", "wiat=1"):
        assert shop.get(f"{JOBS}/jobs/k?{query}").status == 400
    assert shop.get(f"{JOBS}/jobs").status == 405
    assert shop.get(JOBS).body["waiting"] == 0
    assert shop.post(f"{JOBS}/jobs", "k", iter([bytes(1 << 19)] * 2)).status == 201

    large = bytes(range(256)) * (1 << 16) + b"end"
    (site.work / "large").write_bytes(large)
    site.run("storage", "put", "large")
    assert shop.get("/v1/files/storage-0/large").status == 413
    assert shop.get("/v1/files/storage-0/large?offset=3").body == large[3:]

    site.run("queue", "keep", "jobs", "--space-mib", 1)
    answers = [shop.post(f"{JOBS}/batches", str(key), {"jobs": [""] * 1000}) for key in range(33)]
    assert answers[0].status == 201 and answers[-1].refusal == (507, "keys_full")
    slow = client_of(site, "slow", *ON_JOBS, "--rate", 1)
    assert eventually(lambda: slow.get(JOBS).headers["Retry-After"])
    assert shop.get(JOBS).status == 200


@pytest.mark.parametrize("coding", ["identity", "gzip, chunked", "chunked, gzip"])
def test_a_body_in_an_unknown_coding_is_neither_a_job_nor_the_next_request(site, coding):
    shop = client_of(site, "shop", *ON_JOBS)
    with socket.create_connection((shop.address.hostname, shop.address.port)) as line:
        line.sendall(f"POST {JOBS}/jobs HTTP/1.1\r\nAuthorization: Bearer {shop.token}\r\n"
                     f"Idempotency-Key: k\r\nTransfer-Encoding: {coding}\r\n\r\n"
                     "2\r\nhi\r\n0\r\n\r\n".encode())
        line.shutdown(socket.SHUT_WR)
        received = line.makefile().read()

    assert re.findall(r"HTTP/1.1 (\d+)", received) == ["400"]
    assert shop.get(JOBS).body["waiting"] == 0


def chunked_post(shop, target, header, chunks):
    """Gives the connection, with all of `chunks` sent."""
    line = socket.create_connection((shop.address.hostname, shop.address.port), PATIENCE_S)
    line.sendall(f"POST {target} HTTP/1.1\r\nAuthorization: Bearer {shop.token}\r\n{header}"
                 f"Transfer-Encoding: chunked\r\n\r\n{chunks}".encode())
    return line


def status_on(line):
    with line:
        return int(line.makefile().readline().split()[1])


def test_a_trailer_is_no_header_and_a_zero_byte_ends_no_json(site):
    shop = client_of(site, "shop", *ON_JOBS)
    late = chunked_post(shop, f"{JOBS}/jobs", "", "2\r\nhi\r\n0\r\nIdempotency-Key: k\r\n\r\n")

    assert status_on(late) == 400
    assert shop.post(f"{JOBS}/batches", "k", b'{"jobs":["a"]}\0{"jobs":["b"]}').status == 400
    assert shop.get(JOBS + "?").body["waiting"] == 0


def test_a_chunked_body_counts_for_what_has_arrived(site):
    shop = client_of(site, "shop", *ON_JOBS)
    lines = [chunked_post(shop, f"{JOBS}/batches", f"Idempotency-Key: k{number}\r\n",
                          'e\r\n{"jobs":["a"]}\r\n') for number in range(50)]
    assert shop.get(JOBS).status == 200
    for line in lines:
        line.sendall(b"0\r\n\r\n")
    assert [status_on(line) for line in lines] == [201] * 50

    # These never end, and total more than a token's 128 MiB.
    large = [chunked_post(shop, f"{JOBS}/batches", "Idempotency-Key: k\r\n",
                          f"400000\r\n{' ' * (4 << 20)}\r\n") for _ in range(33)]
    assert status_on(select.select(large, [], [], PATIENCE_S)[0][0]) == 429
    for line in large:
        line.close()


def test_a_reason_that_is_not_text_is_given_in_hex_too(site):
    shop = client_of(site, "shop", *ON_JOBS)
    start_workers(site)
    shop.post(f"{JOBS}/jobs", "k", b"M\xfcller")

    job = eventually(lambda: "reason" in (job := shop.get(f"{JOBS}/jobs/k").body) and job)
    [listed] = site.json("queue", "list", "jobs")["messages"]
    assert job["reason_hex"] == listed["reason_hex"] == b"M\xfcller".hex()


def test_it_needs_no_name_service_to_find_a_failover(empty_site):
    site = empty_site.up(nodes=4, gateway=1)
    shop = client_of(site, "shop", *ON_JOBS)
    eventually(lambda: shop.post(f"{JOBS}/jobs", "first", b"north").status == 201)

    primary = serving(site, "queue-0")["replicated"]["node"]
    site.kill(primary, *(name for name in site.parts() if name.startswith("names")))

    eventually(lambda: shop.post(f"{JOBS}/jobs", "second", b"south").status == 201)


def test_json_is_refused_before_it_swells_in_memory(site):
    def peak_mib():
        status = Path(f"/proc/{site.parts()['gateway-0']['pid']}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10

    shop = client_of(site, "shop", *ON_JOBS)
    spaced = json.dumps({"jobs": ["a"] * 1000}, indent="\t").replace("\n", "\r\n")
    assert shop.post(f"{JOBS}/batches", "spaced", spaced).status == 201
    before = peak_mib()

    for filling in (b"0," * 2_000_000, b'"",' * 1_300_000, b"\n" * 4_000_000):
        assert shop.post(f"{JOBS}/batches", "k", b'{"jobs": [' + filling + b"x]}").status == 413
    assert peak_mib() - before < 48


def test_the_longest_memo_may_be_all_escapes(site):
    shop = client_of(open_accounts(site), "shop", *PAYING)
    longest = PAYMENT | {"memo": "\1" * (64 << 10)}

    assert [shop.post(TRANSFERS, "k", longest).body for _ in range(2)] == [{"entry": 1}] * 2
    assert shop.post(TRANSFERS, "other", PAYMENT | {"memo": "x" * 65_537}).status == 413


def test_a_job_that_an_operator_dequeues_is_not_called_done(site):
    shop = client_of(site, "shop", *ON_JOBS)
    shop.post(f"{JOBS}/jobs", "k", b"north")

    site.run("queue", "dequeue", "jobs")

    assert shop.get(f"{JOBS}/jobs/k").body["state"] == "dequeued"


def test_requests_may_follow_each_other_and_one_that_hangs_up_waits_no_more(site):
    shop = client_of(site, "shop", *ON_JOBS)
    head = f"HTTP/1.1\r\nHost: x\r\nAuthorization: bearer {shop.token}\r\n"
    with socket.create_connection((shop.address.hostname, shop.address.port)) as line:
        line.sendall(f"POST {JOBS}/jobs {head}Idempotency-Key: k\r\nContent-Length: 2\r\n"
                     "Expect: 100-continue\r\n\r\n".encode())
        assert line.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        line.sendall(f"hiGET {JOBS} {head}\r\nGET {JOBS}/jobs/k?wait=60 {head}\r\n".encode())
        eventually(lambda: waits_at(site) == 1)
        line.shutdown(socket.SHUT_WR)
        received = line.makefile().read()

    assert re.findall(r"HTTP/1.1 (\d+)", received) == ["201", "200", "200"]
    assert '"state":"waiting"' in received and waits_at(site) == 0


def test_a_server_that_is_down_is_named_and_then_served_again(site):
    shop = client_of(site, "shop", *ON_JOBS)
    shop.post(f"{JOBS}/jobs", "first", b"north")
    site.kill("queue-0")

    refused = shop.post(f"{JOBS}/jobs", "second", b"south")
    site.run("up")

    assert refused.refusal == (503, "unavailable") and "queue-0" in refused.body["message"]
    assert shop.post(f"{JOBS}/jobs", "second", b"south").body["id"] == 2
    site.kill("gateway-0")
    assert ("gateway-down", "gateway-0") in pairs(site.json("status")["problems"])


def test_it_follows_a_rebind_and_stops_cleanly_while_a_client_waits(site):
    shop = client_of(site, "shop", *ON_JOBS)
    shop.post(f"{JOBS}/jobs", "k", b"north")
    site.run("down", "--only", "queue-0")
    site.run("server", "rebind", "queue-0", "--yes")
    site.run("up")

    eventually(lambda: shop.post(f"{JOBS}/jobs", "k", b"north").body == {"id": 1, "count": 1})
    waiting = shop.send("GET", f"{JOBS}/jobs/k?wait=60")
    eventually(lambda: waits_at(site) == 1)
    site.run("down", "--only", "gateway-0")

    with pytest.raises(ConnectionError):
        shop.receive(waiting)
    assert site.parts()["gateway-0"]["ending"] is None


def test_a_host_folder_does_not_give_away_the_sites_key(site):
    reader = client_of(site, "reader", "--grant", "storage-1")
    file = site.dir / "site.toml"
    file.write_text(file.read_text().replace('"storage-0"', '"storage-0", "storage-1"')
                    + f'[roots]\nstorage-1 = "{site.dir.parent}"\n')
    (site.work / "plan").write_text("open to all")
    os.mkfifo(site.work / "pipe")
    site.run("up")

    assert reader.get(f"/v1/files/storage-1/{site.work.name}/plan").body == b"open to all"
    assert reader.get(f"/v1/files/storage-1/{site.work.name}/pipe").refusal == (404, "not_found")
    for path in ("key", "control/shards.item", "node-0/store/log-0-0", "queue-0/server.db"):
        assert (site.dir / path).exists()
        assert reader.get(f"/v1/files/storage-1/site/{path}").status in (403, 404)


def test_beyond_loopback_it_needs_a_certificate_which_can_be_renewed(site):
    def certify(folder=site.dir):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=x",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "tls.key", "-out",
                        "tls.crt"], cwd=folder, check=True, capture_output=True)
        return ssl.create_default_context(cafile=folder / "tls.crt")

    def is_served(client):
        try:
            return client.get(JOBS).status == 200
        except (OSError, http.client.HTTPException):
            return False

    plain = client_of(site, "shop", *ON_JOBS, "--grant", "storage-0")
    site.kill("gateway-0")
    file = site.dir / "site.toml"
    text = file.read_text()
    file.write_text(text.replace('{ host = "127.0.0.1"', '{ host = "0.0.0.0"'))
    assert "clear text" in site.refusal("up")
    file.write_text(text.replace("{ ", '{ certificate = "tls.crt", private_key = "tls.key", '))
    assert "cannot use" in site.refusal("up")
    trust = certify()
    site.run("up")

    shop = Client(urls_of(site)[0], plain.token, trust)
    assert shop.post(f"{JOBS}/jobs", "k", bytes(1 << 20)).status == 201
    site.run("storage", "put", "-", "large", input="x" * (5 << 20))
    assert shop.get("/v1/files/storage-0/large").body == b"x" * (5 << 20)
    assert not is_served(plain)
    shop.context = certify()
    eventually(lambda: is_served(shop), "the new certificate")

    # As when a file is mended by chmod, its time does not show that it has become usable.
    (site.dir / "tls.key").write_text("half written")
    times = {name: (site.dir / name).stat().st_mtime_ns for name in ("tls.key", "tls.crt")}
    warnings = (site.dir / "gateway-0" / "log").read_text
    eventually(lambda: "the one before stays in use" in warnings())
    assert is_served(shop)
    shop.context = certify(site.work)
    for name, time in times.items():
        os.utime(site.work / name, ns=(time, time))
        (site.work / name).rename(site.dir / name)
    eventually(lambda: is_served(shop), "the mended certificate")


def test_clients_retry_through_two_gateways_and_each_job_is_done_and_paid_once(empty_site):
    site = open_accounts(empty_site.up(nodes=4, gateway=2))
    site.run("ledger", "open", "tips")
    token = client_of(site, "shop", *ON_JOBS, "--grant", "ledger-0:account=*").token
    doors = [Client(url, token) for url in urls_of(site)]
    start_workers(site, 2)
    results, tips, retries, is_over = {}, {}, collections.Counter(), threading.Event()

    def ask(door, request):
        """Through that gateway, and then through each in turn, until one has an answer."""
        turns = itertools.count(door)

        def attempt():
            try:
                answer = request(doors[next(turns) % 2])
                if answer.status != 503:
                    return answer
            except (OSError, http.client.HTTPException):
                pass
            retries[door] += 1
        answer = eventually(attempt, "an answer")
        assert answer.status < 300, answer
        return answer.body

    def repeated(target, key, body):
        """As if the first answer had been lost."""
        first, second = (ask(door, lambda one: one.post(target, key, body)) for door in (0, 1))
        assert first == second
        return first

    def order(client):
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
            key = f"{client}-{number}"
            bodies = [f"{key}-{index}" for index in range(1 + number % 3)]
            added = (repeated(f"{JOBS}/batches", key, {"jobs": bodies}) if len(bodies) > 1
                     else repeated(f"{JOBS}/jobs", key, bodies[0]))
            tips[key] = repeated(TRANSFERS, key, PAYMENT | {"to": "tips", "memo": key})["entry"]
            for index, body in enumerate(bodies):
                target = f"{JOBS}/jobs/{key}?index={index}&wait=5"
                while (job := ask(index, lambda one: one.get(target)))["state"] != "done":
                    assert job["state"] in ("waiting", "taken")
                assert job["id"] == added["id"] + index
                results[body] = job["result"]

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(order, client) for client in range(6)]

        def let_them_work():
            wanted = len(results) + 20
            eventually(lambda: len(results) >= wanted or any(one.done() for one in clients))

        try:
            for fault in (lambda: ["gateway-0"],
                          lambda: [site.parts()["queue-0"]["replicated"]["node"], "gateway-1"],
                          lambda: [site.parts()["ledger-0"]["replicated"]["node"]], list):
                let_them_work()
                site.kill(*(victims := fault()))
                if victims:
                    let_them_work()
                site.run("up")
            let_them_work()
        finally:
            is_over.set()
    for one in clients:
        one.result()

    assert retries[0] and retries[1]
    assert site.json("queue", "length", "jobs") == {"waiting": 0, "taken": 0}
    entries = [one for one in json.loads(site.run("ledger", "entries", "--json").stdout)["entries"]
               if one["from"]]
    assert sorted((one["memo"], f"entry {one['id']}") for one in entries
                  if one["to"] == "carrier") == sorted(results.items())
    assert sorted((one["memo"], one["id"]) for one in entries
                  if one["to"] == "tips") == sorted(tips.items())
