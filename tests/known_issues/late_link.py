"""A link between a command and a one-node site that stalls once, as TCP does when packets are
lost for a few seconds."""
import case
import os
import re
import select
import shutil
import socket
import sys
import tempfile
import threading


def set_up_failed(kind, error, trace):
    case.broke(kind, error, trace)
    case.clean_up()
    os._exit(2)


sys.excepthook = set_up_failed
STALLS = [0] if "CONTROL" in os.environ else range(2, 6)


def six_ports():
    """A machine's parts listen on six ports in a row."""
    while True:
        row = [socket.socket() for _ in range(6)]
        try:
            row[0].bind(("127.0.0.1", 0))
            for offset in range(1, 6):
                row[offset].bind(("127.0.0.1", row[0].getsockname()[1] + offset))
            return row
        except (OSError, OverflowError):
            for each in row:
                each.close()


class Link:
    """What its first connection sends from burst number `stall` on is delivered at `heal`,
    unless the sender has reset it. Later connections are sound. `site` is the option that makes
    a command use it."""

    def __init__(self, stall):
        text = open(case.SITE + "/site.toml").read()
        self.node = ("127.0.0.1", int(re.search(r"^port = (\d+)", text, re.M)[1]))
        self.listener, *others = six_ports()
        self.listener.listen()
        folder = tempfile.mkdtemp(dir=case.TMP)
        shutil.copy(case.SITE + "/key", folder)
        with open(folder + "/site.toml", "w") as file:
            file.write(
                re.sub(r"^port = \d+", f"port = {self.listener.getsockname()[1]}", text, flags=re.M)
            )
        self.site, self.late, self.stalled = ["--site", folder + "/site.toml"], b"", None
        threading.Thread(
            target=self.accept, args=[self.listener, self.node, stall], daemon=True
        ).start()
        served = {part["address"] for part in case.parts().values()}
        # The name service and the coordinator are reached soundly.
        for offset, other in enumerate(others, 1):
            if f"127.0.0.1:{self.node[1] + offset}" in served:
                threading.Thread(
                    target=self.accept,
                    args=[other, ("127.0.0.1", self.node[1] + offset), 0],
                    daemon=True,
                ).start()
        self.others = others

    def accept(self, listener, address, stall):
        listener.listen()
        while True:
            threading.Thread(
                target=self.relay, args=[listener.accept()[0], address, stall], daemon=True
            ).start()
            stall = 0

    def relay(self, near, address, stall):
        far, bursts = socket.create_connection(address), 0
        try:
            while True:
                side = select.select([near] if self.stalled is far else [near, far], [], [])[0][0]
                data = side.recv(1 << 20)
                if not data:
                    break
                bursts += side is near
                if side is near and 0 < stall <= bursts:
                    self.stalled, self.late = far, self.late + data
                else:
                    (far if side is near else near).sendall(data)
        except OSError:
            if self.stalled is far:
                self.late = b""
        near.close()
        if self.stalled is not far:
            far.close()

    def heal(self):
        try:
            self.stalled and self.stalled.sendall(self.late)
        except OSError:
            pass
