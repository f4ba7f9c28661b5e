#!/usr/bin/python3 -IS
"""own_network.py COMMAND...: runs it in a network namespace that has only its own loopback.

Nothing outside can take its ports, even those of a site that is stopped, or connect to them.
Where namespaces are forbidden, as in many containers, it runs on the machine's network.
"""

import ctypes
import fcntl
import os
import signal
import socket
import struct
import sys

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
CAPABILITY_VERSION_3 = 0x20080522
libc = ctypes.CDLL(None, use_errno=True)


def check(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def start_loopback() -> None:
    with socket.socket() as line:
        fcntl.ioctl(line, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def enter_as_user() -> None:
    """An ordinary user needs a user namespace too, and stays the same ordinary user in it."""
    user, group = os.geteuid(), os.getegid()
    check(libc.unshare(CLONE_NEWUSER | CLONE_NEWNET))
    for name, text in (("setgroups", "deny"), ("uid_map", f"{user} {user} 1"),
                       ("gid_map", f"{group} {group} 1")):
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)
    start_loopback()
    check(libc.capset((ctypes.c_uint32 * 2)(CAPABILITY_VERSION_3), (ctypes.c_uint32 * 6)()))


def may_enter_as_user() -> bool:
    """A child tries, since AppArmor can refuse a later step, and there is no way back."""
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    try:
        enter_as_user()
        os._exit(0)
    finally:
        os._exit(1)


def enter() -> None:
    """Moves this process there. It must have only one thread."""
    if os.geteuid() != 0:
        if may_enter_as_user():
            enter_as_user()
    elif libc.unshare(CLONE_NEWNET) == 0:
        start_loopback()


if __name__ == "__main__":
    enter()
    # Python ignores these, and the command would inherit that.
    for number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(number, signal.SIG_DFL)
    os.execvp(sys.argv[1], sys.argv[1:])
