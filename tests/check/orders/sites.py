"""The sites of traced/sites.py, with two gateways and no traces."""

import re
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path

from traced.sites import LAYOUT, NODES, SETTINGS, LoopbackSite, MachinesSite

GATEWAYS = ["gateway-0", "gateway-1"]


class LoopbackShop(LoopbackSite):
    is_replicated, tls = True, None

    def found(self) -> None:
        self.perdure("up", "--nodes", len(NODES), "--racks", len(NODES), "--storage", 2,
                     "--gateway", len(GATEWAYS), "--only", "names-0")
        described = self.site / "site.toml"
        described.write_text(re.sub(r"shards = \d+", SETTINGS, described.read_text()))
        self.up()


class ShopWorld(MachinesSite):
    """Each gateway has a machine of its own, and speaks TLS."""

    def __init__(self, out: Path, note: Callable[..., None], is_replicated: bool) -> None:
        doors = {f"door{number}": [name] for number, name in enumerate(GATEWAYS)}
        super().__init__(out, note, is_replicated, LAYOUT | doors)
        self.doors = [self.machines[name] for name in doors]
        addresses = ",".join(f"IP:{door.host}" for door in self.doors)
        subprocess.run(
            ["openssl", "req", "-x509", "-nodes", "-newkey", "ed25519", "-subj", "/CN=gateway",
             "-addext", f"subjectAltName={addresses}", "-keyout", "tls.key", "-out", "tls.crt"],
            cwd=self.site, check=True, capture_output=True)
        self.tls = ssl.create_default_context(cafile=self.site / "tls.crt")

    def describe(self) -> None:
        table = "[gateways]\n" + "".join(
            f'{name} = {{ port = 8443, certificate = "tls.crt", private_key = "tls.key" }}\n'
            for name in GATEWAYS)
        self.write_site_file(self.settings(), self.machines.values(), tables=table)
