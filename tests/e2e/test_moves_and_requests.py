"""A planned move waits for a program's request to an outside server, which is the test's own."""

import socket

import pytest
from conftest import PATIENCE_S, eventually
from site_state import is_in_order

CLIENT = """
import socket, sys, time
line = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
line.recv(1)
line.sendall(bytes.fromhex(sys.argv[2]))
answer = b""
while not answer.endswith(b"booked"):
    answer += line.recv(64)
print("booked", flush=True)
time.sleep(10**6)
"""
# Past its shard's turn, and the 3 s that a hand-over waits for checkpoints.
ANSWER_AFTER_S = 6


@pytest.mark.parametrize("question, greeting", [(b"POST", b""), (b"\x16\x03\x01", b"tickets")],
                         ids=["plain", "tls"])
def test_a_drain_waits_for_the_answer(site, question, greeting):
    eventually(lambda: is_in_order(site))
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE_S)
        site.run("run", "--detach", "--name", "book", "--", "/usr/bin/python3", "-Sc", CLIENT,
                 server.getsockname()[1], question.hex())
        node = site.processes()["book"]["node"]
        with server.accept()[0] as line:
            line.settimeout(PATIENCE_S)
            line.sendall(b"?")
            assert line.recv(64) == question
            line.sendall(greeting)

            with site.start("drain", node) as drain:
                eventually(lambda: site.parts()[node]["drained"])
                line.settimeout(ANSWER_AFTER_S)
                # A move would reset the connection.
                with pytest.raises(TimeoutError):
                    line.recv(1)
                line.sendall(b"booked")
                assert drain.wait(PATIENCE_S) == 0

    assert site.processes()["book"]["node"] != node
    assert site.run("logs", "book").stdout == "booked\n"
