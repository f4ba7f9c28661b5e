"""pgbench's transactions a second through a proxy, beside direct connections.

Usage: /usr/bin/python3 tools/benchmark/proxy.py [CLIENTS [SECONDS]]. PostgreSQL and a site of NODES
nodes (default: 1) are made in TMPDIR. Each client is a pgbench of its own. "Direct" ones are
durable processes with plain sockets, and "native" ones run without Perdure.
"""

import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from calls import heading, row
from scratch_site import BIN, Site, scratch_site

NODES = int(os.environ.get("NODES", 1))
LOADS = [("tpcb-like", "simple"), ("tpcb-like", "prepared"), ("select-only", "prepared"),
         ("insert", "prepared")]


def rate(site: Site, clients: int, *command: object) -> float:
    with ThreadPoolExecutor(clients) as pool:
        reports = pool.map(lambda _: site.native(*command), range(clients))
    return sum(float(re.findall(r"tps = ([0-9.]+)", report)[0]) for report in reports)


def compare(site: Site, url: str, clients: int, seconds: int) -> None:
    site.native("pgbench", "--initialize", "--scale", clients, url)
    (site.work / "insert").write_text("INSERT INTO pgbench_history (delta) VALUES (1)\n")
    run = [BIN / "perdure", "run", "--connect", "1=proxy-0", "--bundle", site.work, "--"]
    heading("Load", "Protocol", "Proxy", "Direct", "Native", "Of direct", "Of native")
    for load, protocol in LOADS:
        script = ["--file", site.work / load] if load == "insert" else ["--builtin", load]
        pgbench = ["pgbench", "--no-vacuum", *script, "--protocol", protocol, "--time", seconds]
        ours = rate(site, clients, *run, *pgbench, re.sub(r":\d+/", ":1/", url))
        direct = rate(site, clients, *run, *pgbench, url)
        native = rate(site, clients, *pgbench, url)
        row(load, protocol, ours, direct, native, f"{ours / direct:.2f}", f"{ours / native:.2f}")


def main(clients: int = 16, seconds: int = 5) -> None:
    with tempfile.TemporaryDirectory(prefix="perdure-benchmark-") as folder:
        program = BIN / "perdure-lab-database"
        subprocess.run([program, "postgres", folder, "127.0.0.1", "-c", "shared_buffers=1GB",
                        "-c", f"max_connections={2 * clients + 70}"], check=True)
        url = (Path(folder) / "url").read_text().strip()
        try:
            with scratch_site("--nodes", NODES, "--proxy", re.sub("//.*@", "//", url)) as site:
                compare(site, url, clients, seconds)
        finally:
            subprocess.run([program, "stop", folder], check=True)


main(*map(int, sys.argv[1:]))
