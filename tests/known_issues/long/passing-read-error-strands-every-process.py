#!/usr/bin/python3
"""After a power cut, every node's reads of its blobs and their index fail for 3 s. Right: the
processes go on by themselves afterwards. CONTROL=1 fails the reads of the logs instead."""

import os
import time

from fleet import W, sh, until, verdict
from store_fleet import CONTROL, Layout, need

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
with open(f"{W}/bad_reads.c", "w") as source:
    source.write(BAD_READS)
sh(f"cc -w -shared -fPIC {W}/bad_reads.c -o {W}/bad_reads.so")
os.environ["LD_PRELOAD"] = f"{W}/bad_reads.so"
site = Layout(range(4), shards=4)
site.must("run", "-d", "--name", "job", "--count", 4, "--", "sh", "-c",
          "while echo; do sleep 0.2; done")
need(until(lambda: site.count("state") == {"running": 4}, 30), "the jobs did not start")
site.must("checkpoint", "job-*")

site.off(range(4))
flags = [site.folder(machine) + "/bad" for machine in range(4)]
for flag in flags:
    with open(flag, "w") as file:
        file.write("log" if CONTROL else "blobs")
site.on(range(4))


def has_failed_to_read(machine):
    with open(site.folder(machine) + "/log") as log:
        return "cannot" in log.read()


need(until(lambda: all(map(has_failed_to_read, range(4))), 30), "no read failed")
time.sleep(3)
for flag in flags:
    os.unlink(flag)

goes_on = until(lambda: site.count("state") == {"running": 4}, 45)
verdict(goes_on, f"the jobs are {dict(site.count('state'))}")
