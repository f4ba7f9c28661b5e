"""/metrics on every part, as Prometheus and as strangers see it."""

import contextlib
import json
import os
import re
import socket
import ssl
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import pytest
from conftest import BUILD, PERDURE, ROOT, eventually
from hosts import Hosts
from payments import paying
from scraping import get, metrics_url, scrape

EXAMPLE = ROOT / "examples" / "prometheus"
METRIC = re.compile(r"\b(?:perdure|process)_[a-z_]+")


def status_of(url, **headers):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        get(url, **headers)
    return refusal.value.code


@contextlib.contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def test_the_rules_and_the_docs_name_what_the_parts_serve(empty_site):
    lone = empty_site.up(nodes=1, gateway=1)
    lone.run("queue", "enqueue", "jobs", "one")
    pages = [get(metrics_url(lone, name)) for name in lone.parts()]
    for page in pages:
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    families = {name for page in pages for name in re.findall(r"# TYPE (\w+)", page)}
    series = {name for page in pages for name in re.findall(r"^\w+", page, re.M)}
    # A healthy site has no sample of these two.
    series |= families & {"perdure_urgent_problem", "perdure_minor_problem"}
    rules = (EXAMPLE / "alerts.yml").read_text()
    docs = (ROOT / "docs" / "monitoring.md").read_text()
    unit_tests = (ROOT / "tests" / "metrics" / "alerts.yml").read_text()

    assert set() < set(METRIC.findall(rules)) <= series
    assert families <= set(METRIC.findall(docs)) <= families | series
    alerts = set(re.findall(r"alert: (\w+)", rules))
    assert alerts == set(re.findall(r"`(Perdure\w+)`", docs))
    assert alerts == set(re.findall(r"alertname: (\w+)", unit_tests))


def test_the_figures_follow_what_programs_do(lone):
    lone.run("run", "--detach", "--name", "idle", "--count", 3, "--checkpoint-every", 0.1,
             "--", "sleep", "inf")
    with paying(lone, 300):
        lone.run("pause", "idle-0")
    node, ledger = scrape(lone, "node-0"), scrape(lone, "ledger-0")

    states = {state: node[f'perdure_processes{{state="{state}"}}']
              for state in ("running", "resuming", "paused", "parked", "exited")}
    assert states == {"running": 2, "resuming": 0, "paused": 1, "parked": 0, "exited": 1}
    assert 300 <= node["perdure_call_answers_total"] <= node["perdure_calls_total"] <= 310
    assert node["perdure_call_answers_total"] <= ledger["perdure_server_answers_total"]
    assert node["perdure_call_seconds_count"] > 0 and node["perdure_call_seconds_sum"] > 0
    stages = [node[f'perdure_call_{place}_seconds_total{{kind="{kind}"}}']
              for place in ("node", "server") for kind in ("read", "write")]
    assert 0 < sum(stages) <= node["perdure_call_seconds_sum"] * 1.001
    assert node["perdure_shards_owned"] == node["perdure_site_shards"] == 8
    assert node["perdure_resumes_total"] == 0
    assert (ledger["perdure_server_ready"], ledger["perdure_server_incarnation"]) == (1, 1)
    assert "idle" not in get(metrics_url(lone, "node-0"))
    # A sleeper takes no checkpoints, and is not late with them.
    eventually(lambda: scrape(lone, "node-0")["perdure_checkpoint_age_max_seconds"] == 0)

    lone.run("run", "--detach", "--name", "busy", "--checkpoint-every", 3600, "--",
             "sh", "-c", "while sleep 0.2; do :; done")
    eventually(lambda: scrape(lone, "node-0")["perdure_checkpoint_age_max_seconds"] > 0.5)
    lone.run("rm", "pay-0")
    lone.run("checkpoint", "busy")
    lone.kill()
    lone.run("up")
    node = scrape(lone, "node-0")
    assert (node["perdure_resumes_total"], node['perdure_processes{state="exited"}']) == (3, 0)
    assert scrape(lone, "ledger-0")["perdure_server_incarnation"] == 2


@pytest.mark.pinned
def test_prometheus_finds_every_part_and_follows_a_server_to_its_new_port(site):
    config = site.work / "prometheus.yml"
    config.write_text((EXAMPLE / "prometheus.yml").read_text().replace("15s", "300ms")
                      .replace("10.0.0.1:11001", site.parts()["names-0"]["address"])
                      .replace("alerts.yml", str(EXAMPLE / "alerts.yml")))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"

    def query(expression):
        with contextlib.suppress(OSError):
            answer = get(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
            return {(row["metric"]["instance"], row["metric"]["kind"], row["metric"].get("rack"))
                    for row in json.loads(answer)["data"]["result"]}

    parts = {(name, part["kind"], part["rack"]) for name, part in site.parts().items()
             if part["kind"] != "etcd"}
    ledger = {part for part in parts if part[0] == "ledger-0"}
    with running(BUILD / "bin" / "docks-server", "--name", "docks-0", env=site.env), \
            running("prometheus", f"--config.file={config}", f"--web.listen-address={address}",
                    f"--storage.tsdb.path={site.work / 'data'}"):
        eventually(lambda: query("up == 1") == parts | {("docks-0", "docks", None)}, "every part")
        site.kill("ledger-0")
        eventually(lambda: query("up == 0") == ledger)
        site.run("up")
        eventually(lambda: query("perdure_server_incarnation == 2") == ledger)


def test_etcd_has_its_own_behind_its_certificates(site):
    folder = site.dir / "etcd-0"

    def read():
        with contextlib.suppress(OSError):
            tls = ssl.create_default_context(cafile=folder / "trusted-ca.pem")
            tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")
            return get(f"https://{site.parts()['etcd-0']['address']}/metrics",
                       urllib.request.HTTPSHandler(context=tls))

    assert "etcd_server_has_leader" in eventually(read)


def test_a_part_refuses_another_host_name_and_another_parts_scrape(lone):
    url = metrics_url(lone, "queue-0")

    assert "perdure_server_ready 1" in get(f"{url}?part=queue-0", Host="localhost")
    assert status_of(url, Host="rebound.example") == 403
    assert status_of(f"{url}?part=ledger-0") == 404
    assert status_of(f"{url}/targets") == 404


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_another_machine_gets_nothing_until_site_toml_lists_it(tmp_path):
    with Hosts(tmp_path, 3) as hosts:
        here, listed, stranger = hosts.addresses
        file = tmp_path / "site.toml"
        described = (f'version = 1\n[[machine]]\nname = "m"\nrack = "r"\nhost = "{here}"\n'
                     'port = 11000\nparts = ["node-0", "names-0", "coordinator-0"]\n')
        file.write_text(described)

        def read_from(host):
            curl = ("curl", "-si", "--noproxy", "*", f"http://{here}:11001/metrics")
            return subprocess.run(hosts.on(host, *curl), capture_output=True, text=True).stdout

        with running(*hosts.on(here, PERDURE, "names", "--site", file),
                     stderr=subprocess.PIPE, text=True) as names:
            eventually(lambda: "perdure_build_info" in read_from(here))
            assert read_from(listed) == read_from(stranger) == ""

            file.write_text(f'metrics_from = ["{listed}"]\n{described}')
            assert "perdure_build_info" in read_from(listed)
            assert read_from(stranger) == ""

            file.write_text(described)
            assert read_from(listed) == ""
            names.kill()
            assert names.stderr.read().count(f'metrics_from = ["{listed}"]') == 1
