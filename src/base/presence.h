#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file.h"

// For files that may be missing. Only the file system's word that there is no such name is an
// absence. Any other failure is an error, since the file may be there and be read at the next try.

namespace perdure {

/// A link is present even if its target is not.
Result<bool> is_present(const Path& path);

/// For a choice in which a file that is there must never be overlooked.
[[nodiscard]] inline bool may_be_present(const Path& path) {
  return is_present(path).value_or(true);
}

Result<std::optional<std::string>> read_if_present(const Path& path);

/// statx(2).
Result<std::optional<struct statx>> status_if_present(const Path& path, unsigned mask,
                                                      int flags = 0);

/// The names in a folder, in order. A missing folder has none.
Result<std::vector<std::string>> list_folder(const Path& folder);

}  // namespace perdure
