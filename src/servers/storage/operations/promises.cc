#include "servers/storage/operations/promises.h"

#include <linux/magic.h>
#include <linux/quota.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace perdure::servers::storage {
namespace {

constexpr std::uint64_t ample_bytes = 1 << 30;
/// More than the server may have accepted and not yet written.
constexpr std::uint64_t safe_bytes = 128 << 20;

/// 0 on a file system that may refuse a write for a reason which this does not show.
std::uint64_t free_bytes(int file) {
  constexpr std::array<long, 4> plain{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, TMPFS_MAGIC,
                                      OVERLAYFS_SUPER_MAGIC};
  struct statfs disk{};
  if (::fstatfs(file, &disk) != 0 || std::ranges::count(plain, disk.f_type) == 0) return 0;
  return disk.f_files > 0 && disk.f_ffree == 0 ? 0 : disk.f_bavail * disk.f_bsize;
}

bool has_quotas(int file) {
  return std::ranges::any_of(std::array{USRQUOTA, GRPQUOTA, PRJQUOTA}, [&](unsigned kind) {
    if_dqinfo limits{};
    return ::syscall(SYS_quotactl_fd, file, QCMD(unsigned{Q_GETINFO}, kind), 0, &limits) == 0;
  });
}

}  // namespace

bool may_promise(int file) { return free_bytes(file) >= ample_bytes && !has_quotas(file); }

bool can_keep_promises(int file) { return free_bytes(file) >= safe_bytes; }

}  // namespace perdure::servers::storage
