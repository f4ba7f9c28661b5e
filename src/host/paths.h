#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

namespace perdure::host {

/// The most symbolic links that one path may lead through, as in Linux.
inline constexpr int links_max = 40;

/// The pieces of `text` between separators, leaving out empty ones.
[[nodiscard]] std::vector<std::string_view> split(std::string_view text, char separator);

/// A final slash or dot asks for a folder.
[[nodiscard]] inline bool asks_for_folder(std::string_view path) {
  return path.ends_with('/') || path.ends_with("/.");
}

/// Whether `path` is `folder` or lies under it. Both are absolute and normal.
[[nodiscard]] inline bool is_within(std::string_view path, std::string_view folder) {
  if (folder == "/") return true;
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

}  // namespace perdure::host
