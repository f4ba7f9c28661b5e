"""What the workers trace and send, kept where no fault reaches it."""

import hashlib
import json
import re
import selectors
import socket
import struct
import threading
import time
from pathlib import Path

SO_TIMESTAMPNS = 35


def node_at(connection):
    """The node at the other end, as Linux knows it, or None if it has died already."""
    peer = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    pid, _, _ = struct.unpack("3i", peer)
    try:
        names = re.findall(r"\bnode-\d+", Path(f"/proc/{pid}/cmdline").read_text())
    except OSError:
        return None
    return names[-1] if names else None


class Recorder:
    """`lives` holds, for each life, its events with the time at which the kernel took them."""

    def __init__(self, path, host):
        self.lives = []
        self.ended = 0
        # When each `perdure run` last asked for a journal write, or for the end of a relay's round.
        self.progress = {}
        self.received = []
        self.selector = selectors.DefaultSelector()
        traces = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        traces.bind(str(path))
        traces.listen(256)
        self.selector.register(traces, selectors.EVENT_READ, self.accept_life)
        plain = socket.create_server((host, 0), backlog=256)
        self.port = plain.getsockname()[1]
        self.selector.register(plain, selectors.EVENT_READ, self.accept_peer)
        self.stopping = False
        self.thread = threading.Thread(target=self.serve, daemon=True)
        self.thread.start()

    def serve(self):
        while (ready := self.selector.select(0.1)) or not self.stopping:
            for key, _ in ready:
                key.data(key.fileobj)

    def stop(self):
        self.stopping = True
        self.thread.join()
        for key in list(self.selector.get_map().values()):
            self.drop(key.fileobj)

    def drop(self, connection):
        self.selector.unregister(connection)
        connection.close()

    def accept_life(self, listener):
        connection, _ = listener.accept()
        connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        life, node = [], node_at(connection)
        self.lives.append(life)

        def read(_):
            now = time.time()
            text, extras, _, _ = connection.recvmsg(65536, 64)
            if not text:
                self.ended += 1
                return self.drop(connection)
            if text in (b"rehearsed", b"adopted", b"released"):  # The node's own marks.
                return None
            seconds, nanoseconds = struct.unpack("qq", extras[0][2])
            at = seconds + nanoseconds / 1e9
            # What was sent before the option was set is stamped only now, as it is read.
            life.append({**json.loads(text), "stamp": hashlib.sha256(text).hexdigest()[:16],
                         "at": at, "late": at >= now, "node": node})
            if life[-1].get("op") in ("journal", "shred"):
                self.progress[life[-1]["run"].split("+")[0]] = at
        self.selector.register(connection, selectors.EVENT_READ, read)

    def accept_peer(self, listener):
        def read(connection):
            try:
                if text := connection.recv(4096):
                    self.received.append(text.decode())
            except ConnectionResetError:
                pass
            self.drop(connection)
        self.selector.register(listener.accept()[0], selectors.EVENT_READ, read)
