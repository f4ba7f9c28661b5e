#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/lock_ranges.h"
#include "kit/service.h"

namespace perdure::servers::storage {

/// Who waits for which record locks, so that a wait that could never end is refused. It is kept
/// only in memory, since callers send their waits again.
class LockWaits {
 public:
  /// What owns record locks: a Linux process, by its durable process and its number in that.
  using Party = std::pair<ProcessId, std::int64_t>;
  struct Wait {
    Party party;
    std::uint64_t object = 0;
    LockRange range;
  };
  /// Gives the others whose locks are in its way.
  using FindHolders = std::function<std::vector<Party>(const Wait&)>;

  /// EDEADLK if it would close a circle. It counts for as long as the result is held.
  /// A circle within one durable process is left to its kernel, which may pick another victim.
  Result<std::shared_ptr<const void>> begin(const Wait& wait, const FindHolders& find_holders);

 private:
  std::multimap<Party, std::weak_ptr<const Wait>> waits_;
  /// Ended waits are swept out when there are this many in all.
  std::size_t sweep_at_ = 0;
};

}  // namespace perdure::servers::storage
