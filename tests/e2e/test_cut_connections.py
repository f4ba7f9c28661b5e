"""What a peer sees when a process's socket goes. Every peer here is the test's own, on loopback."""

import socket

import pytest
from conftest import BUILD, PATIENCE_S, eventually
from crashes import await_life, crash

AWAIT_RESUME = "os.read(resumed, 64)\n"


def start(site, port, program, *options):
    head = ("import os, socket, struct, time\n"
            f"peer, resumed = ('127.0.0.1', {port}), os.open('/perdure/resumed', os.O_RDONLY)\n")
    site.run("run", "--detach", "--name", "job", *options, "--", "/usr/bin/python3", "-Suc",
             head + program)


def interrupt(site, how):
    if how == "pause":
        site.run("pause", "job")
        site.run("resume", "--detach", "job")
    else:
        crash(site, await_life(site, "job", 0, 0), how)


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE_S)
        yield server


def accept(listener):
    line = listener.accept()[0]
    line.settimeout(PATIENCE_S)
    return line


@pytest.mark.parametrize("how", ["pause", "site"])
def test_a_stream_that_was_cut_is_reset(lone, listener, how):
    start(lone, listener.getsockname()[1],
          "line = socket.create_connection(peer); line.send(b'h'); time.sleep(999)")
    with accept(listener) as line:
        assert line.recv(1) == b"h"

        interrupt(lone, how)

        with pytest.raises(ConnectionResetError):
            line.recv(1)


@pytest.mark.parametrize("end", ["os._exit(0)", "line.close()", "line.shutdown(socket.SHUT_WR)"])
def test_a_stream_that_was_ended_arrives_whole_after_its_process_is_gone(lone, listener, end):
    start(lone, listener.getsockname()[1],
          f"line = socket.create_connection(peer); line.sendall(bytes(20000)); {end}")
    lone.run("wait", "job")
    lone.kill()

    with accept(listener) as line, line.makefile("rb") as stream:
        assert stream.read() == bytes(20000)


def test_a_program_may_abort_a_stream(lone, listener):
    start(lone, listener.getsockname()[1],
          "line = socket.create_connection(peer)\n"
          "line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))\n"
          "line.close(); time.sleep(999)")

    with accept(listener) as line, pytest.raises(ConnectionResetError):
        line.recv(1)


@pytest.mark.parametrize("end", ["os._exit(0)", "line.close(); time.sleep(999)"])
def test_a_stream_that_is_closed_with_input_unread_is_reset(lone, listener, end):
    start(lone, listener.getsockname()[1],
          "line = socket.create_connection(peer)\n"
          f"line.recv(1); line.recv(1, socket.MSG_PEEK); line.send(b'h'); {end}")
    with accept(listener) as line:
        line.sendall(b"request")

        assert line.recv(1) == b"h"
        with pytest.raises(ConnectionResetError):
            line.recv(1)


@pytest.mark.parametrize("send", ["line.sendto(word, peer)", "line.send(word)"])
def test_datagrams_are_sent_after_a_resume(lone, send):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sink:
        sink.bind(("127.0.0.1", 0))
        sink.settimeout(PATIENCE_S)
        start(lone, sink.getsockname()[1],
              "line = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)\n"
              + ("" if "peer" in send else "line.connect(peer)\n")
              + f"word = b'early'; {send}\n{AWAIT_RESUME}word = b'late'; {send}")
        assert sink.recv(9) == b"early"

        interrupt(lone, "pause")

        lone.run("wait", "job")
        assert sink.recv(9) == b"late"


# The peer reads nothing, so the host's buffers fill, and the last sends are never taken.
UPLOADER = f"""
import select
line = socket.create_connection(peer)
line.setblocking(False)
while select.select([], [line], [], 1)[1]: line.send(bytes(100000))
print("sent")
{AWAIT_RESUME}
"""


@pytest.mark.parametrize("end, status", [
    ("line.shutdown(socket.SHUT_WR); line.close()", 74),
    ("try: line.recv(1)\nexcept ConnectionResetError: line.close()", 0),
])
def test_bytes_that_a_resume_has_dropped_fail_a_program_that_was_not_told(lone, listener, end,
                                                                          status):
    start(lone, listener.getsockname()[1], UPLOADER + end)
    lone.wait_for_lines("job", 1)

    interrupt(lone, "pause")

    assert lone.run("wait", "job", check=False).returncode == status


def test_a_success_is_not_run_again_for_what_perdure_could_not_keep(lone, listener):
    start(lone, listener.getsockname()[1], UPLOADER + "line.shutdown(socket.SHUT_WR); line.close()",
          "--restart", "on-failure", "--restart-limit", 1)
    lone.wait_for_lines("job", 1)

    interrupt(lone, "pause")

    assert lone.run("wait", "job", check=False).returncode == 74
    assert lone.run("logs", "job").stdout == "sent\n"


LIBRARY = ("--bundle", BUILD / "python", "--env", f"PYTHONPATH={BUILD / 'python'}")
AT_POINTS = "import perdure, time\nwhile True: perdure.upgrade_point(); print(); time.sleep(0.05)"


def test_dropped_bytes_are_not_forgotten_at_an_upgrade(lone, listener):
    start(lone, listener.getsockname()[1],
          f"{UPLOADER}line.close()\n{AT_POINTS}", *LIBRARY)
    lone.wait_for_lines("job", 1)
    interrupt(lone, "pause")
    eventually(lambda: "a resume reset" in lone.run("logs", "job").stderr, "the report")

    lone.run("upgrade", "job", "--watch", 0, "--", "/usr/bin/python3", "-c", AT_POINTS)
    lone.run("upgrade", "job", "--watch", 0, "--", "sh", "-c", "trap exit USR1; echo last; "
             "while :; do sleep 0.05; done")
    eventually(lambda: "last" in lone.run("logs", "job").stdout, "the last program")
    lone.run("kill", "--signal", "USR1", "job")

    assert lone.run("wait", "job", check=False).returncode == 74


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_bytes_that_only_the_host_had_taken_count_as_dropped(lone, listener, is_upgraded):
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    start(lone, listener.getsockname()[1],
          f"line = socket.create_connection(peer); line.sendall(bytes(100000))\n{AWAIT_RESUME}"
          + AT_POINTS * is_upgraded, *LIBRARY)
    with accept(listener) as line:
        line.recv(1)
        interrupt(lone, "pause")
    if is_upgraded:
        lone.run("upgrade", "job", "--", "sh", "-c", "echo >> /perdure/journal/j", check=False)

    assert lone.run("wait", "job", check=False).returncode == 74


SEND_AND_CLOSE = """
line = socket.create_connection(peer); line.sendall(bytes(100000)); line.close()
"""


@pytest.mark.parametrize("is_read", [False, True])
def test_a_closed_sockets_bytes_count_as_dropped_until_the_peer_has_them(lone, listener, is_read):
    """A second connection shows that the host has been given the first one's close."""
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    start(lone, listener.getsockname()[1], SEND_AND_CLOSE + f"""
second = socket.create_connection(peer); second.recv(1); print()
{AWAIT_RESUME}""")
    with accept(listener) as line, accept(listener) as second:
        if is_read:
            assert len(line.makefile("rb").read()) == 100000
            eventually(lambda: not any(call["operation"] == "send"
                                       for call in lone.json("inspect", "job")["calls"]),
                       "the node to see the acknowledgement")
        second.send(b"!")
        lone.wait_for_lines("job", 1)
        interrupt(lone, "site")

    assert lone.run("wait", "job", check=False).returncode == (0 if is_read else 74)


def test_a_peer_may_read_a_closed_sockets_bytes_after_the_process_has_ended(lone, listener):
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    start(lone, listener.getsockname()[1], SEND_AND_CLOSE)
    lone.run("wait", "job")

    with accept(listener) as line:
        assert len(line.makefile("rb").read()) == 100000


def test_a_program_that_a_peer_holds_at_its_upgrade_point_is_stuck(lone, listener):
    def stuck():
        return lone.run("ps", "--stuck", "--after", 0.1).stdout

    start(lone, listener.getsockname()[1], UPLOADER.replace(AWAIT_RESUME, AT_POINTS), *LIBRARY)
    lone.wait_for_lines("job", 2)
    assert "upgrade point" not in stuck()

    with lone.start("upgrade", "job", "--", "true"):
        eventually(lambda: "upgrade point" in stuck(), "the diagnosis")
        lone.run("upgrade", "job", "--cancel")
    lone.wait_for_lines("job", lone.run("logs", "job").stdout.count("\n") + 1)


def test_an_idle_stream_may_be_closed_after_a_resume(lone, listener):
    start(lone, listener.getsockname()[1],
          "line = socket.create_connection(peer); line.send(b'h'); line.recv(1); print()\n"
          f"{AWAIT_RESUME}line.shutdown(socket.SHUT_WR); line.close()")
    with accept(listener) as line:
        line.sendall(line.recv(1))
        lone.wait_for_lines("job", 1)

        interrupt(lone, "pause")

        lone.run("wait", "job")
