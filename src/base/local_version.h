#pragma once

#include <string>

namespace perdure {

/// Lets one process tell whether a file has changed since another looked at it, if both happen to
/// have it at that path.
struct LocalVersion {
  /// Differs for any other file, machine or boot. Empty if the path leads nowhere.
  std::string file;
  /// Its size, and then its time of modification.
  std::string state;

  /// It asks no server of a network file system for the status.
  static LocalVersion at(const std::string& path);
  /// A file that has grown is taken to have had only appends.
  [[nodiscard]] bool is_rewrite_of(const LocalVersion& earlier) const;
};

}  // namespace perdure
