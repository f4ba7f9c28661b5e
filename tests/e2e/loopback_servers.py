"""Servers and links on loopback that run in a test's own threads."""

import contextlib
import itertools
import re
import select
import socket
import socketserver
import threading


@contextlib.contextmanager
def serving(kind, handler):
    with kind(("127.0.0.1", 0), handler) as server:
        server.daemon_threads = True
        server.seen = []
        server.port = server.server_address[1]
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield server
        finally:
            server.shutdown()


@contextlib.contextmanager
def faulty_link(site, kept_burst=None, loses_reply=lambda bursts: False):
    """Gives the options that send a command over a link which breaks once, and the link.

    It breaks at the command's burst of that number, which it keeps for `deliver`, or in place of
    the first answer of the node for which `loses_reply` is true."""
    described = (site.dir / "site.toml").read_text()
    node_port = int(re.findall(r"port = (\d+)", described)[0])
    connections = itertools.count()

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            is_first, bursts = next(connections) == 0, 0
            node = socket.create_connection(("127.0.0.1", node_port))
            with contextlib.suppress(OSError):
                while True:
                    source = select.select([self.request, node], [], [])[0][0]
                    if not (data := source.recv(1 << 20)):
                        break
                    bursts += source is self.request
                    if is_first and bursts == kept_burst:
                        link.seen.append((node, data))
                        return
                    if is_first and source is node and loses_reply(bursts):
                        break
                    (self.request if source is node else node).sendall(data)
            node.close()

    with serving(socketserver.ThreadingTCPServer, Relay) as link:
        relayed = site.dir / "relayed.toml"
        relayed.write_text(described.replace(f"port = {node_port}", f"port = {link.port}"))
        yield ["--site", relayed], link
