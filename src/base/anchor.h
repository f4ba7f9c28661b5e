#pragma once

#include <functional>

#include "base/fd.h"
#include "base/file.h"

// A part must not write to a disk that has been mounted over its folder or inside it, not even in
// the instant before it notices. So it keeps that folder open, and reaches all that is below
// through the descriptor. A folder further down is opened first, then the mounts are checked, and
// the call goes through that descriptor, which no later mount can divert.
//
// The functions of file.h do so by themselves. Any other call that makes, renames or removes
// something there must be given `anchored(path)`.

namespace perdure {

/// From now on, paths below `folder` lead into `opened`, which stays open. A process has one
/// anchor.
void anchor_folder(const Path& folder, Fd opened);

/// That descriptor, or -1.
[[nodiscard]] int anchor_fd();

/// From now on, `guard` is called before any use of a folder inside the anchor, or of `other` or
/// what is below it. It must not return if a mount has changed them. Any thread may call it.
void guard_mounts(const Path& other, std::function<void()> guard);

/// What to give the kernel in place of a path. It is valid only while this object lives.
class AnchoredPath {
 public:
  explicit AnchoredPath(Path path, bool is_guarded = false, Fd folder = {})
      : path_(std::move(path)), is_guarded_(is_guarded), folder_(std::move(folder)) {}

  [[nodiscard]] const Path& path() const { return path_; }
  [[nodiscard]] const char* c_str() const { return path_.c_str(); }
  /// Call it after opening this path as a folder, which may itself have become a mount point.
  void check_mounts() const;

 private:
  Path path_;
  bool is_guarded_;
  Fd folder_;
};

/// Messages should go on naming `path`.
[[nodiscard]] AnchoredPath anchored(const Path& path);

/// Removes a file, or a folder with all that it holds. A missing one is no error.
Result<> remove_tree(const Path& path);

}  // namespace perdure
