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

/// Twice what a replicated server leaves to its node.
constexpr std::uint64_t ample_inodes_max = 2048;
constexpr std::uint64_t ample_inodes_divisor = 8;

/// Any other may refuse a write for a reason which its free space does not show.
bool is_plain(const struct statfs& disk) {
  constexpr std::array<long, 4> plain{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, TMPFS_MAGIC,
                                      OVERLAYFS_SUPER_MAGIC};
  return std::ranges::count(plain, disk.f_type) > 0;
}

bool has_free(const struct statfs& disk, std::uint64_t bytes, std::uint64_t inodes) {
  return disk.f_bavail * disk.f_bsize >= bytes && (disk.f_files == 0 || disk.f_ffree > inodes);
}

bool has_quotas(int file) {
  return std::ranges::any_of(std::array{USRQUOTA, GRPQUOTA, PRJQUOTA}, [&](unsigned kind) {
    if_dqinfo limits{};
    return ::syscall(SYS_quotactl_fd, file, QCMD(unsigned{Q_GETINFO}, kind), 0, &limits) == 0;
  });
}

}  // namespace

bool may_promise(int file) {
  struct statfs disk{};
  return ::fstatfs(file, &disk) == 0 && is_plain(disk) &&
         has_free(disk, ample_bytes,
                  std::min(disk.f_files / ample_inodes_divisor, ample_inodes_max)) &&
         !has_quotas(file);
}

// The promise may have been made on another disk, which may even state no size.
bool can_keep_promises(int file) {
  struct statfs disk{};
  return ::fstatfs(file, &disk) == 0 && (disk.f_blocks == 0 || has_free(disk, safe_bytes, 0));
}

}  // namespace perdure::servers::storage
