#pragma once

#include <sys/stat.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "host/query.h"

namespace perdure::host {

/// Tells whether an answer about the host's files would still be the same, without blocking.
///
/// Each folder on the way has a watch of inotify, which its first change ends. The file itself is
/// compared by its status, since a change may come through another name or through a mapping.
class ChangeWatch {
 public:
  /// All that one answer depends on, but for the viewer's user and group.
  struct Grounds {
    std::vector<int> watches;
    /// A hash of the files that were hidden.
    std::uint64_t hidden = 0;
    /// Of the regular file that was found, if any.
    std::string path;
    struct stat status{};
  };
  struct WatchedReply : Reply {
    /// Empty if a change might not show.
    std::optional<Grounds> grounds;
  };

  /// Null if the host has no inotify to spare. Its destructor blocks for some milliseconds.
  [[nodiscard]] static std::shared_ptr<ChangeWatch> create();
  ChangeWatch(Fd events, Fd mounts) : events_(std::move(events)), mounts_(std::move(mounts)) {}

  /// As host::answer, and for any thread.
  [[nodiscard]] WatchedReply answer(const calls::Operation& query, const Viewer& viewer);
  /// The grounds on which these paths lead to the files that they do now. For any thread.
  [[nodiscard]] std::optional<Grounds> watch_hidden(const HiddenPaths& hidden);

  // These two are for one thread.

  /// Takes in the changes so far. False for good once it cannot tell them all, as after a mount.
  [[nodiscard]] bool catch_up();
  [[nodiscard]] bool still_hold(const Grounds& grounds) const;

 private:
  [[nodiscard]] bool add_step(Grounds& grounds, const Found& found);
  [[nodiscard]] bool add_watch(Grounds& grounds, int folder, std::uint32_t changes);
  /// Watches the names in each folder on the way, as far as that exists.
  [[nodiscard]] bool add_way(Grounds& grounds, const Path& path);

  Fd events_;
  Fd mounts_;
  /// Linux numbers them upwards.
  std::atomic<int> last_watch_ = 0;
  std::unordered_set<int> ended_;
  bool is_spent_ = false;
};

}  // namespace perdure::host
