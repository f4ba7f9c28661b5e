#include "kit/sqlite/object_room.h"

#include <sys/statvfs.h>

#include <algorithm>

#include "io/disk.h"
#include "volumes/record_log.h"

namespace perdure::kit::sqlite {

Result<std::uint64_t> allocatable_bytes(const Path& folder) {
  const io::DiskSpace disk = TRY(io::space_of(folder));
  // With less than an eighth more, the shard would count as full, and refuse writes into the space.
  const std::uint64_t kept = volumes::kept_bytes(disk.size_bytes) / 8 * 9;
  return disk.free_bytes - std::min(disk.free_bytes, kept);
}

bool lacks_inodes(const Path& folder) {
  constexpr fsfilcnt_t kept_max = 1024;
  constexpr fsfilcnt_t kept_divisor = 16;
  struct statvfs disk{};
  return ::statvfs(folder.c_str(), &disk) == 0 && disk.f_files > 0 &&
         disk.f_favail <= std::min(disk.f_files / kept_divisor, kept_max);
}

}  // namespace perdure::kit::sqlite
