"""On top of gateway_case.py: four machines in four racks, each with a network namespace. gateway-0
is on machine 3, and so is this script. Commands run on machine 2, which no cut touches."""
import json
import os
import subprocess
from gateway_case import (
    logs,
    WORKER,
    PYTHON,
    JOBS,
    verdict,
    token,
    state,
    start,
    say,
    primary,
    Client,
    CONTROL,
    SITE,
    case,
    need,
    perdure,
    sh,
    status,
    until,
)
import ctypes

PARTS = [
    "node-0 names-0 etcd-0 coordinator-0 queue-0 ledger-1",
    "node-1 names-1 etcd-1 coordinator-1 ledger-0",
    "node-2 names-2 etcd-2 coordinator-2",
    "node-3 gateway-0",
]
spaces, setns = [], ctypes.CDLL(None).setns


def address(n):
    return f"10.9.0.{10 + n}"


def enter(n):
    return setns(spaces[n], 0)


def at(n):
    case.site_user["preexec_fn"] = lambda: enter(n)


def on(n, *command):
    subprocess.run(command, check=True, preexec_fn=lambda: enter(n))


def machines():
    os.open("/proc/self/ns/net", os.O_RDONLY)  # It keeps the bridge once this script has moved.
    sh("ip", "link", "add", "br0", "up", "type", "bridge")
    text = 'version = 1\nkey = "key"\nshards = 16\n'
    for n, names in enumerate(PARTS):
        case.ours.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "600"]))
        need(
            until(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net")
                != os.readlink("/proc/self/ns/net")
            ),
            "no network namespace",
        )
        spaces.append(os.open(f"/proc/{holder.pid}/ns/net", os.O_RDONLY))
        sh(
            "ip",
            "link",
            "add",
            f"v{n}",
            "type",
            "veth",
            "peer",
            "name",
            "eth0",
            "netns",
            holder.pid,
        )
        sh("ip", "link", "set", f"v{n}", "master", "br0", "up")
        on(
            n,
            "sh",
            "-c",
            f"ip addr add {address(n)}/24 dev eth0 && ip link set eth0 up && ip link set lo up",
        )
        text += f'[[machine]]\nname = "machine-{n}"\nrack = "rack-{n}"\nhost = "{address(n)}"\nport = 11000\ndir = "."\nparts = {json.dumps(names.split())}\n'
    os.mkdir(SITE, 0o700)
    open(SITE + "/site.toml", "w").write(
        text + '[gateways]\ngateway-0 = { host = "127.0.0.1", port = 8080 }\n'
    )
    open(os.open(SITE + "/key", os.O_CREAT | os.O_WRONLY, 0o600), "w").write(
        os.urandom(32).hex() + "\n"
    )
    for flags in ["--no-wait"], []:
        for n in range(4):
            at(n)
            perdure("up", "--machine", f"machine-{n}", *flags, timeout=90)
    at(2)
    enter(3)
    need(
        until(lambda: not status()["problems"], 60),
        f"the site did not start: {status()['problems']}",
    )


def cut(one, other):
    """Drops every packet between those two machines."""
    for here, there in (one, other), (other, one):
        on(
            here,
            "nft",
            f"add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip saddr {address(there)} drop",
        )


def heal(*numbers):
    for n in numbers:
        on(n, "nft", "delete table ip cut")


def machine_of(node):
    return int(node.split("-")[1])
