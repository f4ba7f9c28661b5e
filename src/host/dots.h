#pragma once

#include "base/file.h"

namespace perdure::host {

/// An absolute path without ".", ".." or a final slash, that leads where Linux would take the given
/// one. It keeps every symbolic link but those that a ".." follows.
[[nodiscard]] inline Path without_dots(const Path& absolute) {
  Path plain;
  for (const Path& part : absolute) {
    std::error_code ignored;
    if (part == "..") {
      if (is_symlink(plain, ignored)) plain = weakly_canonical(plain, ignored);
      plain = plain.parent_path();
    } else if (part != "." && !part.empty()) {
      plain /= part;
    }
  }
  return plain;
}

}  // namespace perdure::host
