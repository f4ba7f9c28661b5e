#pragma once

#include <set>
#include <string>
#include <string_view>

#include "files/saved.pb.h"

namespace perdure::files {

class TrackedPath;

/// Keeps the paths of working folders and open files true as the process renames and removes.
class PathTracker {
 public:
  void on_rename(std::string_view from, std::string_view to);
  void on_exchange(std::string_view first, std::string_view second);
  void on_remove(std::string_view path);

 private:
  friend class TrackedPath;
  /// Each is updated by itself, so their order does not show.
  std::set<TrackedPath*> paths_;
};

/// An absolute path with no links, dots or doubled slashes.
class TrackedPath {
 public:
  TrackedPath(PathTracker& tracker, std::string text, bool removed = false);
  TrackedPath(const TrackedPath& other);
  TrackedPath& operator=(const TrackedPath& other);
  ~TrackedPath();

  [[nodiscard]] const std::string& text() const { return text_; }
  /// The path no longer leads to what it named.
  [[nodiscard]] bool removed() const { return removed_; }
  [[nodiscard]] SavedPath save() const;

 private:
  friend class PathTracker;

  PathTracker& tracker_;
  std::string text_;
  bool removed_;
};

}  // namespace perdure::files
