#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/lock_ranges.h"
#include "kit/service.h"

namespace perdure::servers::storage {

/// The waiters that have been told that a lock is free, and have yet to ask for it. Those that want
/// the same bytes wait on meanwhile, so a release wakes only as many as can succeed, oldest first.
///
/// A turn grants nothing, and is kept only in memory. Its waiter may never come, as after a signal
/// or a crash. Then all the others are woken at once, so that a line of such waiters costs one
/// delay.
class LockTurns {
 public:
  struct Turn {
    ProcessId process;
    std::int64_t owner = 0;
    bool whole_file = false;
    LockRange range;

    [[nodiscard]] bool has_owner_of(const Turn& other) const {
      return process == other.process && owner == other.owner;
    }
    [[nodiscard]] bool excludes(const Turn& other) const {
      return !has_owner_of(other) && whole_file == other.whole_file && range.excludes(other.range);
    }
  };

  /// Whether another owner's turn conflicts with what this one wants.
  [[nodiscard]] bool is_anothers(std::uint64_t object, const Turn& wanted) const;
  /// Whether it is to let older waiters go first. It is not if it has a turn, or if none is given.
  [[nodiscard]] bool must_defer(std::uint64_t object, const Turn& wanted) const;
  void give(std::uint64_t object, const Turn& turn);
  /// The owner has asked for a lock or an unlock, whatever came of that.
  void end(kit::Context& context, std::uint64_t object, const Turn& asked, bool was_granted);
  void end_all_of(kit::Context& context, ProcessId process);

  [[nodiscard]] bool has_chores() const { return !lines_.empty(); }
  /// Ends the turns that the last call found too, which are thus 1 to 2 s old.
  void do_chores(kit::Context& context);

 private:
  struct Given : Turn {
    bool is_old = false;
  };
  struct Line {
    std::vector<Given> turns;
    /// A turn has lapsed, and none is given until somebody takes a lock.
    bool is_open_to_all = false;
  };

  std::map<std::uint64_t, Line> lines_;
};

}  // namespace perdure::servers::storage
