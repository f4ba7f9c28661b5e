#pragma once

#include <functional>
#include <optional>
#include <tuple>

#include "site/site.h"

namespace perdure::site {

/// Tells whether a path still leads to the file that was first seen there. That file must be kept
/// open, or another may get its number.
class FileWatch {
 public:
  /// Links on the way to its folder are followed now, so that they may be renamed later.
  explicit FileWatch(Path path);

  /// It has been removed, moved or replaced. A disk that cannot say does not count.
  [[nodiscard]] bool has_gone();
  /// Ends this process if so, as a crash would. An orderly end might write to the new file.
  void exit_if_gone();
  [[nodiscard]] const Path& path() const { return path_; }

 private:
  Path path_;
  std::optional<std::tuple<std::uint32_t, std::uint32_t, std::uint64_t>> first_;
};

/// Ends this process, as a crash would, as soon as a mount or an unmount makes the part's folder
/// another one, or a folder in it, or the site's control folder, and within a second of that
/// folder's removal or move. It would otherwise write what it holds of the first folder into the
/// second, or into files that have no name. Until then, the first folder is its anchor (anchor.h).
/// The caller holds the folder's lock. A part that
/// executes another program is no longer watched. Any thread may call `before_exit`.
Result<> exit_if_folder_goes(
    const Site& site, const Part& part, std::function<void()> before_exit = [] {});

/// Stands for the mounts that were inside the part's folder when that began to watch.
[[nodiscard]] std::uint64_t digest_of_mounts();

/// For a child that works in its part's folder, and dies with the part. It takes over the part's
/// anchor and digest, and ends rather than use a folder that a mount has changed.
Result<> share_parents_folder(const Site& site, const Part& part, Fd folder, std::uint64_t mounts);

}  // namespace perdure::site
