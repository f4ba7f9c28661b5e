#include "tests/kit/support/fake_disk.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace perdure::testing {

FakeDisk& fake_disk() {
  static FakeDisk disk;
  return disk;
}

}  // namespace perdure::testing

using perdure::testing::fake_disk;

extern "C" int fdatasync(int fd) {
  if (fake_disk().sync) return fake_disk().sync(fd);
  ++fake_disk().syncs;
  if (!fake_disk().syncs_fail) return 0;
  errno = EIO;
  return -1;
}

extern "C" int fsync(int fd) { return fdatasync(fd); }

extern "C" ssize_t pwrite64(int fd, const void* data, size_t size, off64_t offset) {
  if (!fake_disk().full) return syscall(SYS_pwrite64, fd, data, size, offset);
  errno = ENOSPC;
  return -1;
}
