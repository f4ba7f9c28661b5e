#include "base/file_times.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace perdure {

bool times_show_every_change(int fd) {
  constexpr std::array<std::int64_t, 4> stamping{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                                 BTRFS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC};
  struct statfs system{};
  return ::fstatfs(fd, &system) == 0 && std::ranges::count(stamping, system.f_type) > 0;
}

}  // namespace perdure
