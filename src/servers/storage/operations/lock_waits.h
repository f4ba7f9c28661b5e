#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/lock_ranges.h"
#include "kit/service.h"

namespace perdure::servers::storage {

/// Who waits for which record locks, so that a wait that could never end is refused. It is kept
/// only in memory, since callers send their waits again.
///
/// A circle may span several servers. So a waiter that holds locks elsewhere asks there who waits
/// for it, and passes those waits' *marks* on with its own. One whose own mark comes back is in a
/// circle. It passes on only higher marks than its own, so each circle has one victim.
class LockWaits {
 public:
  /// What owns record locks: a Linux process, by its durable process and its number in that.
  using Party = std::pair<ProcessId, std::int64_t>;
  using Marks = std::set<std::uint64_t>;
  struct Wait {
    Party party;
    std::uint64_t object = 0;
    LockRange range;
    Marks marks;
  };
  /// Gives the others whose locks are in its way.
  using FindHolders = std::function<std::vector<Party>(const Wait&)>;

  /// EDEADLK if it would close a circle. It counts for as long as the result is held.
  /// A circle within one durable process is left to its kernel, which may pick another victim.
  Result<std::shared_ptr<const void>> begin(const Wait& wait, const FindHolders& find_holders);
  /// Of the waits that can end only after `holder` has gone on.
  [[nodiscard]] Marks marks_behind(const Party& holder, const FindHolders& find_holders) const;

 private:
  /// Each party that it waits for, and whether the way to that passes another durable process.
  [[nodiscard]] std::set<std::pair<Party, bool>> awaited_by(const Wait& wait,
                                                            const FindHolders& find_holders) const;

  std::multimap<Party, std::weak_ptr<const Wait>> waits_;
  /// Ended waits are swept out when there are this many in all.
  std::size_t sweep_at_ = 0;
};

}  // namespace perdure::servers::storage
