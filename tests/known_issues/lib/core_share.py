"""A network share, as the smallest FUSE file system: one folder with one file, `rates`. While
`away` is set it answers nothing, as a hard NFS mount whose server is down."""
import ctypes
import errno
import os
import struct
import threading
import time

TEXT = b"EUR 1.00\n"


class Share:
    def __init__(self, folder):
        self.away, self.fd = False, os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
        options = f"fd={self.fd},rootmode=40000,user_id=0,group_id=0,allow_other".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"share", folder.encode(), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), "cannot mount")
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        def attributes(node):
            return struct.pack(
                "6Q10I",
                node,
                len(TEXT),
                1,
                1,
                1,
                1,
                0,
                0,
                0,
                0o40755 if node == 1 else 0o100644,
                1,
                0,
                0,
                0,
                4096,
                0,
            )

        while True:
            try:
                request = None if self.away else os.read(self.fd, 1 << 18)
            except BlockingIOError:
                request = None
            if not request:
                time.sleep(0.002)
                continue
            _, code, unique, node = struct.unpack_from("IIQQ", request)
            if code in (2, 36, 42):
                continue
            body = {
                26: lambda: struct.pack("4IHHI", 7, 22, 0, 0, 8, 8, 4096),
                3: lambda: bytes(16) + attributes(node),
                14: lambda: bytes(16),
                17: lambda: bytes(80),
                18: bytes,
                25: bytes,
                34: bytes,
                15: lambda: TEXT[struct.unpack_from("Q", request, 48)[0]:],
                1: lambda: struct.pack("4Q2I", 2, 0, 0, 0, 0, 0) + attributes(2)
                if request[40:] == b"rates\0"
                else errno.ENOENT,
            }.get(code, lambda: errno.ENOSYS)()
            error, body = (body, b"") if isinstance(body, int) else (0, body)
            try:
                os.write(self.fd, struct.pack("IiQ", 16 + len(body), -error, unique) + body)
            except FileNotFoundError:
                pass
