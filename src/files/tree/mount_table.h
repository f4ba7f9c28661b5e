#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "host/entries.h"

namespace perdure::files {

class FileSystem;

/// Which file system serves each path. It follows from the Spec, so it is never saved.
class MountTable {
 public:
  /// Replaces whatever was at this very path. The first one added must be at "/".
  void add(std::string path, FileSystem& system, bool is_folder = true);

  /// The one with the longest path that `path` is within.
  [[nodiscard]] FileSystem& system_at(std::string_view path) const;
  [[nodiscard]] bool is_point(std::string_view path) const { return points_.contains(path); }
  /// Such a folder exists, whatever its own file system says.
  [[nodiscard]] bool is_above_a_point(std::string_view path) const;
  /// The names in `folder` that are mount points, lie above one, or are its FileSystem's extras.
  [[nodiscard]] std::vector<host::Entry> entries_in(std::string_view folder) const;
  /// Every mount point but the root.
  [[nodiscard]] std::vector<std::string_view> points() const;

 private:
  struct Point {
    FileSystem* system;
    bool is_folder;
  };

  std::map<std::string, Point, std::less<>> points_;
};

}  // namespace perdure::files
