#pragma once

#include <sys/stat.h>

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace perdure::host {

/// Where a look-up may not go.
struct Bounds {
  /// The process sees something else at and under these paths.
  std::vector<std::string_view> covered;
  /// Known by device and inode, so that no other name for them helps.
  std::vector<std::pair<dev_t, ino_t>> hidden;

  [[nodiscard]] bool hides(const struct stat& status) const;
};

struct Found {
  /// Without links. If `fd` is empty, this is instead the covered path to carry on with.
  std::string path;
  /// Opened with O_PATH: a regular file, a folder or a link.
  Fd fd;
  struct stat status{};
};

/// Resolves an absolute path one name at a time, so that every step is checked against `bounds`
/// and no link can be swapped in behind a check.
[[nodiscard]] Result<Found> look_up(std::string_view path, bool follow, const Bounds& bounds);

[[nodiscard]] Result<std::string> link_target(const Found& link);

}  // namespace perdure::host
