"""Connections within one machine: which listener they reach, and what each end is told."""
import errno
import struct
from socket import (AF_INET, AF_INET6, IPPROTO_IPV6, IPPROTO_TCP, IPV6_V6ONLY, SO_KEEPALIVE,
                    SO_LINGER, SOL_SOCKET, TCP_KEEPCNT, TCP_NODELAY, socket)


def attempt(action, *arguments):
    try:
        return action(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def listener(host, port=0, only_ipv6=False):
    server = socket(AF_INET6 if ":" in host else AF_INET)
    if ":" in host:
        server.setsockopt(IPPROTO_IPV6, IPV6_V6ONLY, only_ipv6)
    server.bind((host, port))
    server.listen()
    return server


def connect(server, host):
    client = socket(AF_INET6 if ":" in host else AF_INET)
    client.connect((host, server.getsockname()[1]))
    return client, server.accept()[0]


for bound, dialled in [("127.0.1.1", "127.0.1.1"), ("0.0.0.0", "127.0.0.7"), ("0.0.0.0", "0.0.0.0"),
                       ("::", "127.0.0.1"), ("::", "::1"), ("::", "::ffff:127.0.0.2"),
                       ("127.0.0.1", "::ffff:127.0.0.1"), ("::ffff:127.0.0.1", "127.0.0.1")]:
    ends = connect(listener(bound), dialled)
    print(bound, dialled, [(end.getsockname()[0], end.getpeername()[0]) for end in ends])

for first, second, only_ipv6 in [
        ("127.0.0.2", "127.0.0.3", False), ("127.0.0.2", "127.0.0.2", False),
        ("127.0.0.2", "0.0.0.0", False), ("::", "127.0.0.2", False),
        ("127.0.0.2", "::", False), ("::", "127.0.0.2", True)]:
    server = listener(first, only_ipv6=only_ipv6)
    print(first, second, attempt(lambda: bool(listener(second, server.getsockname()[1]))))

one = listener("127.0.0.2")
other = listener("127.0.0.3", one.getsockname()[1])
for server, host in (other, "127.0.0.3"), (one, "127.0.0.2"):
    print(connect(server, host)[1].getsockname()[0])

for lingers in 0, 1:
    client, accepted = connect(one, "127.0.0.2")
    client.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack("ii", lingers, 0))
    client.close()
    print(lingers, attempt(accepted.recv, 1))

for level, name in [(SOL_SOCKET, SO_KEEPALIVE), (IPPROTO_TCP, TCP_NODELAY),
                    (IPPROTO_TCP, TCP_KEEPCNT)]:
    one.setsockopt(level, name, 7)
    print(one.getsockopt(level, name))
