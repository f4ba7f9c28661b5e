"""Takes open-file-description locks in the working folder, and prints what each gives."""

import errno
import fcntl
import os
import struct
import threading
from fcntl import (F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_UNLCK,
                   F_WRLCK)


def lock(fd, command, kind, start=0, size=0, pid=0):
    try:
        answer = fcntl.fcntl(fd, command, struct.pack("hhqqi", kind, 0, start, size, pid))
        return struct.unpack("hhqqi", answer)
    except OSError as error:
        return errno.errorcode[error.errno]


def opened():
    return os.open("locked", os.O_RDWR | os.O_CREAT)


one, other = opened(), opened()
print("first", lock(one, F_OFD_SETLK, F_WRLCK, 10, 10), lock(one, F_OFD_SETLK, F_RDLCK, 15, 10))
print("with a pid", lock(one, F_OFD_SETLK, F_WRLCK, pid=1))
print("its own", lock(one, F_OFD_GETLK, F_WRLCK))
print("another's", lock(other, F_OFD_GETLK, F_RDLCK), lock(other, F_OFD_SETLK, F_RDLCK))
print("shared", lock(other, F_OFD_SETLK, F_RDLCK, 15), lock(other, F_OFD_SETLK, F_UNLCK))
print("its process's", lock(one, F_GETLK, F_RDLCK), lock(one, F_SETLK, F_RDLCK))
lock(one, F_SETLK, F_WRLCK, 0, 5)
print("against that", lock(one, F_OFD_GETLK, F_RDLCK)[4] == os.getpid())

copy = os.dup(one)
os.close(one)
print("after a close", lock(other, F_OFD_GETLK, F_RDLCK), flush=True)
if os.fork() == 0:
    print("in a child", lock(copy, F_OFD_SETLK, F_UNLCK, 10, 2), flush=True)
    os._exit(0)
os.wait()
print("after the child", lock(other, F_OFD_GETLK, F_RDLCK))

waiter = threading.Thread(target=lambda: print("waited", lock(other, F_OFD_SETLKW, F_WRLCK)))
waiter.start()
print("last close")
os.close(copy)
waiter.join()
print("handed over", lock(opened(), F_OFD_GETLK, F_RDLCK))
