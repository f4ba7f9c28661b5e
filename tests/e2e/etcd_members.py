"""Places a site's etcd members, and asks them about their cluster."""

import json
import re
import ssl
import urllib.request

from conftest import PATIENCE_S, eventually

NO_SERVERS = ("--storage", 0, "--queue", 0, "--ledger", 0)


def peer_ports(site, through):
    """By name, for those that have run and vote, as one member lists them. Empty if it cannot."""
    folder = site.dir / through
    host, port = site.parts()[through]["address"].rsplit(":", 1)
    try:
        tls = ssl.create_default_context(cafile=folder / "trusted-ca.pem")
        tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=tls))
        with opener.open(f"https://{host}:{int(port) + 1}/members", timeout=PATIENCE_S) as reply:
            # It answers null until it has replayed some of its log.
            members = json.load(reply) or []
    except OSError:
        return {}
    return {one["name"]: int(one["peerURLs"][0].rsplit(":", 1)[1]) for one in members
            if "clientURLs" in one and not one.get("isLearner")}


def place_members(site, nodes, settings=""):
    """Rewrites site.toml so that etcd-N is beside the node whose number is nodes[N]."""
    text = re.sub(r', "etcd-\d+"', "", (site.dir / "site.toml").read_text())
    for member, node in enumerate(nodes):
        text = text.replace(f'"node-{node}"', f'"node-{node}", "etcd-{member}"')
    (site.dir / "edited").write_text(settings + text)
    (site.dir / "edited").rename(site.dir / "site.toml")


def await_one_cluster(site):
    """Until each member in site.toml lists just those, at their addresses there."""
    listed = {name: int(part["address"].rsplit(":", 1)[1]) + 1
              for name, part in site.parts().items() if part["kind"] == "etcd"}
    eventually(lambda: all(peer_ports(site, name) == listed for name in listed), "one cluster")


def read_etcd(site, scheme="https", with_key=True, certificates=None):
    """A read through etcd-0, which answers only once it has caught up."""
    tls = ssl.create_default_context(cafile=site.dir / "etcd-0/trusted-ca.pem")
    tls.check_hostname = False
    if with_key:
        folder = certificates or site.dir / "etcd-0"
        tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=tls))
    address = site.parts()["etcd-0"]["address"]
    return opener.open(f"{scheme}://{address}/v3/kv/range", b'{"key": "eA=="}', PATIENCE_S)
