#include "servers/storage/operations/lock_waits.h"

namespace perdure::servers::storage {

std::set<std::pair<LockWaits::Party, bool>> LockWaits::awaited_by(
    const Wait& wait, const FindHolders& find_holders) const {
  std::set<std::pair<Party, bool>> seen;
  std::vector<std::pair<Party, bool>> holders;
  const auto add_holders = [&](const Wait& waiter, bool has_left) {
    for (const Party& holder : find_holders(waiter))
      holders.emplace_back(holder, has_left || holder.first != wait.party.first);
  };
  for (add_holders(wait, false); !holders.empty();) {
    const auto [holder, has_left] = holders.back();
    holders.pop_back();
    if (!seen.emplace(holder, has_left).second || holder == wait.party) continue;
    for (auto [next, last] = waits_.equal_range(holder); next != last; ++next) {
      if (const auto its_wait = next->second.lock()) add_holders(*its_wait, has_left);
    }
  }
  return seen;
}

LockWaits::Marks LockWaits::marks_behind(const Party& holder,
                                         const FindHolders& find_holders) const {
  Marks marks;
  for (const auto& [party, entry] : waits_) {
    const auto wait = entry.lock();
    if (!wait || wait->marks.empty() || party == holder) continue;
    const auto awaited = awaited_by(*wait, find_holders);
    if (awaited.contains({holder, true}) || awaited.contains({holder, false}))
      marks.insert(wait->marks.begin(), wait->marks.end());
  }
  return marks;
}

Result<std::shared_ptr<const void>> LockWaits::begin(const Wait& wait,
                                                     const FindHolders& find_holders) {
  if (awaited_by(wait, find_holders).contains({wait.party, true}))
    return fail(EDEADLK, "the lock's holder waits for the caller");
  if (waits_.size() >= sweep_at_) {
    std::erase_if(waits_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * waits_.size() + 1;
  }
  auto held = std::make_shared<const Wait>(wait);
  waits_.emplace(wait.party, held);
  return held;
}

}  // namespace perdure::servers::storage
