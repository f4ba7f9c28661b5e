"""On top of fleet.py: disks whose reads fail."""

import os

from fleet import W, sh

# While NODE/bad exists, reads of the files in NODE/store whose names begin with its text fail.
BAD_READS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static int fails(int fd) {
  char link[40], path[400] = "", flag[420], prefix[40] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  const char* store = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/store/") : NULL;
  if (!store) return 0;
  sprintf(flag, "%.*s/bad", (int)(store - path), path);
  const int file = open(flag, O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  read(file, prefix, sizeof prefix - 1);
  close(file);
  errno = EIO;
  return strncmp(store + strlen("/store/"), prefix, strlen(prefix)) == 0;
}
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  return fails(fd) ? -1 : syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pread64(int fd, void* to, size_t size, off_t at) { return pread(fd, to, size, at); }
ssize_t preadv2(int fd, const struct iovec* to, int count, off_t at, int flags) {
  return fails(fd) ? -1 : syscall(SYS_preadv2, fd, to, count, at, 0, flags);
}
ssize_t preadv(int fd, const struct iovec* to, int count, off_t at) {
  return preadv2(fd, to, count, at, 0);
}
"""


def preload_bad_reads() -> None:
    """For all parts that start from now on."""
    with open(f"{W}/bad_reads.c", "w") as source:
        source.write(BAD_READS)
    sh(f"cc -w -shared -fPIC {W}/bad_reads.c -o {W}/bad_reads.so")
    os.environ["LD_PRELOAD"] = f"{W}/bad_reads.so"
