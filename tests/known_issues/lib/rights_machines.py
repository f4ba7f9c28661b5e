"""On top of rights_case.py: machines with a network namespace, a folder, a site.toml and a key
file each."""
import ctypes
import os
import sys

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare",
        ["unshare", "-mn", "--propagation", "private", sys.executable, *sys.argv],
        {**os.environ, "IN_NS": "1"},
    )

import atexit
import glob
import json
import subprocess
from rights_case import (
    CONTROL,
    UID,
    launch,
    main,
    need,
    ours,
    perdure,
    said,
    shell,
    until,
    use,
    verdict,
)
import case

setns, users = ctypes.CDLL(None).setns, []


def ip(text, *before):
    subprocess.run(
        [*before, "ip", "-batch", "-"], input=text.replace("; ", "\n"), text=True, check=True
    )


def add_machine(n):
    ours.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "3600"]))
    space = f"/proc/{holder.pid}/ns/net"
    need(
        until(lambda: os.readlink(space) != os.readlink("/proc/self/ns/net")),
        "no network namespace",
    )
    ip(f"link add v{n} type veth peer name eth0 netns {holder.pid}; link set v{n} master br0 up")
    ip(
        f"addr add 10.9.0.{10 + n}/24 dev eth0; link set eth0 up; link set lo up",
        "nsenter",
        "--net=" + space,
    )

    def enter():
        assert setns(os.open(space, os.O_RDONLY), 0) == 0
        os.setgroups([])
        os.setgid(UID)
        os.setuid(UID)

    users.append(dict(preexec_fn=enter))


def at(n):
    """Later commands are given on this machine."""
    use(f"/mnt/m{n}", users[n])


def on(n, *args, **more):
    at(n)
    return perdure(*args, **more)


def machines(*parts_of, rest=""):
    ip("link add br0 type bridge; link set br0 up")
    text = 'version = 1\nkey = "key"\nshards = 16\n'
    for n, names in enumerate(parts_of):
        add_machine(n)
        text += (
            f'[[machine]]\nname = "machine-{n}"\nrack = "rack-{n}"\nhost = "10.9.0.{10 + n}"\nport'
            f' = 11000\ndir = "."\nparts = {json.dumps(names.split())}\n'
        )
    key = os.urandom(32).hex()
    for n in range(len(parts_of)):
        shell(
            f"umask 077; mkdir m{n}; echo {key} > m{n}/key; cat > m{n}/site.toml"
            f" <<'END'\n{text}{rest}\nEND"
        )
    for flags in ["--no-wait"], []:
        for n in range(len(parts_of)):
            on(n, "up", "--machine", f"machine-{n}", *flags)
    need(
        until(
            lambda: "no account is named" in on(0, "ledger", "balance", "none", check=False).stderr,
            90,
        ),
        "the ledger did not start",
    )


def copy_key(source, *targets):
    for n in targets:
        shell(f"cp m{source}/key m{n}/key")


def postgres():
    """A PostgreSQL that every machine reaches. Its role `books` has the password stand-in-password. Gives its URL, without that."""
    program = sorted(glob.glob("/usr/lib/postgresql/*/bin/pg_ctl"))[-1]

    def control(*words):
        return subprocess.run(
            [program, "-D", "/mnt/pg/data", *words],
            check=True,
            stdout=subprocess.DEVNULL,
            **case.NOBODY,
        )

    os.mkdir("pg")
    os.chmod("pg", 0o755)
    os.chown("pg", 65534, 65534)
    shell("umask 022; echo stand-in-password > first")
    control("initdb", "-o", "-N -A scram-sha-256 -U books --pwfile /mnt/first -E UTF8 --no-locale")
    os.remove("first")
    control("start", "-l", "/mnt/pg/log", "-o", "-p 5432 -k /mnt/pg -h ''")
    atexit.register(control, "stop", "-m", "immediate")
    return "postgresql:///postgres?host=/mnt/pg&user=books"
