"""A command whose reply is lost asks again, and must not have its effect twice."""

import contextlib
import re
import select
import socket
import socketserver
import threading

from conftest import eventually
from loopback_servers import serving

COUNTER = """
import signal, time
signal.signal(signal.SIGUSR1, lambda *_: print("poked", flush=True))
signal.signal(signal.SIGUSR2, lambda *_: print("mark", flush=True))
print("ready", flush=True)
while True: time.sleep(1000)
"""


def count_pokes(site):
    """Signals are handled in order, so a new mark comes after every poke that was delivered."""
    lines = site.run("logs", "counter").stdout.count("\n")
    site.run("kill", "--signal", "usr2", "counter")
    return eventually(lambda: (out := site.run("logs", "counter").stdout).endswith("mark\n")
                      and out.count("\n") > lines and out).count("poked")


def test_a_signal_whose_reply_a_crash_took_is_delivered_once(lone):
    lone.run("run", "--detach", "--name", "counter", "--", "python3", "-c", COUNTER)
    lone.wait_for_lines("counter", 1)
    described = (lone.dir / "site.toml").read_text()
    node_port = int(re.findall(r"port = (\d+)", described)[0])
    turn = threading.Lock()

    class Relay(socketserver.BaseRequestHandler):
        """Crashes the site in place of passing on the first reply that follows a poke."""

        def handle(self):
            with contextlib.suppress(OSError), \
                    socket.create_connection(("127.0.0.1", node_port)) as node:
                while True:
                    source = select.select([self.request, node], [], [])[0][0]
                    if not (data := source.recv(65536)) or (source is node and self.crashes()):
                        return
                    (self.request if source is node else node).sendall(data)

        def crashes(self):
            with turn:
                if relay.seen or not count_pokes(lone):
                    return False
                relay.seen.append("crash")
                lone.kill()
                lone.run("up")
                return True

    with serving(socketserver.ThreadingTCPServer, Relay) as relay:
        relayed = lone.dir / "relayed.toml"
        relayed.write_text(described.replace(f"port = {node_port}", f"port = {relay.port}"))
        lone.run("kill", "--site", relayed, "--signal", "usr1", "counter")

    assert relay.seen == ["crash"]
    assert count_pokes(lone) == 1
