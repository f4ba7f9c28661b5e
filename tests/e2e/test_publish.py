"""`run --publish`. Every caller here is the test, on loopback."""

import contextlib
import json
import socket
import urllib.request

import pytest
from conftest import PATIENCE_S, eventually
from crashes import await_life, crash
from site_files import edit

# For each byte it draws a token, and answers with all that it has drawn.
DRAW = """
import os, select, socket, sys, threading
tokens = []
def draw(line):
    try:
        if not line.recv(1): return False
        tokens.append(os.urandom(4).hex())
        line.sendall(" ".join(tokens).encode() + b"\\n")
        return True
    except ConnectionError:
        print("reset")
"""
THREADS = DRAW + """
def serve(line):
    with line:
        while draw(line): pass
listener = socket.create_server(("", 8080))
while True:
    line, peer = listener.accept()
    assert peer == line.getpeername() and line.getsockname() == ("127.0.0.1", 8080)
    threading.Thread(target=serve, args=(line,)).start()
"""
EDGES = DRAW + """
listener = socket.socket(socket.AF_INET6, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
listener.bind(("::", 8080)), listener.listen()
watch, lines = select.epoll(), {}
watch.register(listener, select.EPOLLIN | select.EPOLLET)
while True:
    for fd, _ in watch.poll():
        if fd in lines and not draw(lines[fd]): lines.pop(fd).close()
        while fd == listener.fileno():
            try: line, peer = listener.accept()
            except BlockingIOError: break
            assert peer[0] == "::ffff:127.0.0.1"
            lines[line.fileno()] = line
            watch.register(line, select.EPOLLIN)
"""


@pytest.fixture
def port():
    """The host gives it to nobody else, but whoever names it can listen there."""
    with socket.socket() as keeper:
        keeper.bind(("127.0.0.1", 0))
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield keeper.getsockname()[1]


def command(port, *options, name="web", program=THREADS):
    return ["run", "--detach", "--name", name, "--publish", f"{port}:8080", *options,
            "--", "/usr/bin/python3", "-Suc", program]


def dial(port):
    return socket.create_connection(("127.0.0.1", port), PATIENCE_S)


def ask(line):
    line.sendall(b"?")
    with line.makefile() as replies:
        return replies.readline().split()


def ask_until_answered(port):
    def attempt():
        with contextlib.suppress(ConnectionError), dial(port) as line:
            return ask(line)
    return eventually(attempt, "an answer")


@pytest.mark.parametrize("program", [THREADS, EDGES], ids=["threads", "edges"])
def test_a_resume_resets_connections_and_the_listener_carries_on(lone, port, program):
    lone.run(*command(port, program=program))
    with dial(port) as line:
        ask(line)
        lone.run("checkpoint", "web")
        seen = ask(line)
        crash(lone, await_life(lone, "web", 0, 0), "process")
        with pytest.raises(ConnectionResetError):
            line.recv(1)

    with contextlib.ExitStack() as stack:
        for line in [stack.enter_context(dial(port)) for _ in range(5)]:
            *earlier, token = ask(line)
            assert earlier == seen
            seen.append(token)
    lone.wait_for_lines("web", 1)
    assert lone.run("logs", "web").stdout == "reset\n"


def test_no_reply_leaves_without_a_quorum_and_none_is_undone(site, port):
    site.run(*command(port))
    seen = ask_until_answered(port)
    for kind in ("node", "site"):
        crash(site, await_life(site, "web", 0, 0), kind)
        before, seen = seen, ask_until_answered(port)
        assert seen[:len(before)] == before

    owner = await_life(site, "web", 0, 0)["node"]
    site.kill(*{f"node-{number}" for number in range(4)} - {owner})
    with pytest.raises((TimeoutError, ConnectionError)), dial(port) as line:
        line.settimeout(1)
        ask(line)


def test_ps_and_the_metrics_targets_say_where_each_is(lone):
    def targets():
        url = f"http://{lone.parts()['names-0']['address']}/metrics/targets"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
            return {group["labels"]["instance"]: group["targets"][0]
                    for group in json.load(reply) if group["labels"]["kind"] == "process"}

    lone.run(*command(0, "--count", 2))
    lone.run("run", "--detach", "--name", "plain", "--", "sleep", "infinity")
    places = {name: one["published"] for name, one in lone.processes().items()}
    assert places.pop("plain") is None and len(set(places.values())) == 2
    for name, place in places.items():
        eventually(lambda: f"published at {place}" in lone.run("ps", name).stdout, "its note")
        with dial(int(place.removeprefix("127.0.0.1:"))) as line:
            assert len(ask(line)) == 1
    eventually(lambda: targets() == places, "both targets")

    lone.run("kill", "web-0")
    eventually(lambda: list(targets()) == ["web-1"], "one target")


def test_a_port_in_use_refuses_a_start_but_not_a_resume(lone, port):
    words = f"cannot listen on 127.0.0.1:{port}: Address already in use"
    with socket.create_server(("127.0.0.1", port)):
        assert words in lone.refusal(*command(port))
    assert lone.processes() == {}

    lone.run(*command(port))
    assert words in lone.refusal(*command(port, name="second"))
    lone.run(*command(port, "--replace"))
    seen = ask_until_answered(port)

    lone.run("pause", "web")
    with socket.create_server(("127.0.0.1", port)):
        lone.run("resume", "--detach", "web")
        process = lone.wait_for_state("web", "running")
        assert process["published"] is None and words in process["publish_error"]
    assert ask_until_answered(port)[:-1] == seen


def test_callers_past_the_limit_wait_their_turn(lone, port):
    lone.run(*command(port, program=EDGES))
    with contextlib.ExitStack() as stack:
        lines = [stack.enter_context(dial(port)) for _ in range(129)]
        assert len(ask(lines[127])) == 1
        lines[128].sendall(b"?")
        assert [len(ask(lines[0])) for _ in range(3)] == [2, 3, 4]
        lines[0].close()
        assert lines[128].recv(1)


def test_a_program_ends_while_it_listens(lone, port):
    lone.run(*command(port, program=DRAW + "draw(socket.create_server(('', 8080)).accept()[0])"))
    with dial(port) as line:
        assert len(ask(line)) == 1 and line.recv(1) == b""
    assert lone.wait_for_state("web", "exited")["exit_status"] == 0
    with pytest.raises(ConnectionRefusedError):
        dial(port)


def test_bad_ports_are_refused(lone):
    for text in ("0", "http", "65536", "80:", ":80", "80:0", "1:2:3", "80x"):
        assert "is not PORT or NODE_PORT:PORT" in lone.refusal("run", "--publish", text, "true")
    assert "--publish 0:8080" in lone.refusal(*command(8080, "--count", 2))


def test_a_restored_site_leaves_its_originals_port_alone(lone, make_site, port):
    lone.run(*command(port))
    seen = ask_until_answered(port)
    lone.run("backup", "backup")
    lone.run("pause", "web")
    drill = make_site()
    assert "withheld_ports" in drill.run("restore", lone.work / "backup").stdout
    start = ("up", "--except", "ledger-0", "queue-0", "storage-0")

    drill.run(*start)

    place = eventually(lambda: drill.processes()["web"]["published"])
    assert not place.endswith(f":{port}")
    assert ask_until_answered(int(place.rpartition(":")[2]))[:-1] == seen
    assert "withheld_ports" in drill.refusal(*command(port, name="other"))

    drill.run("down")
    edit(drill, f"withheld_ports = [ {port} ]", "")
    drill.run(*start)
    assert ask_until_answered(port)[:len(seen)] == seen
