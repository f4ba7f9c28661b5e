"""Machines and databases that come back under their host names, at other addresses."""

import itertools
import os
import re
import shutil
import subprocess

import pytest
from conftest import BUILD, PATIENCE_S, PERDURE, eventually
from databases import Database

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


class Hosts:
    """The /etc/hosts that a site's commands and parts see. Every address is a loopback one."""

    def __init__(self, site, *names):
        self.file = site.work / "hosts"
        # Of this test's own, so that any port is free there.
        self.block = f"127.{os.getpid() % 200 + 30}.{os.getpid() // 200 % 250}"
        self.numbers = itertools.count(1)
        self.addresses = {"localhost": "127.0.0.1"}
        for name in names:
            self.move(name)
        site.command = ["unshare", "--mount", "sh", "-c",
                        'mount --bind "$0" /etc/hosts && exec "$@"', self.file, PERDURE]

    def move(self, name):
        self.addresses[name] = f"{self.block}.{next(self.numbers)}"
        self.file.write_text("".join(f"{ip} {host}\n" for host, ip in self.addresses.items()))
        return self.addresses[name]


def test_a_site_carries_on_while_each_machine_moves(site):
    site.run("down")
    numbers = itertools.count()
    text = re.sub(r'(?m)^host = .*', lambda _: f'host = "m{next(numbers)}"',
                  (site.dir / "site.toml").read_text())
    shutil.rmtree(site.dir)
    site.dir.mkdir()
    (site.dir / "site.toml").write_text(text)
    hosts = Hosts(site, "m0", "m1", "m2", "m3")
    site.run("up")
    site.run("run", "--detach", "--name", "w", "--count", 8, "--mount", "/d=storage-0", "--",
             "bash", "-c", "while :; do echo x >/d/$PERDURE_INDEX; echo wrote; sleep 0.2; done")

    for number in range(3):
        site.run("down", "--machine", f"machine-{number}")
        hosts.move(f"m{number}")
        site.run("up", "--machine", f"machine-{number}")
    # The parts that never restarted must now find all others: for a quorum, names and etcd.
    site.run("down", "--only", "storage-0")
    site.run("up")
    site.run("drain", "machine-0")
    site.run("undrain", "machine-0")

    for name in site.processes():
        site.wait_for_lines(name, site.run("logs", name).stdout.count("\n") + 2)


@pytest.mark.parametrize("kind, host_option, port_option, write", [
    ("redis", "--bind", "--port", "queue enqueue jobs"), ("postgres", "-h", "-p", "ledger open")])
def test_a_server_follows_its_database(empty_site, request, tmp_path, kind, host_option,
                                       port_option, write):
    site, hosts, database = empty_site, Hosts(empty_site), Database(kind, tmp_path / kind)
    request.addfinalizer(lambda: database.order("stop"))

    def start(*options):
        """It listens only where `localhost` has moved to. That name needs no TLS."""
        subprocess.run([BUILD / "bin/perdure-lab-database", kind, database.folder, "127.0.0.1",
                        host_option, hosts.move("localhost"), *options], check=True,
                       timeout=PATIENCE_S)

    start()
    address, port = database.address.split(":")
    site.run("up", f"--{kind}", database.url.replace(address, "localhost"))
    site.run(*write.split(), "before")

    database.order("kill")
    start(port_option, port)

    eventually(lambda: site.run(*write.split(), "after", check=False).returncode == 0, "a write")
