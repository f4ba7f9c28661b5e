#pragma once

#include <map>
#include <vector>

#include "base/time.h"
#include "calls/call.pb.h"
#include "files/state.pb.h"

namespace perdure::files {

/// A file changed, or something came to its path, at some time in this span of the host's clock.
struct HostChange {
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;
  /// Of a folder. Whatever is in it has been put there since, which its own times show.
  std::int64_t born_ns = 0;
  /// It does not count if all that the image has seen under its locks is unchanged.
  bool is_doubt = false;

  [[nodiscard]] static HostChange at(Duration time) { return {time.count(), time.count()}; }
  [[nodiscard]] bool may_lie_in(const SavedHostLocks::Gap& gap) const {
    return earliest_ns <= gap.ended_ns() && latest_ns >= gap.began_ns() && born_ns < gap.began_ns();
  }
};

/// Which folder or link an image last found under each name that it has gone through while it held
/// a lock. A folder's times cannot tell a swap from work within it, so they decide only at first.
class HostWays {
 public:
  /// Takes in the WAY (see host/query.h) that begins at that number, and gives the times at which
  /// its steps may have come to their names. `follows_gap` says that a lock has had one.
  std::vector<HostChange> pass(const calls::Outcome& outcome, int first, bool follows_gap);
  void clear() { steps_.clear(); }

  void save(SavedHostLocks& saved) const;
  void restore(const SavedHostLocks& saved);

 private:
  std::map<std::int64_t, SavedHostLocks::Step> steps_;
};

}  // namespace perdure::files
