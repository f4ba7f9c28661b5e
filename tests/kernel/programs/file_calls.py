"""Makes the file system calls in the working folder, and prints what each gives.

The transcript must be the same on Linux and under Perdure.
"""

import array
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import stat
import termios
import zlib


def show(label, action):
    try:
        print(label, repr(action()))
    except OSError as error:
        print(label, errno.errorcode[error.errno])


def summary(status):
    return oct(status.st_mode), status.st_nlink, status.st_size


def content(path):
    with open(path, "rb") as file:
        return file.read()


def transfers():
    fd = os.open("f", os.O_RDWR | os.O_CREAT, 0o666)
    show("writev", lambda: os.writev(fd, [b"one ", b"", b"two"]))
    show("pwrite", lambda: os.pwrite(fd, b"end", 10))
    show("pwritev", lambda: os.pwritev(fd, [b"O", b"N"], 0))
    show("tell", lambda: os.lseek(fd, 0, os.SEEK_CUR))
    parts = [bytearray(2), bytearray(20)]
    show("preadv", lambda: (os.preadv(fd, parts, 1), parts))
    show("readv", lambda: (os.readv(fd, parts), parts))
    show("negative offset", lambda: os.pread(fd, 1, -1))
    show("seek hole", lambda: os.lseek(fd, 0, os.SEEK_HOLE))
    show("seek data past the end", lambda: os.lseek(fd, 99, os.SEEK_DATA))
    show("map", lambda: mmap.mmap(fd, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:])

    copy = os.open("copy", os.O_WRONLY | os.O_CREAT, 0o600)
    os.lseek(fd, 4, os.SEEK_SET)
    show("sendfile", lambda: os.sendfile(copy, fd, None, 3))
    show("copy range", lambda: os.copy_file_range(fd, copy, 99, 10))
    show("copied", lambda: (content("copy"), os.lseek(fd, 0, os.SEEK_CUR)))
    show("read a write-only file", lambda: os.read(copy, 1))
    show("allocate", lambda: (os.posix_fallocate(copy, 0, 9), content("copy")))
    show("truncate", lambda: (os.truncate("copy", 2), content("copy")))
    show("sync", lambda: (os.fsync(copy), os.fdatasync(copy)))

    big = bytes(range(251)) * 40_000
    with open("big", "wb", buffering=0) as file:
        show("big write", lambda: file.write(big))
    show("big read", lambda: os.read(os.open("big", os.O_RDONLY), 1 << 24) == big)
    synced = os.open("synced", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    show("synchronous append", lambda: (os.write(synced, b"once"), content("synced")))


def descriptors():
    fd = os.open("f", os.O_RDWR | os.O_APPEND)
    show("flags", lambda: oct(fcntl.fcntl(fd, fcntl.F_GETFL)))
    show("set flags", lambda: fcntl.fcntl(fd, fcntl.F_SETFL, os.O_NONBLOCK | os.O_WRONLY))
    show("flags", lambda: oct(fcntl.fcntl(fd, fcntl.F_GETFL)))
    show("dup from", lambda: fcntl.fcntl(fd, fcntl.F_DUPFD, 50))
    show("dup2", lambda: os.dup2(fd, 51, inheritable=False))
    show("inheritable", lambda: (os.get_inheritable(50), os.get_inheritable(51)))
    show("shared cursor", lambda: (os.read(50, 2), os.read(51, 2)))
    ready = array.array("i", [0])
    show("bytes ready", lambda: (fcntl.ioctl(fd, termios.FIONREAD, ready), ready[0]))
    show("terminal", lambda: os.isatty(fd))
    os.closerange(50, 60)
    show("closed", lambda: os.fstat(51))
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
    show("past the limit", lambda: os.dup2(fd, 100))
    unnamed = os.memfd_create("scratch")
    show("memfd", lambda: (os.write(unnamed, b"text"), content(f"/dev/fd/{unnamed}")))


def names():
    os.umask(0o027)
    os.makedirs("a/b")
    folder = os.open("a", os.O_RDONLY)
    os.symlink("../f", "way", dir_fd=folder)
    os.link("f", "twin", dst_dir_fd=folder)
    show("folder mode", lambda: oct(os.stat("a/b").st_mode))
    show("stat", lambda: summary(os.stat("way", dir_fd=folder)))
    show("lstat", lambda: summary(os.lstat("a/way")))
    show("same file", lambda: os.path.samefile("f", "a/twin"))
    show("readlink", lambda: os.readlink("way", dir_fd=folder))
    show("scan", lambda: sorted((e.name, e.is_dir(), e.is_symlink()) for e in os.scandir("a")))
    show("list twice", lambda: (sorted(os.listdir(folder)), sorted(os.listdir(folder))))
    show("rename", lambda: os.rename("twin", "b/twin", src_dir_fd=folder, dst_dir_fd=folder))
    show("remove a full folder", lambda: os.rmdir("a/b"))
    show("unlink a folder", lambda: os.unlink("a"))
    show("long name", lambda: os.mkdir("x" * 256))
    show("empty path", lambda: os.stat(""))
    show("access", lambda: [os.access("f", mode) for mode in (os.R_OK, os.W_OK, os.X_OK)])

    place = os.open("a", os.O_PATH)
    show("read a place", lambda: os.read(place, 1))
    show("start from a place", lambda: stat.S_ISDIR(os.stat("b", dir_fd=place).st_mode))
    home = os.getcwd()
    os.fchdir(folder)
    os.rename("../a", "../moved")
    show("working folder", lambda: os.path.relpath(os.getcwd(), home))
    os.chdir("..")


def holes():
    fd = os.open("holes", os.O_RDWR | os.O_CREAT)
    os.write(fd, b"x" * 3_000_000)
    keep_size_and_punch = 3
    for place in (5, 7), (60_000, 9_000), (99_000, 2_500_000), (2_999_000, 5_000), (4_000_000, 1):
        result = ctypes.CDLL(None).fallocate(fd, keep_size_and_punch, *map(ctypes.c_long, place))
        show("punch", lambda: (result, zlib.crc32(content("holes"))))


def attributes():
    fd = os.open("f", os.O_RDONLY)
    show("chmod", lambda: (os.chmod("moved/way", 0o604), summary(os.fstat(fd))))
    show("fchmod", lambda: (os.fchmod(fd, 0o700), summary(os.stat("f"))))
    show("chown", lambda: os.chown("f", -1, os.getgid()))
    os.utime("f", ns=(1, 1_234_567_890_123_456_789))
    show("times", lambda: (os.stat("f").st_atime_ns, os.stat("f").st_mtime_ns))
    os.utime("moved/way", (5, 6), follow_symlinks=False)
    os.utime(fd, (7, 8))
    show("link times", lambda: (os.lstat("moved/way").st_mtime, os.stat("f").st_mtime))
    show("truncate a read-only file", lambda: os.ftruncate(fd, 0))
    show("space", lambda: os.statvfs(".").f_bavail > 0 and os.statvfs(fd).f_namemax)


if __name__ == "__main__":
    os.umask(0o022)
    transfers()
    descriptors()
    names()
    attributes()
    holes()
