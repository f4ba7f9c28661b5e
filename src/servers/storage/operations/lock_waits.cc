#include "servers/storage/operations/lock_waits.h"

#include <set>

namespace perdure::servers::storage {

Result<std::shared_ptr<const void>> LockWaits::begin(const Wait& wait,
                                                     const FindHolders& find_holders) {
  // Each holder, and whether the way to it has passed another durable process.
  std::set<std::pair<Party, bool>> seen;
  std::vector<std::pair<Party, bool>> holders;
  const auto add_holders = [&](const Wait& waiter, bool has_left) {
    for (const Party& holder : find_holders(waiter))
      holders.emplace_back(holder, has_left || holder.first != wait.party.first);
  };
  for (add_holders(wait, false); !holders.empty();) {
    const auto [holder, has_left] = holders.back();
    holders.pop_back();
    if (holder == wait.party && has_left)
      return fail(EDEADLK, "the lock's holder waits for the caller");
    if (holder == wait.party || !seen.emplace(holder, has_left).second) continue;
    for (auto [next, last] = waits_.equal_range(holder); next != last; ++next) {
      if (const auto its_wait = next->second.lock()) add_holders(*its_wait, has_left);
    }
  }

  if (waits_.size() >= sweep_at_) {
    std::erase_if(waits_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * waits_.size() + 1;
  }
  auto held = std::make_shared<const Wait>(wait);
  waits_.emplace(wait.party, held);
  return held;
}

}  // namespace perdure::servers::storage
