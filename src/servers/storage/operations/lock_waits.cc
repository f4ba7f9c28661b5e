#include "servers/storage/operations/lock_waits.h"

#include <set>

namespace perdure::servers::storage {

Result<> LockWaits::begin(const kit::Call& call, const Wait& wait,
                          const FindHolders& find_holders) {
  std::set<Party> seen;
  for (std::vector<Party> holders = find_holders(wait); !holders.empty();) {
    const Party holder = holders.back();
    holders.pop_back();
    if (holder == wait.party) return fail(EDEADLK, "the lock's holder waits for the caller");
    if (!seen.insert(holder).second) continue;
    for (auto [next, last] = waits_.equal_range(holder); next != last; ++next) {
      if (const auto its_wait = next->second.lock()) {
        std::ranges::copy(find_holders(*its_wait), std::back_inserter(holders));
      }
    }
  }

  if (waits_.size() >= sweep_at_) {
    std::erase_if(waits_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * waits_.size() + 1;
  }
  const auto held = std::make_shared<const Wait>(wait);
  waits_.emplace(wait.party, held);
  call.context.progress() = held;
  return {};
}

}  // namespace perdure::servers::storage
